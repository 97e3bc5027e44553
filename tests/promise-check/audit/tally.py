"""What kinds of answers a record has."""

from collections import Counter

from record import DECIDED, REFUSED, SET_DECIDED, UNAVAILABLE, UNDECIDED, Record

NAMES = {DECIDED: "decided", UNDECIDED: "undecided", UNAVAILABLE: "unavailable", REFUSED: "refused"}


def tally(record: Record) -> Counter:
    """How often each kind of thing was seen. A run that lacks one has not tested its rule."""
    seen = Counter(
        dict.fromkeys([*NAMES.values(), "won at the tick", "won at once", "lost", "watched"], 0)
    )
    for call in record.calls:
        if call.method == "SetCandidates":
            seen.update("lists set" for verdict, _ in call.answers if verdict == SET_DECIDED)
        elif call.method != "GetCandidates":
            seen.update(NAMES.get(answer.outcome, "other") for answer in call.answers)
            won = "won at once" if call.flag else "won at the tick"
            seen.update(
                won if answer.value == value else "lost"
                for value, answer in zip(call.asked, call.answers)
                if answer.outcome == DECIDED
            )
            if call.error == "RESOURCE_EXHAUSTED":
                seen["pushed back"] += 1
    for stream in record.streams:
        for _, is_failover, _, _, values in stream.news:
            seen.update(["failed over early"] * len(values) if is_failover else ["watched"])
    seen.update("held" for call in record.held for a in call.answers if a.outcome == DECIDED)
    seen.update("restored" for r in record.restores for call in r.calls for _ in call.answers)
    return seen
