"""UNAVAILABLE may be the group's trouble, or only that of a server that is cut off from it."""

import random
import threading
import time
from typing import Any

import grpc

from . import tenure_pb2 as pb
from .hedges import hedge_for
from .link import Link
from .stay import TRANSPORT_ERRORS, Stay

_PING_EVERY_S = 0.25
_PING_TIMEOUT_S = 1.0
_MOST_LENIENCE = 32
_MOST_TRIES = 3  # For one call, while the servers that it goes to turn out to be gone.
_MOST_IN_VAIN = 256
_ONE_MORE_EVERY_S = 0.1


class HedgedRequests:
    """Puts what is open to another server, for as long as that helps: an outage is not doubled.

    A server that lives is given all the time that the call has left, since it too says UNAVAILABLE
    when its patience ends.
    """

    def __init__(self, link: Link) -> None:
        self._link = link
        self._lock = threading.Lock()
        self._budget = float(_MOST_IN_VAIN)
        self._counted_at = time.monotonic()
        self._lenience: dict[str, int] = {}  # For servers that were given up as silent.

    def improve(self, name: str, request: Any, first: Any, deadline: float) -> None:
        hedge = hedge_for(request, first)
        if hedge is None:
            return
        for _ in range(_MOST_TRIES):
            # At random, since some of the groups may be down for everyone.
            spare = self._link.spare(random.choice(hedge.shards) if hedge.shards else None)
            if spare is None or not self._spend(1):
                return
            address, stay = spare
            try:
                second = self._ask(name, hedge.request, type(first), deadline, address, stay)
            except (grpc.RpcError, ValueError):  # The latter if the client was closed meanwhile.
                return
            if second is None:
                self._link.forget(address)
                continue
            helped = hedge.merge(second)
            if helped > 0:
                self._spend(-2)
            if 0 < helped < len(hedge.shards):  # The rest may be in the reach of a third server.
                self.improve(name, request, first, deadline)
            if helped * 2 > hedge.entries:
                self._link.prefer(address)
            return

    def _ask(
        self, name: str, request: Any, response: Any, deadline: float, address: str, stay: Stay
    ) -> Any:
        """None if the server has failed or is silent."""
        try:
            with stay.call(name, request, response, deadline - time.monotonic()) as future:
                return future.result() if self._await(future, address, stay) else None
        except grpc.RpcError as error:
            if error.code() not in TRANSPORT_ERRORS:
                raise
            return None

    def _await(self, call: grpc.Future, address: str, stay: Stay) -> bool:
        """False if the server falls silent before the call has ended.

        A ping may also wait behind the answer, so that server then gets twice as long next time.
        """
        ended = threading.Event()
        call.add_done_callback(lambda _: ended.set())
        lenience = self._lenience.get(address, 1)
        if ended.wait(_PING_EVERY_S):
            self._lenience.pop(address, None)
        while not ended.is_set():
            timeout = _PING_TIMEOUT_S * lenience
            with stay.call("Ping", pb.PingRequest(), pb.PingResponse, timeout) as ping:
                call.add_done_callback(lambda _: ping.cancel())
                try:
                    ping.result()
                except (grpc.RpcError, grpc.FutureCancelledError):
                    if not call.done():
                        self._lenience[address] = min(lenience * 2, _MOST_LENIENCE)
                        return False
            ended.wait(_PING_EVERY_S)
        return True

    def _spend(self, count: int) -> bool:
        with self._lock:
            now = time.monotonic()
            earned = (now - self._counted_at) / _ONE_MORE_EVERY_S
            self._budget, self._counted_at = min(self._budget + earned, _MOST_IN_VAIN), now
            if self._budget < count:
                return False
            self._budget -= count
            return True
