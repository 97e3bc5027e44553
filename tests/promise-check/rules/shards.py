"""Rules for shards that are created and deleted."""

from collections import defaultdict
from dataclasses import dataclass
from math import inf

from record import DECIDED, NOBODY, SHARD_DECIDED, SHARD_DELETED, SHARD_REFUSED, SHARD_UNAVAILABLE
from rules.registry import rule


@dataclass
class Life:
    """One request's shard. It may exist from `asked` until `gone`, and must from `told` until `doomed`."""

    born: int | None  # None: it was deleted before its creator heard of it.
    asked: float
    told: float
    doomed: float
    gone: float


def answered(calls):
    return [call for call in calls if call.verdict not in (None, SHARD_UNAVAILABLE)]


def creations(record):
    tries = defaultdict(list)
    for call in record.shard_calls:
        if call.method == "CreateShard":
            tries[call.request].append(call)
    return tries


def lives_by_number(record):
    deletions, lives = defaultdict(list), defaultdict(list)
    for call in record.shard_calls:
        if call.method == "DeleteShard":
            deletions[call.number, call.born].append(call)
    for tries in creations(record).values():
        if made := [call for call in tries if call.verdict in (SHARD_DECIDED, SHARD_DELETED)]:
            born = next((call.present for call in made if call.present), None)
            ends = deletions[made[0].shard, born]
            lives[made[0].shard].append(
                Life(
                    born,
                    min(call.start for call in tries),
                    min(call.end for call in made),
                    min((call.start for call in ends), default=inf if born else 0),
                    min((call.end for call in answered(ends)), default=inf),
                )
            )
    return lives


def may_be_vacant(lives, call):
    """Whether a number that requests have given out may have had no shard at some moment of the call."""
    return lives and not any(life.told < call.start and call.end < life.doomed for life in lives)


@rule("D133")
def one_shard_for_each_request(ev):
    for request, tries in ev.each("one_shard_for_each_request", creations(ev.r).items()):
        made = {c.shard for c in tries if c.verdict in (SHARD_DECIDED, SHARD_DELETED)}
        # Once a try may have been given its number, those that name another are rightly refused.
        taken = min((c.start for c in tries if c.number in made | {None}), default=inf)
        tries = [
            c
            for c in answered(tries)
            if c.verdict != SHARD_REFUSED or c.number in made | {None} or c.end < taken
        ]
        numbers = {c.shard if c.verdict in (SHARD_DECIDED, SHARD_DELETED) else None for c in tries}
        births = {call.present for call in tries if call.verdict == SHARD_DECIDED}
        if len(numbers) > 1 or len(births) > 1 or None in births:
            yield f"request {request} was given the numbers {numbers}, born in {births}"


@rule("D131")
def one_shard_for_each_number(ev):
    lives = lives_by_number(ev.r)
    for number, all_lives in lives.items():
        known = sorted((life for life in all_lives if life.born), key=lambda life: life.born)
        for old, new in zip(known, known[1:]):
            if old.born == new.born or new.told < old.doomed:
                yield f"number {number} was given in epoch {new.born}, while the shard of epoch {old.born} had it"
    for call in ev.each("one_shard_for_each_number", answered(ev.r.shard_calls)):
        for life in lives[call.shard] if call.verdict != SHARD_DELETED else ():
            if call.present is not None and call.present == life.born:
                is_wrong = life.gone < call.start or call.born == life.born
            else:
                is_wrong = life.told < call.start and call.end < life.doomed
            if is_wrong:
                yield f"{call.method} at {ev.at(call.start)} found birth {call.present} for number {call.shard}, against {life}"


@rule("D132")
def deleted_shards_are_gone(ev):
    lives = lives_by_number(ev.r)
    for call, shard, outcome, epoch, value in ev.entries():
        if shard not in lives or outcome != DECIDED:
            continue
        ev.checked["deleted_shards_are_gone"] += 1
        if call.method == "Read" and call.flag and not call.epoch and value[0] != NOBODY:
            if not any(life.asked < call.end and call.start < life.gone for life in lives[shard]):
                yield f"number {shard} has {value} in {ev.name(call)}, and no shard"
    for (shard, epoch, value), calls in ev.proposals.items():
        if shard in lives and ev.value.get((shard, epoch)) == value:
            known = [life for life in lives[shard] if life.born]
            for old in (life for life in known if life.told < calls[0].start < life.doomed):
                if any(old.born < new.born <= epoch for new in known):
                    yield f"shard {shard} has {value} in epoch {epoch}, which was proposed for the one of epoch {old.born}"


def deletions_by_number(record):
    """For each try: the birth that it names, the next that the number is known to have had, and when it began."""
    births, deletions = defaultdict(set), defaultdict(list)
    for call in answered(record.shard_calls):
        births[call.shard].add(call.present or 0)
    for call in record.shard_calls:
        if call.method == "DeleteShard":
            heir = min((born for born in births[call.number] if born > call.born), default=inf)
            deletions[call.number].append((call.born, heir, call.start))
    return deletions
