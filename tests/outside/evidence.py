"""Indexes over a record: who was told what, and when that was first known."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate, product
from typing import NamedTuple

from record import DECIDED, NO_PRIMARY, REFUSED, Call, Record, Value, Watch


MOST_HOPS = 2  # Failovers of one shard whose epochs have not settled.
HARM_LINGERS_S = 1
VERDICT_TRAVELS_S = 1  # A seal may not yet know of a verdict that is this old.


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


def failovers_of(watch: Watch) -> Iterator[Sighting]:
    for at, _, epoch, values in watch.failovers:
        for shard, value in values.items():
            yield Sighting(at, shard, epoch, value)


def sightings_of(watch: Watch) -> Iterator[Sighting]:
    """Without a filter, a shard that is left out is said to be unchanged."""
    yield from failovers_of(watch)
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

        # When a Failover first told of an instance, by shard and then by epoch.
        self.failovers: dict[int, dict[int, float]] = defaultdict(dict)
        for at, shard, epoch, _ in sorted(s for w in record.watches for s in failovers_of(w)):
            self.failovers[shard].setdefault(epoch, at)
        self._suspects = set(self._servers_in_trouble())
        self._overdue = set(self._overdue_epochs())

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

    def is_at_once(self, shard: int, epoch: int) -> bool:
        proposal = self.proposals.get((self.value(shard, epoch) or (0, 0))[1])
        return bool(proposal and proposal.call.at_once and proposal.call.epoch == epoch)

    def asked_for_at(self, shard: int, epoch: int, value: Value) -> float | None:
        """When this value was proposed for this very instance, or its failover announced."""
        proposal = self.proposals.get(value[1])
        if proposal and (proposal.shard, proposal.call.epoch) == (shard, epoch):
            return proposal.call.start
        if value[1] != 0:
            return None
        if epoch in self.failovers.get(shard, ()):
            return self.failovers[shard][epoch]
        # A group may fall when only filtered watchers have heard of a failover. It moved all the
        # shards of its victim, so one of the others in that group dates it.
        before = self.value(shard, epoch - 1)
        if before is None or before[0] == value[0]:
            return None
        times = [
            told[epoch]
            for other, told in self.failovers.items()
            if epoch in told
            and other % self.shape.groups == shard % self.shape.groups
            and (self.value(other, epoch - 1) or (None,))[0] == before[0]
        ]
        return min([*times, *self._verdicts_behind(shard, epoch)], default=None)

    def _verdicts_behind(self, shard: int, epoch: int) -> Iterator[float]:
        """A group may also fall before any watcher has heard. A verdict then dates the failover,
        if it is on the shard's primary, no older than the last seal, and this epoch was in reach.
        """
        group, primary = shard % self.shape.groups, self.first[shard, epoch - 1].value[0]
        for recovery in self._recoveries.get(group, ()):
            last = recovery.known_through
            hops = sum(not self.is_at_once(shard, e) for e in range(last + 1, epoch + 1))
            if 0 < hops <= MOST_HOPS:
                sealed = min(self.shape.tick(last), self.seals.get((group, last), float("inf")))
                for server, at in self.record.verdicts:
                    if server == primary and sealed - VERDICT_TRAVELS_S < at < recovery.at:
                        yield at

    def may_be_failover(self, shard: int, epoch: int) -> bool:
        """No watcher need have heard of one, so any sign that its last primary was dead will do."""
        if epoch in self.failovers.get(shard, ()) or shard in self.shape.narrowed:
            return True
        group = shard % self.shape.groups
        while True:
            epoch -= 1
            before = self.value(shard, epoch)
            primaries = [before[0]] if before else self.shape.candidates[shard]
            if any(p == NO_PRIMARY or (p, epoch + 1) in self._suspects for p in primaries):
                return True
            if any((p, group, epoch + 1) in self._overdue for p in primaries):
                return True
            if not self.is_at_once(shard, epoch):  # A failover may have passed over that.
                return False

    def given_up(self, group: int, epoch: int, before: float = float("inf")) -> bool:
        return any(
            r.at < before and r.known_through < epoch <= r.lost_through
            for r in self._recoveries.get(group, ())
        )

    def _servers_in_trouble(self) -> Iterator[tuple[int, int]]:
        """Each with an epoch that a failover from it could have taken."""
        last = max((epoch for _, epoch in self.first), default=0)
        for harm in self.record.harms:
            until = int((harm.end + HARM_LINGERS_S) / self.shape.epoch_s) if harm.end else last
            epochs = range(int(harm.start / self.shape.epoch_s), until + MOST_HOPS + 2)
            yield from product(harm.servers, epochs)
        # A busy machine makes needless failovers, which show by the other shards that they take.
        for _, shard, epoch, (primary, tag) in self.first.values():
            before = self.value(shard, epoch - 1)
            announced = epoch in self.failovers.get(shard, ())
            by_the_pod = tag == 0 and shard not in self.shape.narrowed
            if before and (announced or (by_the_pod and primary != before[0])):
                yield from product([before[0]], range(epoch - MOST_HOPS, epoch + MOST_HOPS + 1))

    def _overdue_epochs(self) -> Iterator[tuple[int, int, int]]:
        """A harmed server, a group that was behind, and each epoch that it had yet to settle."""
        reports = [(at, g, epoch) for w in self.record.watches for at, g, epoch, _ in w.settled]
        for harm in self.record.harms:
            newest: dict[int, int] = defaultdict(int)
            for at, group, epoch in reports:
                if at < harm.start:
                    newest[group] = max(newest[group], epoch)
            for group, epoch in newest.items():
                epochs = range(epoch + 1, int(harm.start / self.shape.epoch_s))
                yield from product(harm.servers, [group], epochs)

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
                if not self.may_be_failover(shard, epoch):
                    yield at, shard % self.shape.groups, epoch

    def _signs_of_seals(self) -> Iterator[tuple[float, int, int]]:
        groups = self.shape.groups
        for at, shard, epoch, (_, tag) in self.first.values():
            proposal = self.proposals.get(tag)
            if proposal and proposal.call.epoch == epoch:
                continue
            if tag != 0 or not self.may_be_failover(shard, epoch):
                yield at, shard % groups, epoch  # Only a seal decides any other value.
        for call in self.record.calls:
            # Winners and losers both hear after the seal, or after a failover.
            waits = call.values and not call.at_once
            for shard, answer in zip(call.shards, call.answers) if waits or call.epoch == 0 else ():
                says_settled = call.epoch == 0 and not call.early
                if answer.outcome == DECIDED:
                    # A leader that cannot wait for the tick still tells what was decided at once.
                    if waits and self.is_at_once(shard, answer.epoch):
                        continue
                    if says_settled or not self.may_be_failover(shard, answer.epoch):
                        yield call.end, shard % groups, answer.epoch
        for watch in self.record.watches:
            for at, group, epoch, _ in watch.settled:
                yield at, group, epoch
        for status in self.record.statuses:
            for group, state in enumerate(status.groups):
                yield status.at, group, state.settled_epoch
