"""Indexes of a record: who was told what, and when that was first known."""

from bisect import bisect_right
from collections import Counter, defaultdict
from math import inf

from record import DECIDED, Stream
from rules.peaks import Peaks
from rules.seals import Seals
from rules.shards import deletions_by_number, lives_by_number


class Evidence:
    """Indexes of a record. `checked` counts the cases that each rule has looked at."""

    def __init__(self, record):
        self.r, self.checked = record, Counter()
        self.value, self.told = {}, {}  # By (shard, epoch): what was said, and the earliest time.
        self.clashes, self.left_out = [], []
        self.failovers = defaultdict(dict)  # By shard and then epoch: when it was first told.
        self.proposals = defaultdict(list)  # By (shard, epoch, value): the calls.
        self.tries = defaultdict(list)  # By (shard, value): the calls.
        self.answered = [
            c for c in record.calls if c.rows is not None and c.method in ("Read", "Propose")
        ]
        for call in record.calls:
            for shard, value in zip(call.shards, call.asked) if call.method == "Propose" else ():
                self.proposals[shard, call.epoch, value].append(call)
                self.tries[shard, value].append(call)
        self.watchers = defaultdict(list)  # The streams of each, in order.
        for stream in record.streams:
            self.watchers[stream.watcher or id(stream)].append(stream)
        self.index_values()
        self.index_silence()
        # By (group, epoch): shards whose value is known to differ from the epoch before.
        self.changes = defaultdict(set)
        for (shard, epoch), value in self.value.items():
            if self.value.get((shard, epoch - 1), value) != value and not self.follows_a_loss(
                shard, epoch
            ):
                self.changes[shard % record.groups, epoch].add(shard)
        self.sets = [
            (c, shard, entry, row)
            for c in record.calls
            if c.method == "SetCandidates"
            for shard, entry, row in zip(
                c.shards, c.asked, c.rows or [(None, None)] * len(c.shards)
            )
        ]
        self.listings = [
            (c, shard, *row)
            for c in record.calls
            if c.method == "GetCandidates"
            for shard, row in zip(c.shards, c.rows or ())
            if row and shard not in record.unlisted
        ]
        self.lists = defaultdict(list)
        for listed in record.lists:
            self.lists[listed.shard].append(listed)
        self.lives = lives_by_number(record)
        self.deletions = deletions_by_number(record)
        self.harms = defaultdict(list)
        for harm in record.harms:
            for server in [None] if harm.how == "stall" else harm.servers:
                self.harms[server].append(harm)
        self.seals = Seals(self)

    def index_values(self):
        """`settled` and `early` have the newest epochs that were told in so many words."""
        self.reports, in_force = [], []  # (group or shard, time, epoch)
        for call, shard, outcome, epoch, value in self.entries():
            if outcome == DECIDED:
                self.note(shard, epoch, value, call.end, call)
                if not call.epoch and call.flag:
                    in_force.append((shard, call.end, epoch))
                elif not call.epoch:
                    self.reports.append((shard % self.r.groups, call.end, epoch))
        for stream in self.r.streams:
            for time, is_failover, group, epoch, values in stream.news:
                for shard, value in values.items():
                    self.note(shard, epoch, value, time, stream)
                    if is_failover:
                        told = self.failovers[shard]
                        told[epoch] = min(time, told.get(epoch, inf))
                        in_force.append((shard, time, epoch))
                if not is_failover:
                    self.reports.append((group, time, epoch))
        self.settled, self.early = Peaks(self.reports), Peaks(in_force)

    def index_silence(self):
        """A watch with no filter says of each shard that it leaves out that it is unchanged."""
        for streams in (legs for legs in self.watchers.values() if legs[0].primary is None):
            tables = defaultdict(dict)
            for stream, (time, is_failover, group, epoch, values) in news_of(streams):
                if is_failover:
                    continue
                tables[group].update(values)
                for shard, value in tables[group].items():
                    if self.value.setdefault(key := (shard, epoch), value) != value:
                        if shard not in values:
                            self.left_out.append((shard, epoch, stream))
                    elif time < self.told.get(key, inf):
                        self.told[key] = time

    def note(self, shard, epoch, value, time, source):
        self.checked["one_value"] += 1
        if self.value.setdefault((shard, epoch), value) != value:
            self.clashes.append(
                f"shard {shard} epoch {epoch} is {self.value[shard, epoch]}, but {value} in {self.name(source)}"
            )
        self.told[shard, epoch] = min(time, self.told.get((shard, epoch), inf))

    def follows_a_loss(self, shard, epoch):
        """The first epoch after a recovery goes on from no primary, and not from the one before it."""
        return next(
            (
                loss
                for loss in self.r.losses
                if (loss.group, loss.lost_through + 1) == (shard % self.r.groups, epoch)
            ),
            None,
        )

    def entries(self):
        return (
            (call, shard, outcome, call.epoch or epoch, value)
            for call in self.answered
            for shard, (outcome, epoch, value) in zip(call.shards, call.rows)
        )

    def each(self, name, cases):
        for case in cases:
            self.checked[name] += 1
            yield case

    def at(self, time):
        return f"{time - self.r.genesis:.3f} s"

    def name(self, x):
        where = "the library" if x.server is None else f"server {x.server}"
        what = (
            f"Watch(primary {x.primary}, life {x.life})"
            if isinstance(x, Stream)
            else f"{x.method}(epoch {x.epoch}{', early or at once' * x.flag}, {len(x.shards)} shards)"
        )
        return f"{what} at {where} from {self.at(x.start)} to {self.at(x.end)}"

    def primary(self, shard, epoch):
        return self.value.get((shard, epoch), (None,))[0]

    def first_told(self, shard, epoch):
        return min(
            self.told.get((shard, epoch), inf), self.settled.reached(shard % self.r.groups, epoch)
        )

    def in_force(self, shard, time):
        return max(self.early.before(shard, time), self.settled.before(shard % self.r.groups, time))

    def lists_between(self, shard, begin, end):
        """The operator's lists that may have been the shard's at some moment of this time."""
        lists = self.lists.get(shard, [])
        ends = [later.end for later in lists[1:]] + [inf]
        return [x.servers for x, until in zip(lists, ends) if x.begin <= end and begin <= until]

    def is_at_once(self, shard, epoch, before=inf):
        """Whether the instance's value was proposed at once before this time."""
        calls = self.proposals.get((shard, epoch, self.value.get((shard, epoch))), ())
        return any(call.flag and call.start < before for call in calls)

    def primaries(self, shard, first, last):
        """None stands for that of an instance which nobody was told of."""
        return {self.primary(shard, epoch) for epoch in range(first, last + 1)}

    def is_given_up_by(self, group, epoch, time=inf):
        """Whether a recovery that was done before this time had gone on beyond the epoch."""
        return any(
            loss.group == group
            and loss.end < time
            and loss.known_through < epoch <= loss.lost_through
            for loss in self.r.losses
        )

    def harmed(self, server, begin, end, test=lambda harm: True):
        """The faults of a server, and stalls of the machine, from which the pod had not recovered in this time."""
        return [
            h
            for h in self.harms[server] + self.harms[None]
            if h.begin <= end and begin <= h.over and test(h)
        ]

    def anywhere(self, how, begin, end):
        return [
            h for h in self.r.harms if h.how.startswith(how) and h.begin <= end and begin <= h.over
        ]

    def steady(self, begin, end):
        """The window that holds this time, if the machine did not stall in it."""
        index = bisect_right(self.r.steady, begin, key=lambda w: w.begin) - 1
        return (
            index >= 0
            and end <= self.r.steady[index].end
            and not self.harmed(None, begin - 1, end)
            and self.r.steady[index]
        )

    def failed_waits(self, name):
        return (
            f"in '{w.label}', from {self.at(w.begin)} to {self.at(w.end)}: {w.lack}"
            for w in self.each(name, (w for w in self.r.waits if w.rule == name))
            if w.lack
        )


def news_of(streams):
    return ((stream, news) for stream in streams for news in stream.news)


def newest_reads(ev):
    """(call, shard, epoch) for each answer to a read of epoch 0."""
    return (
        (call, shard, epoch)
        for call in ev.answered
        if not call.epoch
        for shard, (outcome, epoch, _) in zip(call.shards, call.rows)
        if outcome == DECIDED
    )


def total_shards(ev):
    return max([ev.r.shards] + [total for _, _, total in ev.r.added])


def costs_shards(harm):
    return harm.what != "memory" and harm.how not in ("skew", "cut messages", "cut memory")
