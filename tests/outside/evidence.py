"""Indexes over a record: who was told what, and when that was first known."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple

from record import DECIDED, REFUSED, Call, Record, Value, Watch


class Sighting(NamedTuple):
    at: float
    shard: int
    epoch: int
    value: Value


class Proposal(NamedTuple):
    call: Call
    shard: int
    value: Value
    refused: bool


def sightings_of(watch: Watch) -> Iterator[Sighting]:
    """Without a filter, a shard that is left out is said to be unchanged."""
    tables: dict[int, dict[int, Value]] = defaultdict(dict)
    for at, group, epoch, values in watch.settled:
        tables[group].update(values)
        for shard, value in (tables[group] if watch.primary is None else values).items():
            yield Sighting(at, shard, epoch, value)


class Evidence:
    def __init__(self, record: Record):
        self.record = record
        self.shape = record.shape
        self.proposals = {p.value[1]: p for p in self._proposals()}  # By tag.
        self.first: dict[tuple[int, int], Sighting] = {}  # By shard and epoch.
        for seen in self.sightings():
            known = self.first.get((seen.shard, seen.epoch))
            if known is None or seen.at < known.at:
                self.first[seen.shard, seen.epoch] = seen

        # When a group's epoch was first seen to decide what must wait for its tick.
        self.seals: dict[tuple[int, int], float] = {}
        signs = sorted(self._signs_of_seals())
        for at, group, epoch in sorted([*signs, *self._wins_at_the_tick()]):
            self.seals.setdefault((group, epoch), at)
        by_group = defaultdict(list)
        for at, group, epoch in signs:
            by_group[group].append((at, epoch))
        self._times = {g: [at for at, _ in seals] for g, seals in by_group.items()}
        self._newest = {g: list(accumulate((e for _, e in s), max)) for g, s in by_group.items()}
        self._recoveries = defaultdict(list)
        for recovery in record.recoveries:
            self._recoveries[recovery.group].append(recovery)

    def sightings(self) -> Iterator[Sighting]:
        for call in self.record.calls:
            for shard, answer in zip(call.shards, call.answers):
                if answer.outcome == DECIDED:
                    yield Sighting(call.end, shard, answer.epoch, answer.value)
        for watch in self.record.watches:
            yield from sightings_of(watch)

    def value(self, shard: int, epoch: int) -> Value | None:
        seen = self.first.get((shard, epoch))
        return seen.value if seen else None

    def sealed_before(self, group: int, time: float) -> int:
        """The newest epoch of the group that any client knew to be settled by then."""
        count = bisect_left(self._times.get(group, []), time)
        return self._newest[group][count - 1] if count else 0

    def given_up(self, group: int, epoch: int, before: float = float("inf")) -> bool:
        return any(
            r.at < before and r.known_through < epoch <= r.lost_through
            for r in self._recoveries.get(group, ())
        )

    def _proposals(self) -> Iterator[Proposal]:
        for call in self.record.calls:
            refused = {i for i, answer in enumerate(call.answers) if answer.outcome == REFUSED}
            for i, (shard, value) in enumerate(zip(call.shards, call.values or ())):
                yield Proposal(call, shard, value, i in refused)

    def _wins_at_the_tick(self) -> Iterator[tuple[float, int, int]]:
        """A late leader decides these in a record before the seal, so they do not prove one."""
        for at, shard, epoch, (_, tag) in self.first.values():
            proposal = self.proposals.get(tag)
            if proposal and not proposal.call.at_once and proposal.call.epoch == epoch:
                yield at, shard % self.shape.groups, epoch

    def _signs_of_seals(self) -> Iterator[tuple[float, int, int]]:
        groups = self.shape.groups
        for at, shard, epoch, (_, tag) in self.first.values():
            proposal = self.proposals.get(tag)
            if not (proposal and proposal.call.epoch == epoch):
                yield at, shard % groups, epoch  # Only a seal decides any other value.
        for call in self.record.calls:
            if call.values and not call.at_once:  # Winners and losers both hear after the seal.
                for shard, answer in zip(call.shards, call.answers):
                    if answer.outcome == DECIDED:
                        yield call.end, shard % groups, call.epoch
            if call.epoch == 0:
                for shard, answer in zip(call.shards, call.answers):
                    if answer.outcome == DECIDED:
                        yield call.end, shard % groups, answer.epoch
        for watch in self.record.watches:
            for at, group, epoch, _ in watch.settled:
                yield at, group, epoch
        for status in self.record.statuses:
            for group, state in enumerate(status.groups):
                yield status.at, group, state.settled_epoch
