"""UNAVAILABLE may be the group's trouble, or only that of a server that is cut off from it."""

import random
import threading
import time
from typing import Any

import grpc

from .hedges import hedge_for
from .link import Link

_PATIENCE_S = 0.5
_MOST_IN_VAIN = 256
_ONE_MORE_EVERY_S = 0.1


class HedgedRequests:
    """Puts what is open to another server, for as long as that helps: an outage is not doubled."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._lock = threading.Lock()
        self._budget = float(_MOST_IN_VAIN)
        self._counted_at = time.monotonic()

    def improve(self, name: str, request: Any, first: Any, deadline: float) -> None:
        hedge = hedge_for(request, first)
        if hedge is None:
            return
        # At random, since some of the groups may be down for everyone.
        spare = self._link.spare(random.choice(hedge.shards) if hedge.shards else None)
        if spare is None or not self._spend(1):
            return
        address, stay = spare
        timeout = min(_PATIENCE_S * hedge.patiences, deadline - time.monotonic())
        try:
            with stay.call(name, hedge.request, type(first), timeout) as future:
                helped = hedge.merge(future.result())
        except (grpc.RpcError, ValueError):  # The latter if the client was closed meanwhile.
            return
        if helped > 0:
            self._spend(-2)
        if helped * 2 > hedge.entries:
            self._link.prefer(address)

    def _spend(self, count: int) -> bool:
        with self._lock:
            now = time.monotonic()
            earned = (now - self._counted_at) / _ONE_MORE_EVERY_S
            self._budget, self._counted_at = min(self._budget + earned, _MOST_IN_VAIN), now
            if self._budget < count:
                return False
            self._budget -= count
            return True
