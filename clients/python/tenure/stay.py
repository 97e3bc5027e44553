"""The calls that are open at one server."""

import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import grpc

_ENDLESS_S = 365 * 24 * 3600

# The server or the connection failed, so another may do better.
TRANSPORT_ERRORS = {
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.CANCELLED,
    grpc.StatusCode.INTERNAL,
    grpc.StatusCode.UNKNOWN,
}


def as_limit(timeout: float | None) -> float | None:
    """None for a wait that is as good as endless. Neither gRPC nor a lock can count that far."""
    return None if timeout is None or timeout > _ENDLESS_S else timeout


class Stay:
    """The time that a client spends with one server. Its end cancels the calls that are there."""

    def __init__(
        self, channel: grpc.Channel, metadata: Callable[[], Sequence[tuple[str, str]]]
    ) -> None:
        """`metadata` is asked at each call, since the token may change."""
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
        metadata = self._metadata()
        with self._lock:
            if self.over.is_set():
                raise grpc.FutureCancelledError()
            if name == "Watch":
                start = self._channel.unary_stream(*route)
            else:
                start = self._channel.unary_unary(*route).future
            call = start(request, timeout=as_limit(timeout), metadata=metadata)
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
