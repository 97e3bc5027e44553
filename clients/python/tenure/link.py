"""The choice of one live server."""

import itertools
import queue
import random
import threading
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import grpc

from . import tenure_pb2 as pb
from .pod_clock import PodClock
from .values import Error

_STANDBYS = 64
_FIRST_WAVE = 16
_PING_TIMEOUT_S = 2.0
_ROUND_PAUSE_S = 0.05
_PATROL_EVERY_S = 0.05
# With nothing at stake it pings only for the pod's time, and for news of its servers.
_MOST_BETWEEN_PINGS_S = 0.25
# When no other server answers either, calls are left at a silent one for this long.
_MOST_SILENCE_S = 1.0
_ENDLESS_S = 365 * 24 * 3600
# Each move from a silent server doubles the patience, until pings have been prompt for this long.
_CALM_AFTER_S = 1.0
_MOST_LENIENCE = 256
_LEAST_BETWEEN_UNREADY_S = 1.0  # It may be that no server is ready.
_SURVEY_REST_PER_SERVER_S = 0.03
_WAIT_FOR_NEARER_S = 0.5
_REJECTED_PAUSE_S = 0.5
_CHANNEL_OPTIONS = [
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    # gRPC's own pauses grow to two minutes. The server that just came back may be the next survivor.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    # A machine that loses power closes nothing, and a stream would wait on its connection for ever.
    ("grpc.keepalive_time_ms", 15_000),
    ("grpc.keepalive_permit_without_calls", 1),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.max_receive_message_length", 256 << 20),
]

# The server or the connection failed, so another may do better.
TRANSPORT_ERRORS = {
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.CANCELLED,
    grpc.StatusCode.INTERNAL,
    grpc.StatusCode.UNKNOWN,
}


def _near_groups(pod: pb.PingResponse) -> set[int]:
    """A server that is not ready is of use only for the groups that it leads for other cells."""
    return {*pod.rescued_groups, *(pod.near_groups if pod.ready else ())}


def as_limit(timeout: float | None) -> float | None:
    """None for a wait that is as good as endless. Neither gRPC nor a lock can count that far."""
    return None if timeout is None or timeout > _ENDLESS_S else timeout


class Stay:
    """The time that a client spends with one server. Its end cancels the calls that are there."""

    def __init__(self, channel: grpc.Channel, metadata: Sequence[tuple[str, str]]) -> None:
        self.over = threading.Event()
        self._stirred = threading.Event()  # By a call, or by its end.
        self.left_alive: str | None = None  # The server, if it ended because another was preferred.
        self._channel = channel
        self._metadata = metadata
        self._lock = threading.Lock()
        self._calls: set[Any] = set()
        self._repeats: set[Any] = set()

    @contextmanager
    def call(self, name: str, request: Any, response: Any, timeout: float | None) -> Iterator[Any]:
        """Starts a call, and yields its future; or for Watch, its stream."""
        route = (f"/tenure.v1.Tenure/{name}", type(request).SerializeToString, response.FromString)
        with self._lock:
            if self.over.is_set():
                raise grpc.FutureCancelledError()
            if name == "Watch":
                start = self._channel.unary_stream(*route)
            else:
                start = self._channel.unary_unary(*route).future
            call = start(request, timeout=as_limit(timeout), metadata=self._metadata)
            self._calls.add(call)
        self._stirred.set()
        try:
            yield call
        finally:
            # No lock: the collector may end a dropped watch here, on a thread that holds it.
            call.cancel()
            self._calls.discard(call)
            self._repeats.discard(call)

    def note_repeat(self, call: Any) -> None:
        """A move has cut that call short before. Patience does not shrink while it is open."""
        self._repeats.add(call)

    def has_repeats(self) -> bool:
        return bool(self._repeats)

    def await_call(self, timeout: float) -> None:
        """Returns early if a call or a watch is open or begins, or if the stay ends."""
        self._stirred.clear()
        if not self._calls and not self.over.is_set():
            self._stirred.wait(timeout)

    def end(self) -> None:
        with self._lock:
            self.over.set()
            self._stirred.set()
            for call in self._calls.copy():
                call.cancel()


class Link:
    """Pings one server, on a thread of its own. If that fails or is silent, pings many at once.

    A silent server is left only when another has answered and it still has not. A ping may also wait
    behind the client's own traffic, and would at any server, so each such move doubles the patience.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        token: str | None,
        tls: grpc.ChannelCredentials | None,
        learns: bool,
        pod_id: str | None = None,
    ) -> None:
        self.pod_id = pod_id  # None until a server has answered, unless the caller knew it.
        self.clock = PodClock()
        self._learns = learns
        self._given = random.sample(list(addresses), len(addresses))
        self._addresses = self._given  # And those that the pod has told of.
        self._next_map_version = 0
        self.rejection: Error | None = None  # Of a ping, if no server has taken one since.
        self._rejecting: set[str] = set()
        self.authorization = [("authorization", f"Bearer {token}")] if token else []
        self._credentials = tls
        self._channels: dict[str, grpc.Channel] = {}
        self._pings: dict[str, grpc.Future] = {}
        self._pinged_at: dict[str, float] = {}
        self._replies: queue.SimpleQueue[str] = queue.SimpleQueue()
        self._trouble = "all are silent"
        self._lenience = 1
        self._strained_at = 0.0  # When it last moved, or a ping was late.
        self._left_unready_at = 0.0
        self._tried: set[str] = set()  # Those whose ping has ended, once at least.
        self._unsurveyed: list[str] = []
        self._next_survey_at = 0.0

        self._changed = threading.Condition()
        self._address: str | None = None
        self._preferred: str | None = None
        self._answering: dict[str, pb.PingResponse] = {}  # Whose last ping was answered.
        self._stay: Stay | None = None
        self._pod: pb.PingResponse | None = None
        self._failure: Error | None = None
        self._thread = threading.Thread(target=self._run, name="tenure-link", daemon=True)
        self._thread.start()

    @property
    def metadata(self) -> list[tuple[str, str]]:
        """For a call, which servers of any other pod then refuse."""
        return self.authorization + ([("tenure-pod", self.pod_id)] if self.pod_id else [])

    def stay(self, timeout: float) -> tuple[Stay, pb.PingResponse]:
        """Waits for a server. Returns it, and what the pod has said of itself."""
        with self._changed:
            self._changed.wait_for(lambda: self._final_error() or self._has_server(), timeout)
            if error := self._final_error():
                raise Error(error.code, error.message)
            if self._stay is None or self._pod is None or not self._has_server():
                raise Error(grpc.StatusCode.DEADLINE_EXCEEDED, self.trouble().message)
            return self._stay, self._pod

    def trouble(self) -> Error:
        """Why there is no server, as far as it knows."""
        silence = Error(grpc.StatusCode.UNAVAILABLE, f"no server answers: {self._trouble}")
        return self.rejection or silence

    def spare(self, shard: int | None) -> tuple[str, Stay] | None:
        """The address of another server that has lately answered, and a way to call it.

        If it can, one that is near the shard's group; or, without a shard, near any. A new client
        waits a moment for the servers that it has yet to hear from.
        """
        with self._changed:
            if not self._pod or self._failure:
                return None
            groups = range(self._pod.groups) if shard is None else [shard % self._pod.groups]
            self._changed.wait_for(
                lambda: self._tried.issuperset(self._addresses)
                or all(self.is_near(group, None) for group in groups)
                or self.nearer(groups),
                0 if shard is None else _WAIT_FOR_NEARER_S,
            )
            address = self.nearer(groups) or self.any_other()
            return (address, self.visit(address)) if address else None

    def visit(self, address: str) -> Stay:
        """A way to call a server that has answered, without moving there."""
        return Stay(self._channels[address], self.metadata)

    def any_other(self) -> str | None:
        """One that has lately answered, and if it can, that is ready."""
        with self._changed:
            others = [address for address in self._answering if address != self._address]
            ready = [address for address in others if self._answering[address].ready]
            return random.choice(ready or others) if others else None

    def is_near(self, group: int, address: str | None) -> bool:
        """Whether that server is near the group. None stands for the present one."""
        with self._changed:
            pod = self._answering.get(address or self._address or "")
            return pod is not None and group in _near_groups(pod)

    def nearer(self, groups: Collection[int], than: str | None = None) -> str | None:
        """Another server that is near one of those groups which the present one is not near.

        With `than`, that one counts as the present one. If it knows of none, it soon asks every
        server, so that it may know next time.
        """
        with self._changed:
            present = self._answering.get(than or self._address or "")
            wanted = set(groups) - (_near_groups(present) if present else set())
            near = [
                address
                for address, pod in self._answering.items()
                if address != self._address and not wanted.isdisjoint(_near_groups(pod))
            ]
            if wanted and not near:
                self._survey()
            return random.choice(near) if near else None

    def forget(self, address: str) -> None:
        """A call has failed there. It is offered again once it has answered a ping."""
        with self._changed:
            if address != self._address:
                self._answering.pop(address, None)

    def prefer(self, address: str) -> None:
        """Moves to that server, if it answers."""
        with self._changed:
            self._preferred = address
            if self._stay:
                self._stay.left_alive = self._address
                self._stay.end()

    def close(self) -> None:
        self._fail(Error(grpc.StatusCode.CANCELLED, "the client was closed"))
        self._thread.join()

    def _final_error(self) -> Error | None:
        """No one server's refusal is final: it may have missed a change of tokens."""
        all_reject = self._pod is None and self._rejecting.issuperset(self._addresses)
        return self._failure or (self.rejection if all_reject else None)

    def _survey(self) -> None:
        with self._changed:
            if not self._unsurveyed and time.monotonic() >= self._next_survey_at:
                self._unsurveyed = list(self._addresses)
                rest_s = max(len(self._addresses), _STANDBYS) * _SURVEY_REST_PER_SERVER_S
                self._next_survey_at = time.monotonic() + rest_s

    def _has_server(self) -> bool:
        return self._stay is not None and not self._stay.over.is_set()

    def _fail(self, error: Error) -> None:
        with self._changed:
            self._failure = self._failure or error
            if self._stay:
                self._stay.end()
            self._changed.notify_all()

    @property
    def _silence_s(self) -> float:
        return 0.55 * (self._pod.timeout_ms if self._pod else 200) / 1000

    def _run(self) -> None:
        was_silent = False
        while found := self._try_preferred() or self._search(self._address):
            if found != self._address or not self._has_server():
                self._lenience = min(self._lenience * 2, _MOST_LENIENCE) if was_silent else 1
                self._strained_at = time.monotonic()
                self._address = found
                self._move(Stay(self._channel(found), self.metadata))
            was_silent = self._judge(found)
        self._move(None)
        for channel in self._channels.values():
            channel.close()

    def _try_preferred(self) -> str | None:
        with self._changed:
            address, self._preferred = self._preferred, None
        if address is None:
            return None
        return address if address in self._ask([address], self._silence_s) else None

    def _move(self, stay: Stay | None) -> None:
        with self._changed:
            if self._stay:
                self._stay.end()
            self._stay = stay
            self._changed.notify_all()

    def _judge(self, address: str) -> bool:
        """Returns when the server has failed or is silent, and whether it is the latter."""
        assert self._stay
        patrol_at = 0.0
        turns = itertools.count()
        while not self._failure and self._await_next_ping(self._stay):
            asked_at, usual_s = time.monotonic(), self._silence_s / 2
            # One move is what any fault causes. Only a second shows that the client is too hasty.
            patience_s = usual_s * (self._lenience if self._lenience > 2 else 1)
            if address not in self._ask([address], patience_s, self._stay.over):
                return address in self._pings and not self._stay.over.is_set()
            if time.monotonic() - asked_at > usual_s or self._stay.has_repeats():
                self._strained_at = time.monotonic()
            elif asked_at - self._strained_at > _CALM_AFTER_S:
                self._lenience = 1
            self._leave_if_unready(address)
            if time.monotonic() >= patrol_at:
                # Keeps the standbys connected, so that moving needs no handshake.
                self._ping(self._addresses[next(turns) % min(len(self._addresses), _STANDBYS)])
                self._check_on_another()
                patrol_at = time.monotonic() + _PATROL_EVERY_S
                for _ in self._unsurveyed[:_FIRST_WAVE]:
                    self._ping(self._unsurveyed.pop(), waits_to_connect=True)
        return False

    def _await_next_ping(self, stay: Stay) -> bool:
        """False if the stay is over."""
        stay.over.wait(self._silence_s / 2)
        rest_s = _MOST_BETWEEN_PINGS_S - self._silence_s / 2
        if len(self._addresses) == 1 and not self._learns:
            stay.over.wait(rest_s)  # There is no other server to go to.
        elif not self._is_exploring():
            stay.await_call(rest_s)
        return not stay.over.is_set()

    def _is_exploring(self) -> bool:
        """Whether it has yet to learn of the pod's servers, to connect to one, or to end a survey."""
        has_list = self._next_map_version > 0 or not self._learns
        has_greeted = all(address in self._pinged_at for address in self._addresses[:_STANDBYS])
        return not has_list or not has_greeted or bool(self._unsurveyed)

    def _check_on_another(self) -> None:
        """Servers other than the standbys may have died or been removed since they answered."""
        with self._changed:
            others = self._answering.keys() - {self._address, *self._addresses[:_STANDBYS]}
        for removed in others.difference(self._addresses):
            self.forget(removed)
        if listed := others.intersection(self._addresses) - self._pings.keys():
            self._ping(min(listed, key=self._pinged_at.__getitem__))

    def _leave_if_unready(self, address: str) -> None:
        """It is probably cut off, and would sit on its calls until its patience ran out."""
        now = time.monotonic()
        with self._changed:
            ready = [other for other, pod in self._answering.items() if pod.ready]
        if address in ready or now - self._left_unready_at < _LEAST_BETWEEN_UNREADY_S:
            return
        if ready:
            self._left_unready_at = now
            self.prefer(random.choice(ready))
        else:
            self._survey()

    def _search(self, former: str | None) -> str | None:
        """The first server to answer, in waves that widen. None if the client is closed."""
        # A server that a caller has given up on gets its turn only after all the others.
        avoided = former if not self._has_server() else None
        give_up_at = time.monotonic() + _MOST_SILENCE_S * self._lenience
        while not self._failure:
            if self._stay and time.monotonic() > give_up_at:
                self._stay.end()
            standbys = self._addresses[:_STANDBYS]
            order = random.sample(standbys, len(standbys))
            order.sort(key=lambda address: address not in self._answering)
            order += self._addresses[_STANDBYS:]
            order = [address for address in order if address != avoided]
            asked = 0
            while asked < len(order):
                wave = order[asked : max(_FIRST_WAVE, 4 * asked)]
                asked += len(wave)
                for address in self._ask(wave, self._silence_s / 8):
                    if address != avoided:
                        return address
            # gRPC carries on with a new connection only while some call waits for it.
            for address in standbys:
                self._ping(address, waits_to_connect=True)
            for address in self._answers(_REJECTED_PAUSE_S if self.rejection else _ROUND_PAUSE_S):
                if address != avoided:
                    return address
            avoided = None
        return None

    def open_channel(self, address: str) -> grpc.Channel:
        """A new connection, which is the caller's to close."""
        if self._credentials:
            return grpc.secure_channel(address, self._credentials, _CHANNEL_OPTIONS)
        return grpc.insecure_channel(address, _CHANNEL_OPTIONS)

    def _channel(self, address: str) -> grpc.Channel:
        if address not in self._channels:
            self._channels[address] = self.open_channel(address)
        return self._channels[address]

    def _ping(self, address: str, waits_to_connect: bool = False) -> None:
        if address in self._pings:
            return
        ping = self._channel(address).unary_unary(
            "/tenure.v1.Tenure/Ping", pb.PingRequest.SerializeToString, pb.PingResponse.FromString
        )
        request = pb.PingRequest(servers_from_map=self._next_map_version if self._pod else None)
        self._pinged_at[address] = time.monotonic()
        self._pings[address] = ping.future(
            request,
            _PING_TIMEOUT_S * self._lenience,
            self.metadata,
            wait_for_ready=waits_to_connect,
        )
        self._pings[address].add_done_callback(lambda _: self._replies.put(address))

    def _ask(
        self, addresses: Sequence[str], patience_s: float, over: threading.Event | None = None
    ) -> Iterator[str]:
        """Pings them. Like _answers, but it ends once each has answered or failed, or it is `over`."""
        for address in addresses:
            self._ping(address)
            # Sending a wave takes milliseconds, and the first answer makes the rest needless.
            yield from self._answers(0)
        yield from self._answers(
            patience_s,
            lambda: self._pings.keys().isdisjoint(addresses) or bool(over and over.is_set()),
        )

    def _answers(
        self, patience_s: float, is_over: Callable[[], bool] = lambda: False
    ) -> Iterator[str]:
        """Yields servers of this pod as they answer their pings."""
        deadline = time.monotonic() + patience_s
        while not is_over():
            try:
                left_s = max(deadline - time.monotonic(), 0)
                address = self._replies.get(timeout=min(left_s, _ROUND_PAUSE_S))
            except queue.Empty:
                if left_s <= _ROUND_PAUSE_S:
                    return
                continue
            try:
                pod = self._pings.pop(address).result()
            except grpc.RpcError as error:
                if error.code() != grpc.StatusCode.DEADLINE_EXCEEDED:
                    self._trouble = error.details()
                with self._changed:
                    self._note_ping(address, None)
                    if error.code() not in TRANSPORT_ERRORS | {grpc.StatusCode.DEADLINE_EXCEEDED}:
                        self.rejection = Error(error.code(), error.details())
                        self._rejecting.add(address)
                continue
            self.pod_id = self.pod_id or pod.pod_id
            if pod.pod_id != self.pod_id:
                self._trouble = f"{address} belongs to another pod"
                with self._changed:
                    self._note_ping(address, None)
                    if self._stay and address == self._address:
                        self._stay.end()
                continue
            self._pod = self._pod or pod
            with self._changed:
                self._note_ping(address, pod)
            self.clock.note(pod, self._pinged_at[address], address == self._address)
            self._learn(pod)
            yield address

    def _note_ping(self, address: str, pod: pb.PingResponse | None) -> None:
        """The caller holds the lock."""
        if pod is None:
            self._answering.pop(address, None)
        else:
            self._answering[address] = pod
        self._tried.add(address)
        self._changed.notify_all()

    def _learn(self, pod: pb.PingResponse) -> None:
        self.rejection = None
        if self._learns and pod.servers and pod.map_version >= self._next_map_version:
            self._next_map_version = pod.map_version + 1
            # The caller's own addresses stay, whatever the pod says: they may lead through a proxy.
            others = list(set(pod.servers) - set(self._given))
            self._addresses = self._given + random.sample(others, len(others))
