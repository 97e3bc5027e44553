"""A storage daemon's Serve stream."""

import contextlib
import math
import queue
import secrets
import threading
import time
from collections.abc import Iterable, Iterator
from typing import Any

import grpc

from . import tenure_pb2 as pb
from .link import Link
from .values import Error

_REQUESTS_PER_TTL = 4  # The process suspects a daemon after half of its time.
_MOST_BETWEEN_CONNECTS_S = 0.05
_TIME_TO_LEAVE_S = 1.0
# These may pass while the pod's keys are being changed, so they end only a run that never began.
_REFUSALS = (
    grpc.StatusCode.PERMISSION_DENIED,
    grpc.StatusCode.UNAUTHENTICATED,
    grpc.StatusCode.UNIMPLEMENTED,
)


class Serving:
    """One run of a server's storage daemon. Iterate over it for each ServeEvent of tenure.proto.

    Asking for events is what says that the daemon is well, so do it where the data is served. After
    `ttl` seconds without that, the shards fail over. It raises Error once the run has ended for good,
    as when a newer one has begun. One thread takes the events, and any may make requests,
    which wait while nobody asks for events.

    It connects again for as long as the process is away. Meanwhile `error` says why.
    """

    def __init__(self, link: Link, address: str, server: int, ttl: float, keeps_sets: bool) -> None:
        if not 0.01 <= ttl <= 60:
            raise ValueError("ttl must be from 0.01 to 60 seconds")
        self.error: Error | None = Error(grpc.StatusCode.UNAVAILABLE, "it has not answered yet")
        self._hello = pb.ServeRequest.Hello(
            server=server,
            ttl_ms=round(ttl * 1000),
            nonce=secrets.randbits(64),
            keeps_sets=keeps_sets,
        )
        self._period_s = ttl / _REQUESTS_PER_TTL
        self._due = 0.0
        self._taker: int | None = None
        self._events: Iterator[pb.ServeEvent] = iter(())
        # The reader holds one response, so a slow daemon holds the process back.
        self._responses: queue.Queue[pb.ServeResponse] = queue.Queue(1)
        self._leaving = threading.Event()
        self._owes_farewell = False
        self._ended: Error | None = None
        self._lock = threading.RLock()  # A signal's handler may call leave().
        self._call: Any = None
        self._token = link.servers.token
        self._called_with = self._token.current()
        self._requests: queue.SimpleQueue[pb.ServeRequest | None] = queue.SimpleQueue()
        self._unsent: list[pb.ServeRequest] = []  # Until the present call has been answered.
        self._thread = threading.Thread(
            target=self._run, args=(link, address), name="tenure-serve", daemon=True
        )
        self._thread.start()

    def next_event(self, timeout: float = math.inf) -> pb.ServeEvent | None:
        """None if there was none within `timeout` seconds."""
        self._taker = threading.get_ident()
        deadline = time.monotonic() + timeout
        while not self._ended:
            now = time.monotonic()
            if now >= self._due:
                self._due = now + self._period_s
                with self._lock:
                    # A stream shows its token only as it begins, and ends when that is retired.
                    if not self.error and self._token.current() != self._called_with:
                        self._call.cancel()
                    self._send_unsent()
                    if self._requests.empty():
                        self._requests.put(pb.ServeRequest())
            if (event := next(self._events, None)) is not None:
                return event
            try:
                wait_s = max(min(self._due, deadline) - now, 0)
                self._events = iter(self._responses.get(timeout=wait_s).events)
            except queue.Empty:
                if time.monotonic() >= deadline:
                    return None
        raise self._ended

    def __iter__(self) -> Iterator[pb.ServeEvent]:
        return iter(self.next_event, None)

    def change_set(
        self, shard: int, token: int, version: int, servers: Iterable[int], lost_through: int = 0
    ) -> int:
        """Replaces the set that has `version`, and returns the `id` of the answer.

        Whatever that is, wait for every copy of both sets until the shard has a higher version.
        """
        change = pb.ServeRequest.SetChange(
            shard=shard, token=token, version=version, servers=servers, lost_through=lost_through
        )
        return self._ask(pb.ServeRequest(changes=[change]))

    def taken_over(self, shard: int, token: int) -> None:
        """Says that its copies have been fenced and compared, as a change that is decided does."""
        tenure = pb.ServeRequest.TakenOver(shard=shard, token=token)
        self._ask(pb.ServeRequest(taken_over=[tenure]))

    def out_of_sync(self, server: int) -> None:
        """Takes the server out of the set of each shard that has been taken over so far."""
        self._ask(pb.ServeRequest(out_of_sync=[pb.ServeRequest.OutOfSync(server=server)]))

    def release(self, shard: int, token: int) -> None:
        """Answers a RELEASE."""
        self._ask(pb.ServeRequest(releases=[pb.ServeRequest.Release(shard=shard, token=token)]))

    def resign(self, shard: int, token: int) -> None:
        """Gives up a shard that this server cannot serve. LOST follows once a member can take it.

        Until then, taken_over withdraws the resignation.
        """
        tenure = pb.ServeRequest.Resignation(shard=shard, token=token)
        self._ask(pb.ServeRequest(resignations=[tenure]))

    def leave(self) -> None:
        """Fails the server's shards over now, and ends the run. It waits up to a second."""
        with self._lock:
            self._owes_farewell |= not self._ended
            self._ended = self._ended or Error(grpc.StatusCode.CANCELLED, "this daemon has left")
            self._leaving.set()
            self._send_unsent()
            self._requests.put(pb.ServeRequest(leaving=True))
        self._thread.join(_TIME_TO_LEAVE_S)
        with self._lock:
            self._owes_farewell = False
            if self._call is not None:
                self._call.cancel()

    def __enter__(self) -> "Serving":
        return self

    def __exit__(self, *_: object) -> None:
        self.leave()

    def _ask(self, request: pb.ServeRequest) -> int:
        with self._lock:
            request.id = self._hello.last_id + len(self._unsent) + 1
            self._unsent.append(request)
            self._send_unsent()
        return request.id

    def _is_asked_for_events(self) -> bool:
        """Every request says that the daemon is well, so none may leave unless this holds."""
        return time.monotonic() < self._due + self._grace_s()

    def _grace_s(self) -> float:
        """The thread that takes the events is not hung while it asks, within its ttl."""
        is_taker = threading.get_ident() == self._taker
        return is_taker * self._period_s * (_REQUESTS_PER_TTL - 1)

    def _send_unsent(self) -> None:
        if self.error or not (self._is_asked_for_events() or self._leaving.is_set()):
            return
        unsent, self._unsent = self._unsent, []
        for request in unsent:
            self._requests.put(request)
        self._hello.last_id += len(unsent)

    def _run(self, link: Link, address: str) -> None:
        while not self._ended:
            if not self._hello.resume or self._is_asked_for_events():
                self._call_once(link, address)
            self._leaving.wait(min(self._period_s / 2, _MOST_BETWEEN_CONNECTS_S))
        # A run that has never been answered calls no more, since its Hello could end a newer run.
        if self._owes_farewell and self._hello.resume:
            self._call_once(link, address)

    def _call_once(self, link: Link, address: str) -> None:
        error = Error(grpc.StatusCode.UNAVAILABLE, "the stream has ended")
        self._called_with = self._token.current()
        try:
            # A channel that has failed would wait before it connects again.
            with link.servers.open_channel(address) as channel:
                self._converse(channel, link.servers.metadata)
            self._owes_farewell = False
        except grpc.RpcError as failure:
            error = Error(failure.code(), failure.details())
        with self._lock:
            self.error = error
            self._requests.put(None)
        if error.code in _REFUSALS:
            self._token.try_other()
        is_refused = error.code in _REFUSALS and not self._hello.resume
        if is_refused or error.code == grpc.StatusCode.INVALID_ARGUMENT:
            self._ended = error
            with contextlib.suppress(queue.Full):
                self._responses.put_nowait(pb.ServeResponse())  # It wakes the reader.

    def _converse(self, channel: grpc.Channel, metadata: list[tuple[str, str]]) -> None:
        serve = channel.stream_stream(
            "/tenure.v1.Tenure/Serve",
            pb.ServeRequest.SerializeToString,
            pb.ServeResponse.FromString,
        )
        with self._lock:
            if self._ended and not (self._owes_farewell and self._hello.resume):
                return
            self._requests = queue.SimpleQueue()
            self._requests.put(pb.ServeRequest(hello=self._hello, leaving=self._owes_farewell))
            self._call = serve(iter(self._requests.get, None), metadata=metadata)
        for response in self._call:
            with self._lock:
                self._hello.resume = response.resume
                self.error = None
                self._send_unsent()
            while not self._ended:
                with contextlib.suppress(queue.Full):
                    self._responses.put(response, timeout=_MOST_BETWEEN_CONNECTS_S)
                    break
