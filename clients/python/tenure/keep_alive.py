"""A storage daemon's calls to its own server's process."""

import queue
import threading
import time
from collections.abc import Callable
from typing import Any

import grpc

from . import tenure_pb2 as pb
from .life import drop_life, follow_life, take_life
from .link import Link
from .values import Error

_REQUESTS_PER_TTL = 4  # The process suspects a daemon after half of its time.
_MOST_BETWEEN_CONNECTS_S = 0.1
_TIME_TO_LEAVE_S = 1.0


class KeepAlive:
    """Says that a daemon is well, from a thread and over a connection of its own.

    The server loses its shards once no request has come for `ttl` seconds. None is sent while
    `is_healthy` blocks, raises or says no; it should pass through whatever serves the data. This is
    no lease, so the data path must still fence.

    `error` is None if the last request was answered. It tries again after any but INVALID_ARGUMENT,
    which says that this is the wrong server, or that a newer run of the daemon has called.
    """

    def __init__(
        self, link: Link, address: str, server: int, ttl: float, is_healthy: Callable[[], bool]
    ) -> None:
        if not 0.01 <= ttl <= 60:
            raise ValueError("ttl must be from 0.01 to 60 seconds")
        self.error: Error | None = Error(grpc.StatusCode.UNAVAILABLE, "it has not answered yet")
        self._link = link
        self._address = address
        life = take_life(server, KeepAlive)
        self._fields = {"ttl_ms": round(ttl * 1000), "server": server, "life": life}
        self._period_s = ttl / _REQUESTS_PER_TTL
        self._is_healthy = is_healthy
        self._leaving = threading.Event()
        self._stream: Any = None
        self._thread = threading.Thread(target=self._run, name="tenure-keep-alive", daemon=True)
        self._thread.start()

    def leave(self) -> None:
        """Fails the server's shards over now, and calls no more. It waits up to a second."""
        drop_life(self._fields["life"], KeepAlive, keep_for=self._fields["server"])
        self._leaving.set()
        if threading.current_thread() is self._thread:
            return
        self._thread.join(_TIME_TO_LEAVE_S)
        while self._thread.is_alive() and self._stream is not None and self._stream.cancel():
            self._thread.join(_MOST_BETWEEN_CONNECTS_S)  # It may have one more try.

    def __enter__(self) -> "KeepAlive":
        return self

    def __exit__(self, *_: object) -> None:
        self.leave()

    def _run(self) -> None:
        while True:
            is_last_try = self._leaving.is_set()
            try:
                # A channel that has failed would wait before it connects again.
                with self._link.servers.open_channel(self._address) as channel:
                    if self._is_another_pod(channel):
                        why = "that address belongs to another pod"
                        self.error = Error(grpc.StatusCode.INVALID_ARGUMENT, why)
                        return
                    self._converse(channel)
                self.error = Error(grpc.StatusCode.CANCELLED, "this daemon has left")
                return
            except grpc.RpcError as error:
                self.error = Error(error.code(), error.details())
                if is_last_try or error.code() == grpc.StatusCode.INVALID_ARGUMENT:
                    return
            self._leaving.wait(min(self._period_s, _MOST_BETWEEN_CONNECTS_S))

    def _is_another_pod(self, channel: grpc.Channel) -> bool:
        """That one's server answers UNAVAILABLE, and would be called for ever."""
        if not self._link.servers.pod_id:
            return False
        ping = channel.unary_unary(
            "/tenure.v1.Tenure/Ping", pb.PingRequest.SerializeToString, pb.PingResponse.FromString
        )
        pod: pb.PingResponse = ping(
            pb.PingRequest(), _TIME_TO_LEAVE_S, self._link.servers.authorization
        )
        return pod.pod_id != self._link.servers.pod_id

    def _converse(self, channel: grpc.Channel) -> None:
        requests: queue.SimpleQueue[pb.KeepAliveRequest | None] = queue.SimpleQueue()
        self._stream = channel.stream_stream(
            "/tenure.v1.Tenure/KeepAlive",
            pb.KeepAliveRequest.SerializeToString,
            pb.KeepAliveResponse.FromString,
        )(iter(requests.get, None), metadata=self._link.servers.metadata)
        try:
            due = time.monotonic()
            leaving = False
            while not leaving:
                leaving = self._leaving.wait(due - time.monotonic())
                due = time.monotonic() + self._period_s
                if leaving or self._check_health():
                    if "first_stamp" not in self._fields and not self._leaving.is_set():
                        server, life = self._fields["server"], self._fields["life"]
                        self._fields["life"] = follow_life(server, KeepAlive, life)
                    requests.put(pb.KeepAliveRequest(**self._fields, leaving=leaving))
                    stamp = next(self._stream).stamp
                    self._fields["first_stamp"] = self._fields.get("first_stamp") or stamp
                    self.error = None
        finally:
            requests.put(None)

    def _check_health(self) -> bool:
        why = "the daemon says that it is not healthy"
        try:
            if self._is_healthy():
                return True
        except Exception as error:  # It may be well again next time.
            why = f"is_healthy raised {error!r}"
        self.error = Error(grpc.StatusCode.FAILED_PRECONDITION, why)
        return False
