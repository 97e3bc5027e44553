"""What a record implies about seals and failovers that no client was told of in so many words."""

from itertools import chain, product
from math import inf

from record import AUDIT, DECIDED, NOBODY
from rules.peaks import Peaks

MOST_HOPS = 2  # Failovers of one shard whose epochs have not settled.
HARM_LINGERS_S = 1
TRUE_CLOCK_SLACK_S = 0.0002  # For reading the wall clock beside the monotonic one.
CLOCK_SLACK_S = 0.005  # How early a seal may seem once the soak has made a clock wrong.
WRONG_CLOCK_SLACK_S = 0.25  # A process follows its neighbours' clocks only to within a few beats.


class Seals:
    """When each epoch is known to have been sealed, also by answers that only imply it.

    `known` has the newest epoch of each group. `first` has, by (group, epoch), when it was first
    seen to decide what must wait for its tick.
    """

    def __init__(self, ev):
        self.ev, self.r = ev, ev.r
        self.skewed_at = min((h.begin for h in ev.r.harms if h.how == "skew"), default=inf)
        self.troubles = list(self.find_troubles())
        self.suspects, self.overdue = set(self.servers_in_trouble()), set(self.overdue_epochs())
        signs = [*ev.reports, *self.signs()]
        self.known, self.first = Peaks(signs), {}
        for group, time, epoch in chain(signs, self.wins_at_the_tick()):
            if time < self.first.get((group, epoch), inf):
                self.first[group, epoch] = time

    def skews_at(self, time):
        return [s for s in self.r.skews if s.begin < time < s.end + WRONG_CLOCK_SLACK_S]

    def slack_s(self, time):
        """How long before its tick an epoch may settle at that time."""
        if skews := self.skews_at(time):
            return max(skew.ahead_s for skew in skews) + WRONG_CLOCK_SLACK_S
        if self.ev.anywhere("ahead", time, time):
            return inf
        return CLOCK_SLACK_S if self.skewed_at <= time else TRUE_CLOCK_SLACK_S

    def earliest_failover(self, shard, epoch):
        """Before then it would have been a hop too many. It may pass over values decided at once."""
        ev = self.ev
        for _ in range(MOST_HOPS):
            epoch -= 1
            while epoch > 0 and (ev.is_at_once(shard, epoch) or (shard, epoch) not in ev.value):
                epoch -= 1
        return self.r.tick(epoch) - WRONG_CLOCK_SLACK_S

    def may_be_failover(self, shard, epoch):
        """No watcher need have heard of one, so any sign that its last primary was dead will do."""
        ev, r = self.ev, self.r
        if epoch in ev.failovers.get(shard, ()) or shard in r.narrowed or shard >= r.shards:
            return True
        while True:
            epoch -= 1
            before = ev.value.get((shard, epoch))
            for primary in [before[0]] if before else r.candidates.get(shard) or range(r.servers):
                if (
                    primary == NOBODY
                    or (primary, epoch + 1) in self.suspects
                    or (primary, shard % r.groups, epoch + 1) in self.overdue
                ):
                    return True
            if not ev.is_at_once(shard, epoch):  # A failover may have passed over that.
                return False

    def find_troubles(self):
        """(servers, begin, end) for each fault, and for each new run, which renews its tenures."""
        for harm in self.r.harms:
            is_of_all = harm.how in ("stall", "ahead")
            yield range(self.r.servers) if is_of_all else harm.servers, harm.begin, harm.over
        for stream in self.r.streams:
            if stream.life and not stream.resume_after:
                yield [stream.server], stream.start, stream.news[0][
                    0
                ] if stream.news else stream.end

    def servers_in_trouble(self):
        """Each with an epoch that a failover from it could have taken."""
        ev = self.ev
        last = max((epoch for _, epoch in ev.value), default=0)
        for servers, begin, end in self.troubles:
            until = self.r.ticked(end + HARM_LINGERS_S) if end < inf else last
            yield from product(servers, range(self.r.ticked(begin), until + MOST_HOPS + 2))
        # A busy machine makes needless failovers, which show by the other shards that they take.
        for (shard, epoch), (primary, tag) in ev.value.items():
            before = ev.value.get((shard, epoch - 1))
            by_the_pod = tag == 0 and shard not in self.r.narrowed
            if before and (
                epoch in ev.failovers.get(shard, ()) or by_the_pod and primary != before[0]
            ):
                yield from product([before[0]], range(epoch - MOST_HOPS, epoch + MOST_HOPS + 1))

    def overdue_epochs(self):
        """A harmed server, a group that was behind, and each epoch that it had yet to settle."""
        for (servers, begin, _), group in product(self.troubles, range(self.r.groups)):
            if newest := self.ev.settled.before(group, begin):
                yield from product(servers, [group], range(newest + 1, self.r.ticked(begin)))

    def wins_at_the_tick(self):
        """A late leader decides these in a record before the seal, so they do not prove one."""
        ev = self.ev
        for shard, epoch, value in ev.proposals:
            if ev.value.get((shard, epoch)) == value and not ev.is_at_once(shard, epoch):
                if not self.may_be_failover(shard, epoch):
                    yield shard % self.r.groups, ev.told[shard, epoch], epoch

    def signs(self):
        ev, groups = self.ev, self.r.groups
        for (shard, epoch), value in ev.value.items():
            if (shard, epoch, value) not in ev.proposals:
                # Only a seal carries a client's value on. In the soak a failover may too, since an
                # announced restart or a daemon on Serve renews a tenure and keeps its value.
                if value[1] and self.r.load == AUDIT or not self.may_be_failover(shard, epoch):
                    yield shard % groups, ev.told[shard, epoch], epoch
        for call in ev.answered:
            # Winners and losers both hear after the seal, or after a failover.
            waits = call.method == "Propose" and not call.flag
            is_early = call.method == "Read" and call.flag and not call.epoch
            for shard, (outcome, epoch, _) in (
                zip(call.shards, call.rows) if waits or is_early else ()
            ):
                # A leader that cannot wait for the tick still tells what was decided at once.
                if outcome == DECIDED and not (waits and ev.is_at_once(shard, epoch)):
                    if not self.may_be_failover(shard, epoch):
                        yield shard % groups, call.end, epoch
        for status in self.r.statuses:
            for group, state in enumerate(status.groups):
                yield group, status.time, state.settled_epoch
