"""The connections to a pod's servers, and what pings have shown of each."""

import queue
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence

import grpc

from . import tenure_pb2 as pb
from .pod_clock import PodClock
from .stay import TRANSPORT_ERRORS, Stay
from .token_source import TokenSource
from .values import Error

STANDBYS = 64
_PING_TIMEOUT_S = 2.0
ROUND_PAUSE_S = 0.05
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


class Servers:
    """It chooses none of them. Only the thread of its Link pings, and others read under `changed`."""

    def __init__(
        self,
        addresses: Sequence[str],
        token: TokenSource,
        tls: grpc.ChannelCredentials | None,
        learns: bool,
        pod_id: str | None = None,
    ) -> None:
        self.pod_id = pod_id  # None until a server has answered, unless the caller knew it.
        self.clock = PodClock()
        self._learns = learns
        self._given = random.sample(list(addresses), len(addresses))
        self.addresses = self._given  # And those that the pod has told of.
        self._next_map_version = 0
        self.rejection: Error | None = None  # Of a ping, if no server has taken one since.
        self._rejecting: set[str] = set()
        self.token = token
        self._credentials = tls
        self._channels: dict[str, grpc.Channel] = {}
        self.pings: dict[str, grpc.Future] = {}
        self.pinged_at: dict[str, float] = {}
        self._replies: queue.SimpleQueue[str] = queue.SimpleQueue()
        self._trouble = "all are silent"
        self.lenience = 1  # A ping is given so many times the usual time.
        self.tried: set[str] = set()  # Those whose ping has ended, once at least.

        self.changed = threading.Condition()
        self.in_use: str | None = None
        self.stay: Stay | None = None  # With the server in use.
        self.answering: dict[str, pb.PingResponse] = {}  # Whose last ping was answered.
        self.pod: pb.PingResponse | None = None  # As the first server to answer has told of it.

    @property
    def authorization(self) -> list[tuple[str, str]]:
        token = self.token.current()
        return [("authorization", f"Bearer {token}")] if token else []

    @property
    def metadata(self) -> list[tuple[str, str]]:
        """For a call, which servers of any other pod then refuse."""
        return self.authorization + ([("tenure-pod", self.pod_id)] if self.pod_id else [])

    @property
    def standbys(self) -> list[str]:
        return self.addresses[:STANDBYS]

    def trouble(self) -> Error:
        """Why there is no server, as far as it knows."""
        silence = Error(grpc.StatusCode.UNAVAILABLE, f"no server answers: {self._trouble}")
        return self.rejection or silence

    def visit(self, address: str) -> Stay:
        """A way to call a server that has answered, without moving there."""
        return Stay(self._channels[address], lambda: self.metadata)

    def all_reject(self) -> bool:
        """Whether each has turned a ping away, and none has ever taken one."""
        return self.pod is None and self._rejecting.issuperset(self.addresses)

    def lacks_list(self) -> bool:
        return self._learns and self._next_map_version == 0

    def has_only_one(self) -> bool:
        return len(self.addresses) == 1 and not self._learns

    def close(self) -> None:
        for channel in self._channels.values():
            channel.close()

    def open_channel(self, address: str) -> grpc.Channel:
        """A new connection, which is the caller's to close."""
        if self._credentials:
            return grpc.secure_channel(address, self._credentials, _CHANNEL_OPTIONS)
        return grpc.insecure_channel(address, _CHANNEL_OPTIONS)

    def _channel(self, address: str) -> grpc.Channel:
        if address not in self._channels:
            self._channels[address] = self.open_channel(address)
        return self._channels[address]

    def ping(self, address: str, waits_to_connect: bool = False) -> None:
        if address in self.pings:
            return
        ping = self._channel(address).unary_unary(
            "/tenure.v1.Tenure/Ping", pb.PingRequest.SerializeToString, pb.PingResponse.FromString
        )
        request = pb.PingRequest(servers_from_map=self._next_map_version if self.pod else None)
        self.pinged_at[address] = time.monotonic()
        self.pings[address] = ping.future(
            request,
            _PING_TIMEOUT_S * self.lenience,
            self.metadata,
            wait_for_ready=waits_to_connect,
        )
        self.pings[address].add_done_callback(lambda _: self._replies.put(address))

    def ask(
        self, addresses: Sequence[str], patience_s: float, over: threading.Event | None = None
    ) -> Iterator[str]:
        """Pings them. Like answers, but it ends once each has answered or failed, or it is `over`."""
        for address in addresses:
            self.ping(address)
            # Sending a wave takes milliseconds, and the first answer makes the rest needless.
            yield from self.answers(0)
        yield from self.answers(
            patience_s,
            lambda: self.pings.keys().isdisjoint(addresses) or bool(over and over.is_set()),
        )

    def answers(
        self, patience_s: float, is_over: Callable[[], bool] = lambda: False
    ) -> Iterator[str]:
        """Yields servers of this pod as they answer their pings."""
        deadline = time.monotonic() + patience_s
        while not is_over():
            try:
                left_s = max(deadline - time.monotonic(), 0)
                address = self._replies.get(timeout=min(left_s, ROUND_PAUSE_S))
            except queue.Empty:
                if left_s <= ROUND_PAUSE_S:
                    return
                continue
            try:
                pod = self.pings.pop(address).result()
            except grpc.RpcError as error:
                if error.code() != grpc.StatusCode.DEADLINE_EXCEEDED:
                    self._trouble = error.details()
                with self.changed:
                    self._note_ping(address, None)
                    if error.code() not in TRANSPORT_ERRORS | {grpc.StatusCode.DEADLINE_EXCEEDED}:
                        self.rejection = Error(error.code(), error.details())
                        self._rejecting.add(address)
                continue
            self.pod_id = self.pod_id or pod.pod_id
            if pod.pod_id != self.pod_id:
                self._trouble = f"{address} belongs to another pod"
                with self.changed:
                    self._note_ping(address, None)
                    if self.stay and address == self.in_use:
                        self.stay.end()
                continue
            self.pod = self.pod or pod
            with self.changed:
                self._note_ping(address, pod)
            self.clock.note(pod, self.pinged_at[address], address == self.in_use, address)
            self._learn(pod)
            yield address

    def _note_ping(self, address: str, pod: pb.PingResponse | None) -> None:
        """The caller holds the lock."""
        if pod is None:
            self.answering.pop(address, None)
        else:
            self.answering[address] = pod
        self.tried.add(address)
        self.changed.notify_all()

    def _learn(self, pod: pb.PingResponse) -> None:
        self.rejection = None
        if self._learns and pod.servers and pod.map_version >= self._next_map_version:
            self._next_map_version = pod.map_version + 1
            # The caller's own addresses stay, whatever the pod says: they may lead through a proxy.
            others = list(set(pod.servers) - set(self._given))
            self.addresses = self._given + random.sample(others, len(others))
