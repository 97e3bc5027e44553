"""UNAVAILABLE may be the group's trouble, or only that of a server that is cut off from it."""

import threading
import time

import grpc

from . import tenure_pb2 as pb
from .link import Link

_Request = pb.ProposeRequest | pb.ReadRequest

_PATIENCE_S = 0.5
_MOST_IN_VAIN = 256
_ONE_MORE_EVERY_S = 0.1
# REFUSED means "it never wins", which the second server cannot say of the first one's copy.
_TELLING = (pb.OUTCOME_DECIDED, pb.OUTCOME_UNDECIDED)


class HedgedRequests:
    """Puts such entries to another server, for as long as that helps: an outage is not doubled."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._lock = threading.Lock()
        self._budget = float(_MOST_IN_VAIN)
        self._counted_at = time.monotonic()

    def improve(self, name: str, request: _Request, answers: pb.Answers, deadline: float) -> None:
        places = [i for i, each in enumerate(answers.outcomes) if each == pb.OUTCOME_UNAVAILABLE]
        spare = self._link.spare() if places else None
        if spare is None or not self._spend(1):
            return
        address, stay = spare
        timeout = min(_PATIENCE_S, deadline - time.monotonic())
        try:
            with stay.call(name, _narrow(request, places), pb.Answers, timeout) as future:
                helped = _merge(answers, future.result(), places)
        except (grpc.RpcError, ValueError):  # The latter if the client was closed meanwhile.
            return
        if helped > 0:
            self._spend(-2)
        if helped * 2 > len(answers.outcomes):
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


def _narrow(request: _Request, places: list[int]) -> _Request:
    shards = [request.shards[i] for i in places]
    if isinstance(request, pb.ReadRequest):
        return pb.ReadRequest(epoch=request.epoch, shards=shards, early=request.early)
    return pb.ProposeRequest(
        epoch=request.epoch,
        shards=shards,
        primaries=[request.primaries[i] for i in places],
        tags=[request.tags[i] for i in places],
        at_once=request.at_once,
    )


def _merge(first: pb.Answers, second: pb.Answers, places: list[int]) -> int:
    entries = zip(places, second.outcomes, second.epochs, second.primaries, second.tags)
    telling = [entry for entry in entries if entry[1] in _TELLING]
    for i, *answer in telling:
        first.outcomes[i], first.epochs[i], first.primaries[i], first.tags[i] = answer
    return len(telling)
