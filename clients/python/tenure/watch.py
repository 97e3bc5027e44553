"""A watch that outlives its servers."""

import time
from collections.abc import Iterator
from typing import Any

import grpc

from . import tenure_pb2 as pb
from .link import TRANSPORT_ERRORS, Link, Stay
from .values import Error, Settled, Value

# Empty responses let the watch look at the time while nothing settles.
_KEEPALIVE_MS = 250
_REOPEN_PAUSE_S = 0.02
# A server that answers pings may still be cut off from a group, so another is tried. That repeats
# the client's calls, so it must leave them time to be answered UNAVAILABLE.
_STALL_S = 3.0


class Watch:
    """Iterate over it. Within a group each epoch follows the last, whichever servers die.

    It waits for a pod for as long as it takes, and raises Error only if no server could do better:
    for a bad request or token, or history that is lost for good.
    """

    def __init__(self, link: Link, from_epoch: int, groups: list[int], primary: int | None) -> None:
        self._link = link
        self._from_epoch = from_epoch
        self._primary = primary
        self._last = dict.fromkeys(groups, 0)  # By group. 0: nothing yet.
        self._closed = False
        self._stream: Any = None
        self._epochs = self._follow()

    def __iter__(self) -> "Watch":
        return self

    def __next__(self) -> Settled:
        return next(self._epochs)

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        self._closed = True
        if self._stream:
            self._stream.cancel()

    def __enter__(self) -> "Watch":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _follow(self) -> Iterator[Settled]:
        while not self._closed:
            try:
                stay, pod = self._link.stay(_KEEPALIVE_MS / 1000)
            except Error as error:
                if error.code == grpc.StatusCode.DEADLINE_EXCEEDED:
                    continue
                raise
            self._last = self._last or dict.fromkeys(range(pod.groups), 0)
            try:
                yield from self._follow_on(stay, _STALL_S + pod.epoch_ms / 1000)
            except grpc.FutureCancelledError:
                pass
            except grpc.RpcError as error:
                if error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED:
                    time.sleep(_REOPEN_PAUSE_S)
                elif error.code() not in TRANSPORT_ERRORS:
                    raise Error(error.code(), error.details()) from None
                elif not self._closed:
                    stay.end()

    def _follow_on(self, stay: Stay, stall_s: float) -> Iterator[Settled]:
        # Counts only the time spent waiting for the server, and not that which the caller takes.
        waited_s = 0.0
        heard_s = dict.fromkeys(self._last, 0.0)
        with stay.call("Watch", self._request(), pb.WatchResponse, None) as self._stream:
            while not self._closed and waited_s - min(heard_s.values()) < stall_s:
                before = time.monotonic()
                response = next(self._stream, None)
                if response is None:
                    break
                waited_s += time.monotonic() - before
                for settled in response.settled:
                    heard_s[settled.group] = waited_s
                    if settled.epoch > self._last[settled.group] and not self._closed:
                        self._last[settled.group] = settled.epoch
                        values = map(Value, settled.primaries, settled.tags)
                        yield Settled(
                            settled.group, settled.epoch, dict(zip(settled.shards, values))
                        )
        if not self._closed:
            stay.end()

    def _request(self) -> pb.WatchRequest:
        request = pb.WatchRequest(
            groups=list(self._last), primary=self._primary, keepalive_ms=_KEEPALIVE_MS
        )
        if self._from_epoch and not all(self._last.values()):
            # A group that has had nothing needs all its shards as of from_epoch. The others start
            # there again too, and their repeats are dropped.
            request.from_epoch = self._from_epoch
        else:
            request.resume_after.extend(self._last.values())
        return request
