"""For each kind of call: what of it a second server may do better, and what to take from its answer."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from . import tenure_pb2 as pb

# REFUSED means "it never wins", which the second server cannot say of the first one's copy.
_TELLING = (pb.OUTCOME_DECIDED, pb.OUTCOME_UNDECIDED)
# These words are a part of the API: see RecoverResponse.detail.
_UNANSWERED = "no process that reaches its memories answered"
_LACKS_MEMORIES = "too few of its cell's memories"


class Hedge(NamedTuple):
    request: Any
    # Copies into the first answer what the second knows. Returns how many entries that is.
    merge: Callable[[Any], int]
    shards: Sequence[int] = ()
    entries: int = 1  # Of the first request.


def hedge_for(request: Any, first: Any) -> Hedge | None:
    """None if the first answer leaves nothing open."""
    if isinstance(first, pb.Answers):
        hedge = _for_answers(request, first)
    elif isinstance(first, pb.GetCandidatesResponse):
        hedge = _for_candidates(request, first)
    elif isinstance(first, pb.SetCandidatesResponse):
        if request.HasField("life"):
            return None  # No second server knows the run.
        hedge = _for_verdicts(request, first)
    elif isinstance(first, pb.RecoverResponse):
        return _for_recovery(request, first)
    else:
        return _for_whole(request, first) if _lacks(first) else None
    return hedge if hedge.shards else None


def _for_answers(request: pb.ProposeRequest | pb.ReadRequest, first: pb.Answers) -> Hedge:
    places = [i for i, each in enumerate(first.outcomes) if each == pb.OUTCOME_UNAVAILABLE]
    shards = [request.shards[i] for i in places]

    def merge(second: pb.Answers) -> int:
        entries = zip(places, second.outcomes, second.epochs, second.primaries, second.tags)
        telling = [entry for entry in entries if entry[1] in _TELLING]
        for i, *answer in telling:
            first.outcomes[i], first.epochs[i], first.primaries[i], first.tags[i] = answer
        return len(telling)

    part = type(request)(epoch=request.epoch, shards=shards)
    if isinstance(request, pb.ReadRequest):
        part.early = request.early
    else:
        part.primaries.extend(request.primaries[i] for i in places)
        part.tags.extend(request.tags[i] for i in places)
        part.lost_through.extend(request.lost_through[i] for i in places if request.lost_through)
        part.born.extend(request.born[i] for i in places if request.born)
        part.at_once = request.at_once
    return Hedge(part, merge, shards, len(first.outcomes))


def _for_candidates(request: pb.GetCandidatesRequest, first: pb.GetCandidatesResponse) -> Hedge:
    places = [i for i, each in enumerate(first.candidates) if each.unavailable]
    shards = [request.shards[i] for i in places]

    def merge(second: pb.GetCandidatesResponse) -> int:
        telling = [(i, each) for i, each in zip(places, second.candidates) if not each.unavailable]
        for i, each in telling:
            first.candidates[i].CopyFrom(each)
        return len(telling)

    part = pb.GetCandidatesRequest(shards=shards, partial=True)
    return Hedge(part, merge, shards, len(first.candidates))


def _for_verdicts(request: pb.SetCandidatesRequest, first: pb.SetCandidatesResponse) -> Hedge:
    places = [i for i, each in enumerate(first.verdicts) if each == first.UNAVAILABLE]
    entries = [request.entries[i] for i in places]

    def merge(second: pb.SetCandidatesResponse) -> int:
        # Each of the other verdicts allows for an earlier try.
        answers = zip(places, second.verdicts, second.versions)
        telling = [answer for answer in answers if answer[1] != first.UNAVAILABLE]
        for i, *answer in telling:
            first.verdicts[i], first.versions[i] = answer
        return len(telling)

    part = pb.SetCandidatesRequest(primary=request.primary, entries=entries, force=request.force)
    return Hedge(part, merge, [entry.shard for entry in entries], len(first.verdicts))


def _for_recovery(request: pb.RecoverRequest, first: pb.RecoverResponse) -> Hedge | None:
    """A refusal stands, or the caller could be given it while the second server carries the call out.

    But a server that is cut off refuses for want of memories, so a preview goes on.
    """

    def merge(second: pb.RecoverResponse) -> int:
        if not second.possible and not second.done:  # The first copy may yet be carried out.
            return 0
        first.CopyFrom(second)
        return 1

    is_open = first.detail.startswith(_UNANSWERED) or (
        not request.confirmed and first.detail.startswith(_LACKS_MEMORIES)
    )
    return Hedge(request, merge) if is_open else None


def _for_whole(request: Any, first: Any) -> Hedge:
    """An operator's call is repeated whole, and the answer that lacks less is taken."""

    def merge(second: Any) -> int:
        # The second server cannot refuse a change for the first, and may have been overtaken by it.
        if isinstance(second, pb.ChangeResponse) and second.verdict != second.DECIDED:
            return 0
        if _lacks(second) >= _lacks(first):
            return 0
        first.CopyFrom(second)
        return 1

    return Hedge(request, merge)


def _lacks(response: Any) -> int:
    if isinstance(response, pb.ChangeResponse):
        is_final = response.overtaken or response.mismatch
        return int(response.verdict == response.UNAVAILABLE and not is_final)
    if isinstance(response, pb.ShardResponse):
        return int(response.verdict == response.UNAVAILABLE)
    if isinstance(response, pb.ListShardsResponse):
        return len(response.unavailable_groups)
    if isinstance(response, (pb.VouchResponse, pb.RebalanceResponse)):
        return len(response.unheard_groups)
    return 0
