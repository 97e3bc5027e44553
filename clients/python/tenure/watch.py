"""A watch that outlives its servers."""

import functools
import queue
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack
from typing import Any

import grpc

from . import tenure_pb2 as pb
from .link import Link
from .stay import TRANSPORT_ERRORS, Stay
from .values import VACANT, Error, Failover, Settled, Stalled, Value

# Empty responses let the watch look at the time while nothing settles.
_KEEPALIVE_MS = 250
_REOPEN_PAUSE_S = 0.02
# A server that answers pings may still be cut off from a group, so another is tried. If all have
# stalled the client moves. That repeats its calls, which must have time to be answered UNAVAILABLE.
_STALL_S = 3.0
_FIRST_NEWS_S = 0.25  # Streams that have just been opened get this long to bring what has stalled.
# Moves that do not help come ever more seldom: the group may be down, or the pod slow to replay.
_MOST_STALLS = 64
_NO_ROOM_S = 1.0  # So is another tried if this one has had no room for the watch for so long.
# Another server could do better.
_PASSING = TRANSPORT_ERRORS | {grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.RESOURCE_EXHAUSTED}
# Making a Value costs more than all else that a shard takes, and a failover has one for each server.
_shared_value = functools.lru_cache(maxsize=1 << 12)(Value)


class Watch:
    """Iterate over it. Within a group each epoch follows the last, whichever servers die.

    While epochs do not come it raises Stalled from time to time, and may still be iterated. Any other
    Error ends it, since no server could do better: a bad request or token, or history lost for good.
    """

    def __init__(self, link: Link, request: pb.WatchRequest, patience_s: float) -> None:
        # Neither refers back to this, so a watch that is dropped ends its streams at once.
        self._follower = _Follower(link, request, patience_s)
        self._epochs = self._follower.follow()
        self._left_at = time.monotonic()

    def __iter__(self) -> "Watch":
        return self

    def __next__(self) -> Settled | Failover:
        self._follower.away_s += time.monotonic() - self._left_at
        try:
            news = next(self._epochs)
        finally:
            self._left_at = time.monotonic()
        if isinstance(news, Stalled):
            raise news
        return news

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        self._follower.close()

    def __enter__(self) -> "Watch":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class _Follower:
    """Knows how far each group has come, and opens streams from there."""

    def __init__(self, link: Link, request: pb.WatchRequest, patience_s: float) -> None:
        self._link = link
        self._asked = request
        self._patience_s = patience_s
        self._last = dict.fromkeys(request.groups, 0)  # By group. 0: nothing yet.
        self._closed = False
        self._worth_a_pause = {grpc.StatusCode.RESOURCE_EXHAUSTED}
        self._streams: dict[Any, str | None] = {}  # With the server, if it is a detour's.
        # By group: the other server that it comes from, until the client's own has it again.
        self._detours: dict[int, str] = {}
        self._stalls = 1  # How many it sits out before it tries a server at random.
        # Its clock counts only the time spent waiting for the pod, and not that which the caller takes.
        self.away_s = 0.0
        self._complained_at = time.monotonic()
        self._heard_at: dict[int, float] = {}
        # By group: when the watch itself last chose a server for it. The client's moves do not count.
        self._routed_at: dict[int, float] = {}

    def close(self) -> None:
        self._closed = True
        for stream in self._streams:
            stream.cancel()

    def _now(self) -> float:
        return time.monotonic() - self.away_s

    def follow(self) -> Iterator[Settled | Failover | Stalled]:
        no_room_since, last_stay = None, None
        while not self._closed:
            try:
                stay, pod = self._link.stay(_KEEPALIVE_MS / 1000)
            except Error as error:
                if error.code != grpc.StatusCode.DEADLINE_EXCEEDED:
                    raise
                yield from self._complain(self._link.servers.trouble())
                continue
            self._last = self._last or dict.fromkeys(range(pod.groups), 0)
            self._heard_at = self._heard_at or dict.fromkeys(self._last, self._now())
            if last_stay and last_stay.left_alive:
                self._leave_groups_at(last_stay.left_alive)
            last_stay = stay
            try:
                for news in self._follow_on(stay, _STALL_S + pod.epoch_ms / 1000):
                    no_room_since = None
                    yield news
            except grpc.FutureCancelledError:
                pass
            except grpc.RpcError as error:
                trouble = Error(error.code(), error.details())
                if trouble.code in self._worth_a_pause:
                    no_room_since = no_room_since or self._now()
                    if self._now() - no_room_since > _NO_ROOM_S:
                        no_room_since = None
                        stay.end()
                    time.sleep(_REOPEN_PAUSE_S)
                elif _is_final(error):
                    raise trouble from None
                elif not self._closed:
                    stay.end()
                yield from self._complain(trouble)

    def _leave_groups_at(self, address: str) -> None:
        """Those that came from that server: the client may have moved to another side of a cut."""
        lately = self._now() - _STALL_S
        for group, heard_at in self._heard_at.items():
            came = heard_at > max(self._routed_at.get(group, lately), lately)
            if came and group not in self._detours and not self._link.is_near(group, None):
                self._route([group], address)

    def _route(self, groups: Iterable[int], address: str | None) -> None:
        """None stands for the client's own server."""
        for group in groups:
            self._routed_at[group] = self._now()
            if address:
                self._detours[group] = address
            else:
                self._detours.pop(group, None)

    def _follow_on(self, stay: Stay, stall_s: float) -> Iterator[Settled | Failover | Stalled]:
        """Returns when the streams should be opened again, here or, if it ends the stay, elsewhere."""
        opened_at, detours = self._now(), dict(self._detours)
        with ExitStack() as calls:
            self._streams = {
                calls.enter_context(via.call("Watch", request, pb.WatchResponse, None)): address
                for address, via, groups in self._legs(stay)
                for request in self._requests(groups)
            }
            for stream, response in _merged(list(self._streams)):
                address = self._streams[stream]
                if isinstance(response, pb.WatchResponse):
                    # Once it is let in, a denial may pass: the pod's keys may be being changed.
                    self._worth_a_pause.add(grpc.StatusCode.PERMISSION_DENIED)
                    if address:
                        carried = [group for group, at in detours.items() if at == address]
                        self._link.servers.clock.note_carrier(address, carried)
                    yield from self._take(response, address, detours)
                    yield from self._complain(None)
                    if self._tries_another(stay, opened_at, stall_s):
                        return
                elif address and not _is_final(response):
                    self._link.forget(address)
                    self._route([g for g, at in detours.items() if at == address], None)
                elif response:
                    raise response
                elif not self._closed:
                    stay.end()
                if self._closed or stay.over.is_set() or self._detours != detours:
                    return

    def _legs(self, stay: Stay) -> Iterator[tuple[str | None, Stay, list[int]]]:
        yield None, stay, list(self._last)
        for address in set(self._detours.values()):
            groups = [group for group, at in self._detours.items() if at == address]
            yield address, self._link.servers.visit(address), groups

    def _take(
        self, response: pb.WatchResponse, address: str | None, detours: dict[int, str]
    ) -> Iterator[Settled | Failover]:
        """A group's epochs count from one stream only: two may have begun at different ones."""
        for settled in response.settled:
            if detours.get(settled.group) != address:
                self._route([settled.group], None)
                continue
            self._heard_at[settled.group] = self._now()
            if settled.epoch > self._last[settled.group] and not self._closed:
                self._last[settled.group] = settled.epoch
                yield _settled_of(settled)
        for failover in response.failovers:
            if not self._closed:
                yield Failover(failover.group, failover.epoch, _values_of(failover))

    def _tries_another(self, stay: Stay, opened_at: float, stall_s: float) -> bool:
        """Chooses another server for the groups that have stalled, if that is worth it."""
        now, stalest = self._now(), self._stalest()
        if now - stalest < stall_s:
            self._stalls = 1
            return False
        if now - opened_at < _FIRST_NEWS_S:
            return False
        stalled = [group for group, at in self._heard_at.items() if now - at >= stall_s]
        # A group that is near its server stays there, or two that are down would pull each other about.
        astray = [g for g in stalled if not self._link.is_near(g, self._detours.get(g))]
        astray = [g for g in astray if now - self._routed_at.get(g, stalest) >= stall_s]
        if nearer := self._nearer(astray):
            stalled = astray
        elif now - max(opened_at, stalest) < stall_s * self._stalls:
            return False
        else:
            self._stalls = min(self._stalls * 2, _MOST_STALLS)
        other = nearer or self._link.any_other()
        if other and self._last.keys() - self._detours.keys() - set(stalled):
            self._route(stalled, other)
            return True
        self._route(self._last, None)
        if nearer:
            self._link.prefer(nearer)
        stay.end()
        return True

    def _nearer(self, groups: Sequence[int]) -> str | None:
        """A server that is nearer to one of them than the one that it now comes from."""
        for address in dict.fromkeys(map(self._detours.get, groups)):
            alike = [group for group in groups if self._detours.get(group) == address]
            if nearer := self._link.nearer(alike, than=address):
                return nearer
        return None

    def _stalest(self) -> float:
        return min(self._heard_at.values(), default=self._complained_at)

    def _complain(self, why: Error | None) -> Iterator[Stalled]:
        waited_s = self._now() - max(self._stalest(), self._complained_at)
        if waited_s > self._patience_s and not self._closed:
            self._complained_at = self._now()
            if why:
                yield Stalled(why.code, why.message)
            else:
                group = min(self._heard_at, key=self._heard_at.__getitem__)
                message = f"no epoch of group {group} comes; `tenure doctor` says why"
                yield Stalled(grpc.StatusCode.UNAVAILABLE, message)

    def _requests(self, groups: Sequence[int]) -> list[pb.WatchRequest]:
        """A group that has had nothing needs all its shards as of from_epoch, in a stream apart."""
        fresh, resumed = pb.WatchRequest(), pb.WatchRequest()
        for request in fresh, resumed:
            request.CopyFrom(self._asked)
            request.ClearField("groups")
            request.keepalive_ms = _KEEPALIVE_MS
        resumed.from_epoch = 0
        for group in groups:
            epoch = self._last[group]
            if epoch == 0 and fresh.from_epoch:
                fresh.groups.append(group)
            else:
                resumed.groups.append(group)
                resumed.resume_after.append(epoch)
        return [request for request in (fresh, resumed) if request.groups]


def _is_final(end: Exception | None) -> bool:
    """Whether a stream's end is the watch's too, whichever server it came from."""
    return isinstance(end, grpc.RpcError) and end.code() not in _PASSING


def _merged(streams: Sequence[Any]) -> Iterator[tuple[Any, Any]]:
    """Each stream with what it brings: a response, an exception, or None at its end.

    It reads one ahead in each, and no more.
    """
    arrivals: queue.SimpleQueue[tuple[Any, Any]] = queue.SimpleQueue()

    def fetch(stream: Any) -> None:
        try:
            arrivals.put((stream, next(stream, None)))
        except Exception as error:
            arrivals.put((stream, error))

    is_alone = len(streams) == 1
    while True:
        for stream in streams:
            if is_alone:
                fetch(stream)
            else:
                threading.Thread(
                    target=fetch, args=[stream], name="tenure-watch", daemon=True
                ).start()
        stream, response = arrivals.get()
        yield stream, response
        streams = [stream]


def _settled_of(news: pb.Settled) -> Settled:
    return Settled(news.group, news.epoch, _values_of(news), frozenset(news.renewed), news.skipped)


def _values_of(news: pb.Settled | pb.Failover) -> dict[int, Value]:
    values = dict(zip(news.shards, map(_shared_value, news.primaries, news.tags)))
    values.update(dict.fromkeys(news.vacant, VACANT))
    return values
