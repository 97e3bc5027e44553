"""The rules. Each reads only the record, and yields a line for each breach. The numbers are those of promises.md.

A breach that a listed limit explains is still a breach."""
import re
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate
from math import inf
import serve_rules
import shard_rules
from record import (
    DECIDED,
    HOT,
    NARROWED,
    NOBODY,
    REFUSED,
    SET_DECIDED,
    SET_DEPOSED,
    SET_UNAVAILABLE,
    TAGGED,
    UNAVAILABLE,
    UNDECIDED,
    UNTOUCHED,
    Call,
    Stream,
    Window,
)

CLOCK_SLACK_S = 0.005  # How early a seal may seem.
CALL_BOUND_S = (
    10  # How long a call with no deadline may stay open once it is due, while nothing excuses it.
)
TABLE_LAG_S = 2 + 1  # `stale_after`, and a second for the library's idea of the time.
RULES = {}
# These rules assume that programs get their turn on a processor. All others hold on any machine.
TIMED = set(
    """deadline_brings_answers answered calls_return has_its_turn progress heals changes_finish failover_reaches watch_keeps_up
    names_the_living healthy_keep_shards home_by_64ths library_is_served bad_disks_hide_nothing backups_succeed
    daemons_hold_tenures named_after_a_loss drained_can_stop clones_are_dismissed good_paths_pass hand_overs_ask_first
    late_releases_move_nothing releases_end_the_wait later_requests_count daemons_hear_of_lists""".split()
)


def rule(promises):
    return lambda function: RULES.setdefault(function.__name__, (function, promises.split()))[0]


class Peaks:
    """By key, the highest number that anyone had been told before a given time."""

    def __init__(self, reports):
        by_key = defaultdict(list)
        for key, time, number in reports:
            by_key[key].append((time, number))
        self.times, self.peaks = defaultdict(list), defaultdict(lambda: [0])
        for key, pairs in by_key.items():
            pairs.sort()
            self.times[key], self.peaks[key] = [t for t, _ in pairs], list(
                accumulate((n for _, n in pairs), max, initial=0)
            )

    def before(self, key, time):
        return self.peaks[key][bisect_left(self.times[key], time)]

    def reached(self, key, number):
        index = bisect_left(self.peaks[key], number) - 1
        return self.times[key][index] if 0 <= index < len(self.times[key]) else inf


class Evidence:
    """Indexes of a record. `checked` counts the cases that each rule has looked at."""

    def __init__(self, record):
        self.r, self.checked = record, Counter()
        self.value, self.told, self.clashes = (
            {},
            {},
            [],
        )  # By (shard, epoch): what was said first, and the earliest time.
        self.failovers, self.proposals = defaultdict(dict), defaultdict(
            list
        )  # [shard][epoch]: when. [shard, epoch, value]: calls.
        self.answered = [
            c for c in record.calls if c.rows is not None and c.method in ("Read", "Propose")
        ]
        seals, in_force = [], []
        for call in record.calls:
            for shard, value in zip(call.shards, call.asked) if call.method == "Propose" else ():
                self.proposals[shard, call.epoch, value].append(call)
        for call, shard, outcome, epoch, value in self.entries():
            if outcome == DECIDED:
                self.note(shard, epoch, value, call.end, call)
                if not call.epoch:
                    in_force.append((shard, call.end, epoch)) if call.flag else seals.append(
                        (shard % record.groups, call.end, epoch)
                    )
        for stream in record.streams:
            for time, is_failover, group, epoch, values in stream.news:
                for shard, value in values.items():
                    self.note(shard, epoch, value, time, stream)
                    if is_failover:
                        self.failovers[shard][epoch] = min(
                            time, self.failovers[shard].get(epoch, inf)
                        )
                        in_force.append((shard, time, epoch))
                if not is_failover:
                    seals.append((group, time, epoch))
        self.seals, self.settled, self.early = seals, Peaks(seals), Peaks(in_force)
        self.changes = defaultdict(
            set
        )  # By (group, epoch): shards whose value is known to differ from the epoch before.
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
        self.lives = shard_rules.lives_by_number(record)
        self.deletions = shard_rules.deletions_by_number(record)
        self.last_read = max((call.epoch for call in record.calls), default=0)
        self.harms = defaultdict(list)
        for harm in record.harms:
            for server in [None] if harm.how == "stall" else harm.servers:
                self.harms[server].append(harm)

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

    def is_at_once(self, shard, epoch, before):
        """Whether the instance's value was proposed at once before this time."""
        calls = self.proposals.get((shard, epoch, self.value[shard, epoch]), ())
        return any(call.flag and call.start < before for call in calls)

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


def total_shards(ev):
    return max([ev.r.shards] + [total for _, _, total in ev.r.added])


def costs_shards(harm):
    return harm.what != "memory" and harm.how not in ("skew", "cut messages", "cut memory")


# Values.


@rule("B1 B5 B8 B13 B14 D5 D12 D35 D59 D65 D80")
def one_value(ev):
    return ev.clashes


@rule("B2 D11")
def proposed(ev):
    for (shard, epoch), value in ev.each("proposed", ev.value.items()):
        before, allowed = ev.value.get((shard, epoch - 1)), ev.r.candidates.get(shard)
        if ev.follows_a_loss(shard, epoch):
            before = (NOBODY, 0)
        if value == before:
            continue
        if allowed and ev.r.kind(shard) != NARROWED and value[0] not in allowed | {NOBODY}:
            yield f"shard {shard} epoch {epoch} is {value}, which is none of its candidates {sorted(allowed)}"
        elif (
            value[1]
            and (before or epoch == 1)
            and not any(
                c.start < ev.told[shard, epoch] for c in ev.proposals.get((shard, epoch, value), ())
            )
        ):
            yield f"shard {shard} epoch {epoch} is {value}, which nobody had proposed for it"


@rule("B4 B5 B8 B14 D14 D58 D60 D65 D66 D67 D69 D77 D100 D119")
def kept(ev):
    """In the end, new processes read all that was ever told. (`one_value` compares it.)"""
    yield from ev.failed_waits("kept")
    if back := ev.r.read_back:
        read = {
            (shard, epoch)
            for call, shard, outcome, epoch, _ in ev.entries()
            if call.start >= back.begin and outcome == DECIDED
        }
        owed = {
            key for key, time in ev.told.items() if time < back.begin and key[1] <= ev.last_read
        }
        owed.update(
            (s, e)
            for s in range(ev.r.shards)
            for e in range(1, min(ev.last_read, ev.settled.before(s % ev.r.groups, back.begin)) + 1)
        )
        yield from (
            f"shard {s} epoch {e} could not be read back"
            for s, e in ev.each("kept", owed)
            if (s, e) not in read and not ev.r.is_given_up(s, e)
        )


@rule("B5 B13 D2 D35")
def never_undecided(ev):
    for call, shard, outcome, epoch, _ in ev.entries():
        if outcome == UNDECIDED:
            ev.checked["never_undecided"] += 1
            if (told := ev.first_told(shard, max(1, call.epoch))) < call.start:
                yield f"shard {shard} is UNDECIDED in {ev.name(call)}, though it was told at {ev.at(told)}"


@rule("D3 D80")
def newest_is_fresh(ev):
    for call, shard, outcome, epoch, _ in ev.each(
        "newest_is_fresh", (e for e in ev.entries() if not e[0].epoch and e[2] == DECIDED)
    ):
        if epoch < (floor := ev.settled.before(shard % ev.r.groups, call.start)):
            yield f"shard {shard} is at epoch {epoch} in {ev.name(call)}, after {floor} had settled"


@rule("D4")
def early_is_fresh(ev):
    for call, shard, outcome, epoch, _ in ev.each(
        "early_is_fresh",
        (e for e in ev.entries() if not e[0].epoch and e[0].flag and e[2] == DECIDED),
    ):
        if epoch < (floor := ev.early.before(shard, call.start)):
            yield f"shard {shard} is at epoch {epoch} in {ev.name(call)}, after {floor} was told to be in force"


@rule("B3 B7 D59 D117 D118")
def no_guess(ev):
    """Without a majority nothing can be decided, nor confirmed to be the newest or undecided."""
    for window in ev.r.starved:
        for call in (
            call for call in ev.answered if window.begin < call.start and call.end < window.end
        ):
            for shard, asked, (outcome, epoch, value) in zip(
                call.shards, call.asked or [None] * len(call.shards), call.rows
            ):
                if shard % ev.r.groups in window.groups:
                    ev.checked["no_guess"] += 1
                    is_new = (
                        outcome == DECIDED
                        and value == asked
                        and min(c.start for c in ev.proposals[shard, call.epoch, value])
                        > window.begin
                    )
                    if is_new or outcome == UNDECIDED or outcome == DECIDED and not call.epoch:
                        yield f"shard {shard} has outcome {outcome} in {ev.name(call)}, with no majority in '{window.label}'"
        for group, time, epoch in ev.seals:
            if (
                group in window.groups
                and time < window.end
                and ev.r.tick(epoch) > window.begin + CLOCK_SLACK_S
            ):
                yield f"group {group} settled epoch {epoch} by {ev.at(time)}, with no majority in '{window.label}'"


@rule("D12 D13 D74")
def not_before_the_tick(ev):
    for group, time, epoch in ev.each("not_before_the_tick", ev.seals):
        if time < ev.r.tick(epoch) - CLOCK_SLACK_S and not ev.anywhere("ahead", time, time):
            yield f"group {group} had settled epoch {epoch} at {ev.at(time)}, {ev.r.tick(epoch) - time:.3f} s before its tick"


# Calls.


@rule("D15 D32")
def well_formed(ev):
    for call in ev.each("well_formed", ev.answered):
        allowed = DECIDED, UNAVAILABLE, UNDECIDED if call.method == "Read" else REFUSED
        if len(call.rows) != len(call.shards) or any(
            outcome not in allowed or outcome == DECIDED and not 0 < epoch == (call.epoch or epoch)
            for outcome, epoch, _ in call.rows
        ):
            yield f"wrong entries, outcomes or epochs in {ev.name(call)}"
    for stream in ev.r.streams:
        for time, is_failover, group, epoch, values in stream.news:
            if (
                is_failover
                and not (stream.early and ev.r.early_failover)
                or group not in stream.groups
                or any(shard % ev.r.groups != group for shard in values)
            ):
                yield f"news of group {group} epoch {epoch} that was not asked for, in {ev.name(stream)}"


@rule("D1 D15 D21 D80")
def good_requests_are_taken(ev):
    """These clients send nothing malformed. They name a server or a shard only once the command that adds it has returned."""
    for x in ev.each("good_requests_are_taken", ev.r.calls + ev.r.streams):
        if (
            x.error == "INVALID_ARGUMENT"
            if isinstance(x, Call)
            else x.ending == "INVALID_ARGUMENT" and not x.life
        ):
            yield f"{ev.name(x)} was called malformed"


@rule("D16")
def deadline_brings_answers(ev):
    for call in (
        call
        for call in ev.r.calls
        if call.server is not None and (call.deadline or 0) >= 0.5 and call.end < inf
    ):
        if (
            (window := ev.steady(call.start, call.end))
            and call.server in window.servers
            and not ev.harmed(
                call.server, call.start, call.end, lambda h: costs_shards(h) and h.how != "silent"
            )
        ):
            ev.checked["deadline_brings_answers"] += 1
            if call.error == "DEADLINE_EXCEEDED":
                lags = [b - a for a, b in ev.r.lags if a < call.end and call.start < b]
                yield f"{ev.name(call)} ran out of time with no answers, in '{window.label}'; the recorder lagged by {max(lags, default=0):.3f} s"


@rule("D5 D6")
def refused_never_wins(ev):
    """A try that the client begins later than the refused one is a new proposal, unless its win was told before the refusal was."""
    for call in (call for call in ev.answered if call.method == "Propose"):
        for shard, value, row in zip(call.shards, call.asked, call.rows):
            if row[0] == REFUSED:
                ev.checked["refused_never_wins"] += 1
                tries = ev.proposals[shard, call.epoch, value]
                if ev.value.get((shard, call.epoch)) == value and all(
                    other.start < call.end for other in tries
                ):
                    told = ev.told[shard, call.epoch]
                    if (
                        len(tries) == 1
                        or told < call.end
                        or all(other.start <= call.start for other in tries)
                    ):
                        yield f"shard {shard} epoch {call.epoch} is {value}, which was REFUSED in {ev.name(call)}"


@rule("D7")
def refusal_has_cause(ev):
    versions, asked = Peaks(
        (shard, c.end, version) for c, shard, version, _ in decided_sets(ev)
    ), defaultdict(list)
    for call, shard, (_, _, version, servers), _ in ev.sets:
        asked[shard].append((version + 1, call.start, servers))
    # No list is among these: one that was replaced long ago excuses no refusal.
    evictions = *asked_by_replace_of_lists(ev), *asked_by_replace(ev)
    for shard, *change in *evictions, *serve_rules.asked_by_out_of_sync(ev.r):
        asked[shard].append(change)
    for call in (call for call in ev.answered if call.method == "Propose"):
        for shard, (server, tag), row in zip(call.shards, call.asked, call.rows):
            if row[0] == REFUSED:
                ev.checked["refusal_has_cause"] += 1
                if shard_rules.may_be_vacant(ev.lives.get(shard), call):
                    continue
                first = versions.before(shard, call.start)
                lists = [ev.r.candidates.get(shard)] * (not first) + [
                    servers for v, t, servers in asked[shard] if v >= first and t < call.end
                ]
                lists += ev.lists_between(shard, call.start, call.end)
                # A log may be ahead of time, and its newest epoch may be told a moment later.
                settled = ev.settled.before(shard % ev.r.groups, call.end + 1)
                is_far = call.epoch > max(ev.r.epoch_at(call.end), settled) + 65
                if (is_far and not ev.anywhere("skew", call.start, call.end)) or not (
                    any(one and server not in one for one in lists)
                    or ev.harmed(
                        server,
                        call.start,
                        call.end,
                        lambda harm: harm.how in ("drain", "add", "remove"),
                    )
                ):
                    yield f"shard {shard} for server {server} was REFUSED in {ev.name(call)}, {call.epoch - ev.r.epoch_at(call.start)} ticks ahead"


@rule("B5 D1 D8 D75 D77")
def answered(ev):
    """A live server that is given time does not call a group UNAVAILABLE in a steady time, nor while every memory and link is well."""
    troubles = [
        h
        for h in ev.r.harms
        if h.what != "daemon"
        and h.how not in ("skew", "add", "remove", "drain", "kill", "pause")
        or h.what == "memory"
    ]
    for call in ev.r.calls:
        if (
            call.server is not None
            and (call.deadline or inf) >= 10
            and not call.pushback
            and call.end < inf
        ):
            if not ((window := ev.steady(call.start, call.end)) and call.server in window.servers):
                stopped = any(
                    h.how == "pause" and h.begin < call.end and call.start < h.undone
                    for h in ev.harms[call.server]
                )
                is_well = not stopped and not any(
                    h.begin < call.end and call.start < h.over for h in troubles
                )
                window = is_well and Window(
                    "a time with no fault but of other processes", 0, range(ev.r.groups)
                )
            if window and call.error != "CANCELLED":
                is_far = call.epoch - ev.r.epoch_at(call.start - CLOCK_SLACK_S) > 64
                wrongly_unavailable = ("Read",) if is_far else ("Read", "Propose")
                ev.checked["answered"] += 1
                lacking = [
                    s
                    for s, row in zip(call.shards, call.rows or ())
                    if s % ev.r.groups in window.groups
                    and (not row or call.method in wrongly_unavailable and row[0] == UNAVAILABLE)
                    and not ev.r.is_given_up(s, call.epoch, call.end)
                ]
                if lacking or call.error not in (
                    None,
                    "UNAVAILABLE",
                    "RESOURCE_EXHAUSTED",
                ):  # A connection may be down.
                    groups = sorted({shard % ev.r.groups for shard in lacking})
                    at_once = call.method == "Propose" and call.flag
                    yield f"{'at once: ' * at_once}{call.error or f'groups {groups[:8]} are UNAVAILABLE'} in {ev.name(call)}, in '{window.label}'"


@rule("D9 D62")
def calls_return(ev):
    for call in ev.each("calls_return", (call for call in ev.r.calls if call.deadline is None)):
        due, end = max(call.start, ev.r.tick(call.epoch) if call.method == "Propose" else 0), min(
            call.end, ev.r.end
        )
        if end - due > CALL_BOUND_S:
            excuses = [
                h
                for h in ev.r.harms
                if h.how in ("slow-disk", "stall")
                or call.server in h.servers
                and h.what != "memory"
                and h.how in ("kill", "pause", "hold", "power", "slow", "remove")
            ]
            for harm in sorted(excuses, key=lambda harm: harm.begin):
                if harm.begin - due <= CALL_BOUND_S:
                    due = max(due, harm.undone)
            if end - due > CALL_BOUND_S:
                yield f"{ev.name(call)} stayed open for {end - due:.1f} s with no excuse"


@rule("D10")
def has_its_turn(ev):
    """A proposal for a live candidate that is sent half a second before the tick, in a steady time, is not passed over for the old value."""
    narrowed = defaultdict(list)
    heard = {(s.shard, s.version, s.servers) for run in ev.r.served for s in run.talk}
    for shard, version, time, servers in serve_rules.asked_by_out_of_sync(ev.r):
        if (shard, version, servers) in heard:
            narrowed[shard].append((time, servers))
    for call in ev.answered:
        if (
            call.method == "Propose"
            and call.deadline is None
            and 0.5 < ev.r.tick(call.epoch) - call.start < 60 * ev.r.epoch_s
        ):
            if (
                window := ev.steady(call.start, max(call.end, ev.r.tick(call.epoch)))
            ) and call.server in window.servers:
                for shard, (server, _), (outcome, _, value) in zip(
                    call.shards, call.asked, call.rows
                ):
                    if (
                        outcome == DECIDED
                        and ev.r.kind(shard) == HOT
                        and not ev.harmed(server, call.start, call.end, costs_shards)
                    ):
                        ev.checked["has_its_turn"] += 1
                        if (
                            value == ev.value.get((shard, call.epoch - 1))
                            and (shard, call.epoch, value) not in ev.proposals
                            and server in (ev.r.candidates.get(shard) or {server})
                            and all(server in one for t, one in narrowed[shard] if t < call.end)
                            and call.epoch not in ev.failovers[shard]
                        ):
                            fell = any(
                                h.what == "process" and call.start < h.over and h.begin < call.end
                                for h in ev.r.harms
                            )
                            yield f"{'fell: ' * fell}shard {shard} kept {value} though {ev.name(call)} named server {server}, in '{window.label}'"


# Progress.


@rule("B6 B10 D10 D25 D26 D31 D36 D62 D63 D66 D67 D69 D74 D75 D76 D79 D81")
def progress(ev):
    yield from ev.failed_waits("progress")
    for demand in ev.each("progress", (demand for demand in ev.r.demands if demand.end < inf)):
        if unmet := [shard for shard in demand.seen if not demand.is_met(shard, ev.r.groups)]:
            yield (
                f"in '{demand.label}', from {ev.at(demand.begin)} to {ev.at(demand.end)}, {len(unmet)} shards of groups "
                f"{sorted({s % ev.r.groups for s in unmet})[:12]} were not served: shard {unmet[0]} had (epoch, primary, candidates) "
                f"{demand.seen[unmet[0]]}, needed an epoch above {demand.floor[unmet[0] % ev.r.groups]}; alive {sorted(demand.alive)}"
            )


@rule("D60 D61 D101")
def heals(ev):
    return ev.failed_waits("heals")


@rule("D116")
def clones_are_dismissed(ev):
    return ev.failed_waits("clones_are_dismissed")


@rule("D78 D84")
def changes_finish(ev):
    return ev.failed_waits("changes_finish")


@rule("D130")
def no_zone_has_a_majority(ev):
    return ev.failed_waits("no_zone_has_a_majority")


@rule("B8 D71 D99")
def no_crash(ev):
    return ev.failed_waits("no_crash")


@rule("B11 D70")
def few_accessors(ev):
    return (
        f"a memory had {count} remote accessors"
        for count in ev.each("few_accessors", ev.r.accessors)
        if count > 8
    )


# Watches.


def settleds(stream):
    """Each Settled, with the epoch of its group that the watcher had before it, or 0."""
    last = dict(stream.resume_after)
    for _, is_failover, group, epoch, values in stream.news:
        if not is_failover:
            yield group, epoch, values, last.get(group, 0)
            last[group] = epoch


@rule("D14 D17 D48")
def watch_order(ev):
    for stream in ev.r.streams:
        for group, epoch, _, last in ev.each("watch_order", settleds(stream)):
            if epoch != (due := last + 1 if last else stream.from_epoch or epoch):
                yield f"group {group} has epoch {epoch} in place of {due} in {ev.name(stream)}"
            elif (
                not last
                and not stream.from_epoch
                and epoch < (floor := ev.settled.before(group, stream.start))
            ):
                yield f"group {group} begins at epoch {epoch}, not the newest, {floor}, in {ev.name(stream)}"


@rule("D18 D19")
def watch_complete(ev):
    total = total_shards(ev)
    for stream in ev.r.streams:
        for group, epoch, values, last in ev.each("watch_complete", settleds(stream)):
            for shard in ev.changes[group, epoch] if last else range(group, total, ev.r.groups):
                named = ev.primary(shard, epoch), ev.primary(shard, epoch - 1) if last else None
                is_new = shard >= ev.r.shards and NOBODY in (
                    stream.primary,
                    None if last else named[0],
                )  # It may not have existed.
                if (
                    shard not in values
                    and named[0] is not None
                    and not is_new
                    and (stream.primary is None or stream.primary in named)
                ):
                    yield f"shard {shard}, {ev.value[shard, epoch]}, is left out of epoch {epoch} in {ev.name(stream)}"


def ended_by_failover(ev, shard, epoch):
    """Earlier epochs whose primary it may have replaced. From one that has failed it passes over values that were decided at once, and a watch
    may hear of it after their Settleds."""
    lost, told = epoch - 1, ev.failovers[shard][epoch]
    while (shard, lost) in ev.value and ev.is_at_once(shard, lost, told):
        lost -= 1
        primary, since = ev.primary(shard, lost), min(told, ev.r.tick(lost)) - 2
        if ev.harmed(primary, since, told, costs_shards):
            yield lost


@rule("D19 D20")
def filter_adds_nothing(ev):
    for stream in (stream for stream in ev.r.streams if stream.primary is not None):
        last = dict(stream.resume_after)
        for _, is_failover, group, epoch, values in ev.each("filter_adds_nothing", stream.news):
            first = min(epoch - 1, last.get(group) or epoch - 70) if is_failover else epoch - 1
            for shard in values:
                lost = ended_by_failover(ev, shard, epoch) if is_failover else ()
                if not {stream.primary, None} & {
                    ev.primary(shard, e) for e in (*lost, *range(max(1, first), epoch + 1))
                }:
                    yield f"shard {shard} of epoch {epoch} is no business of {ev.name(stream)}"
            last[group] = last.get(group) if is_failover else epoch


@rule("D20")
def failover_reaches(ev):
    """A Failover is owed to a watch that is up to date if it came a second before its tick. So this needs long epochs."""
    for stream in (
        stream
        for stream in ev.r.streams
        if stream.early and stream.server is not None and stream.life is None
    ):
        heard = {
            (shard, epoch)
            for _, is_failover, _, epoch, values in stream.news
            if is_failover
            for shard in values
        }
        for group, epoch, _, last in settleds(stream):
            for shard in ev.changes[group, epoch] if last else ():
                since, tick = max(stream.start, ev.failovers[shard].get(epoch, inf)), ev.r.tick(
                    epoch
                )
                if (
                    tick - since > 1
                    and stream.primary
                    in (None, ev.primary(shard, epoch), ev.primary(shard, epoch - 1))
                    and not ev.harmed(
                        stream.server, since, tick, lambda h: h.how not in ("skew", "silent")
                    )
                    and not ev.anywhere("ahead", since, tick)
                ):
                    ev.checked["failover_reaches"] += 1
                    if (shard, epoch) not in heard:
                        yield f"the Failover of shard {shard} for epoch {epoch}, known at {ev.at(since)}, never came in {ev.name(stream)}"


def reaches_a_loss(ev, stream):
    """Whether a group that it follows had yet to pass epochs that were given up."""
    for loss in (
        loss for loss in ev.r.losses if loss.group in stream.groups and loss.begin < stream.end
    ):
        last = stream.last.get(loss.group) or stream.resume_after.get(loss.group)
        if (
            last <= loss.lost_through
            if last
            else stream.from_epoch <= loss.lost_through
            if stream.from_epoch
            else stream.start < loss.end
        ):
            return True
    return False


@rule("D21")
def watch_keeps_up(ev):
    yield from ev.failed_waits("watch_keeps_up")
    for stream in ev.r.streams:
        if stream.ending not in (
            None,
            "CANCELLED",
            "UNAVAILABLE",
            "RESOURCE_EXHAUSTED",
            "INVALID_ARGUMENT",
            stream.life and "DATA_LOSS",
        ):
            if not (re.search("DATA_LOSS|lost", stream.ending) and reaches_a_loss(ev, stream)):
                yield f"{ev.name(stream)} ended with {stream.ending}"


@rule("D23")
def runs_share_nothing(ev):
    first = {}
    for stream in (stream for stream in ev.r.streams if stream.life):
        for _, _, group, epoch, _ in ev.each("runs_share_nothing", stream.news):
            if (
                other := first.setdefault((stream.server, group, epoch), stream)
            ).life != stream.life:
                yield f"group {group} epoch {epoch} is in {ev.name(other)} and in {ev.name(stream)}"


@rule("D23")
def tables_share_no_token(ev):
    """Each run's tokens for a shard are above those of every run before it."""
    highest = {}
    for run, tokens in enumerate(ev.r.tokens):
        for shard, token in ev.each("tables_share_no_token", tokens):
            if token <= highest.get(shard, 0):
                yield f"run {run} has token {token} for shard {shard}, and an earlier one had {highest[shard]}"
        for shard, token in tokens:
            highest[shard] = max(token, highest.get(shard, 0))


@rule("D23")
def served_tokens(ev):
    """Serve gives each token once, to one run, and only to the server that the instance names."""
    first = {}
    for number, run in enumerate(ev.r.served):
        for shard, token in ev.each("served_tokens", run.tokens):
            gain = f"run {number} ({run.language}) of server {run.server} gained token {token} of shard {shard}"
            if (shard, token) in first:
                yield f"{gain}, as run {first[shard, token]} had"
            if ev.value.get((shard, token), (run.server,))[0] != run.server:
                yield f"{gain}, whose value is {ev.value[shard, token]}"
            first[shard, token] = number


rule("D170")(serve_rules.events_in_order)
rule("D171")(serve_rules.served_sets_are_true)
rule("D172")(serve_rules.copies_that_rejoined_stay)
rule("D175")(serve_rules.drops_need_a_takeover)
rule("D173")(serve_rules.hand_overs_ask_first)
rule("D173")(serve_rules.late_releases_move_nothing)
rule("D173")(serve_rules.releases_end_the_wait)
rule("D174")(serve_rules.later_requests_count)


@rule("D174")
def daemons_hear_of_lists(ev):
    return ev.failed_waits("daemons_hear_of_lists")


@rule("D37")
def daemons_hold_tenures(ev):
    return ev.failed_waits("daemons_hold_tenures")


@rule("D42")
def only_runs_set(ev):
    return ev.failed_waits("only_runs_set")


def ends_process(harm):
    return harm.how in ("kill", "power") and harm.what != "memory"


def runs_by_server(ev):
    """By server and life: when the run's first watch began, and when one first had news, or inf."""
    runs = defaultdict(dict)
    for stream in (stream for stream in ev.r.streams if stream.life):
        began, served = runs[stream.server].get(stream.life, (inf, inf))
        news = stream.news[0][0] if stream.news else inf
        runs[stream.server][stream.life] = min(began, stream.start), min(served, news)
    return runs


@rule("D24 D45")
def replaced_runs_set_nothing(ev):
    """A run is told nothing but DEPOSED once a newer has been served, whatever epoch it names."""
    runs = runs_by_server(ev)
    for call, _, _, (verdict, _) in ev.sets:
        own = runs[call.server].get(call.life, (inf, inf))[1]
        if newer := [
            t for began, t in runs[call.server].values() if own < began and t < call.start
        ]:
            ev.checked["replaced_runs_set_nothing"] += 1
            if verdict not in (None, SET_DEPOSED, SET_UNAVAILABLE):
                restarted = ev.harmed(call.server, own, call.end, ends_process)
                yield f"{'restart: ' * bool(restarted)}{ev.name(call)} had verdict {verdict}, though a newer run had begun at {ev.at(min(newer))}"


@rule("D24 D45")
def runs_are_remembered(ev):
    """A run that has been served is told to begin again only if its process has ended since."""
    runs = runs_by_server(ev)
    for call in ev.each("runs_are_remembered", (call for call in ev.r.calls if call.life)):
        began, served = runs[call.server].get(call.life, (inf, inf))
        if (
            call.error == "DATA_LOSS"
            and served < call.start
            and not ev.harmed(call.server, began, call.end, ends_process)
        ):
            yield f"{ev.name(call)} was told DATA_LOSS, though its run was served at {ev.at(served)}"


@rule("D24 D37")
def old_runs_end(ev):
    yield from ev.failed_waits("old_runs_end")
    began = {}  # By (server, life): when the first watch that had news began, and when it had it.
    for stream in sorted(
        (stream for stream in ev.r.streams if stream.life and stream.news),
        key=lambda stream: stream.start,
    ):
        ev.checked["old_runs_end"] += 1
        _, own = began.setdefault((stream.server, stream.life), (stream.start, stream.news[0][0]))
        if newer := [
            time
            for (server, _), (start, time) in began.items()
            if server == stream.server and own < start and time < stream.start
        ]:
            restarted = ev.harmed(stream.server, own, stream.end, ends_process)
            yield f"{'restart: ' * bool(restarted)}{ev.name(stream)} was served, though a newer run had begun at {ev.at(newer[0])}"


# Failover.


@rule("D27")
def two_hops(ev):
    for shard, times in ev.failovers.items():
        epochs = sorted(times)
        for hops in zip(ev.each("two_hops", epochs), epochs[1:], epochs[2:]):
            if (last := max(times[e] for e in hops)) < ev.r.tick(
                hops[0]
            ) - CLOCK_SLACK_S and not ev.anywhere("ahead", last, last):
                yield f"shard {shard} had failovers {hops} by {ev.at(last)}, before the first one's tick"


def went_to_one_that_was_back(ev, shard, epoch, window):
    """A seal that is late may be made after the steady time, and give a shard to a process that has returned since."""
    server, told = ev.value[shard, epoch][0], ev.first_told(shard, epoch)
    return ev.value.get((shard, epoch - 1), (server,))[0] != server and any(
        h.what == "process" and h.how in ("kill", "pause") and window.end <= h.undone <= told
        for h in ev.harms[server]
    )


@rule("D10 D25 D36")
def names_the_living(ev):
    """No seal or failover gives a shard to a process that has been dead for two seconds, and no seal leaves it with one in a steady time."""
    for (shard, epoch), value in ev.value.items():
        if (
            ev.r.kind(shard) != NARROWED
            and (window := ev.steady(ev.r.tick(epoch - 2), ev.r.tick(epoch + 1)))
            and shard % ev.r.groups in window.groups
        ):
            if (
                ev.r.kind(shard) == UNTOUCHED
                and value[0] not in window.servers | {NOBODY}
                and ev.first_told(shard, epoch) > window.begin
                and not went_to_one_that_was_back(ev, shard, epoch, window)
            ):
                yield f"shard {shard} has {value} in epoch {epoch}, though only {sorted(window.servers)} lived in '{window.label}'"
    for (group, epoch), shards in list(ev.changes.items()):
        for shard in ev.each("names_the_living", shards):
            value, time = ev.value[shard, epoch], ev.first_told(shard, epoch)
            if not any(call.flag for call in ev.proposals.get((shard, epoch, value), ())):
                since = min(ev.r.tick(epoch - 1), ev.settled.reached(group, epoch - 1), time) - 2
                if any(
                    h.how in ("kill", "pause")
                    and h.what == "process"
                    and h.begin < since
                    and time < h.undone
                    for h in ev.harms[value[0]]
                ) and any(
                    not any(
                        h.how in ("kill", "pause", "power")
                        and h.what != "memory"
                        and h.begin < time
                        and since < h.undone
                        for h in ev.harms[server]
                    )
                    for server in range(ev.r.servers)
                ):  # Some process must have run for long enough to find that out.
                    yield f"shard {shard} went to {value} in epoch {epoch}, at {ev.at(time)}, though that process had long been dead"


@rule("D28 D37")
def restart_renews(ev):
    """A client's value does not outlast a restart of its server, since a new tenure has tag 0.

    In an announced restart the value stays, so there a watch must have told of the new tenure.
    """
    for harm in ev.r.harms if ev.r.early_failover else ():
        if harm.how in ("kill", "power", "restart") and harm.what != "memory" and harm.over < inf:
            for shard in (s for s in range(ev.r.shards) if ev.r.kind(s) == TAGGED):
                old = ev.value.get((shard, ev.settled.before(shard % ev.r.groups, harm.begin)))
                if old and old[1] and old[0] in harm.servers:
                    ev.checked["restart_renews"] += 1
                    if (
                        ev.value.get(
                            (shard, epoch := ev.settled.before(shard % ev.r.groups, harm.over) + 2)
                        )
                        == old
                    ):
                        first = ev.settled.before(shard % ev.r.groups, harm.begin) + 1
                        if any(w.begin < harm.begin < w.end for w in ev.r.restarts) and any(
                            e in ev.failovers[shard] or (shard, e) in ev.r.renewed
                            for e in range(first, epoch + 1)
                        ):
                            continue
                        spans_a_loss = any(
                            l.group == shard % ev.r.groups
                            and harm.begin < ev.r.tick(l.lost_through + 1)
                            and l.begin < harm.over
                            for l in ev.r.losses
                        )
                        yield f"{'loss: ' * spans_a_loss}shard {shard} still has {old} in epoch {epoch}, though its {harm.what} restarted after {ev.at(harm.begin)}"


def taken_from_the_healthy(ev, name):
    """(shard, epoch, old value, time) for each move that the pod made though the primary had had no fault."""
    for (group, epoch), shards in list(ev.changes.items()):
        for shard in shards:
            value, old = ev.value[shard, epoch], ev.value[shard, epoch - 1]
            if ev.r.kind(shard) != NARROWED and not value[1] and old[0] != NOBODY:
                ev.checked[name] += 1
                time = ev.first_told(shard, epoch)
                since = min(time, ev.r.tick(epoch - 1)) - 2
                if value[0] == NOBODY and any(
                    start < time and born < epoch < heir
                    for born, heir, start in ev.deletions[shard]
                ):
                    continue
                if any(old[0] not in one for one in ev.lists_between(shard, since, time)):
                    continue
                # A failover may pass over values that were decided at once. Then the loser is whoever was in force.
                first = min(
                    epoch - 1,
                    ev.settled.before(group, time - ev.r.epoch_s)
                    if (shard, epoch - 1, old) in ev.proposals
                    else epoch,
                )
                if not any(
                    ev.harmed(ev.primary(shard, e), min(time, ev.r.tick(e)) - 2, time, costs_shards)
                    or ev.primary(shard, e) == NOBODY
                    for e in range(first, epoch)
                ):
                    yield shard, epoch, old, time


def was_released(ev, server, shard, epoch):
    """Whether the server's daemon released the last tenure that it gained before this epoch."""
    runs = [run for run in ev.r.served if run.server == server]
    gains = [gain for run in runs for gain in run.tokens if gain[0] == shard and gain[1] < epoch]
    return any(max(gains, default=None) in run.released for run in runs)


@rule("D30")
def healthy_keep_shards(ev):
    for shard, epoch, (server, tag), time in taken_from_the_healthy(ev, "healthy_keep_shards"):
        is_early = epoch in ev.failovers[shard] and not was_released(ev, server, shard, epoch)
        if tag or not ev.r.failback or is_early:
            faults = sorted(
                {f"{h.how} {h.what}" for h in ev.r.harms if h.begin < time < h.over + 1}
            )
            yield f"server {server} lost shard {shard} in epoch {epoch}, at {ev.at(time)}, with no fault of its own, amid {faults}"


@rule("D47")
def home_by_64ths(ev):
    moves = (
        Counter(
            (shard % ev.r.groups, epoch)
            for shard, epoch, _, _ in taken_from_the_healthy(ev, "home_by_64ths")
        )
        if ev.r.failback
        else {}
    )
    most = -(-total_shards(ev) // (64 * ev.r.groups))
    return (
        f"{count} shards of group {group} went home in epoch {epoch}"
        for (group, epoch), count in moves.items()
        if count > most
    )


@rule("D82")
def drained_gain_nothing(ev):
    """Not even as the last resort. Only a value that was proposed before may name one."""
    for window in ev.r.drained:
        for (group, epoch), shards in list(ev.changes.items()):
            for shard in (
                shards
                if window.begin < ev.r.tick(epoch - 2)
                and ev.settled.reached(group, epoch) < window.end
                else ()
            ):
                ev.checked["drained_gain_nothing"] += 1
                value = ev.value[shard, epoch]
                if (
                    value[0] in window.servers
                    and value[0] != ev.primary(shard, epoch - 1)
                    and all(
                        c.start > window.begin for c in ev.proposals.get((shard, epoch, value), ())
                    )
                ):
                    yield f"shard {shard} went to {value} in epoch {epoch}, while that server was drained"


@rule("D150")
def drained_can_stop(ev):
    return ev.failed_waits("drained_can_stop")


@rule("D150")
def drains_spare_a_copy(ev):
    """`drained_can_stop` cannot show this, since the pod owes no primary to a shard whose candidates are all dead."""
    for drains in ev.r.drains:
        at_stake = (item for item in drains.candidates.items() if item[1] <= drains.rivals)
        for shard, servers in ev.each("drains_spare_a_copy", at_stake):
            if servers <= drains.passed:
                yield f"the drains of {sorted(drains.passed)} had passed at {ev.at(drains.time)}, though shard {shard} has only {sorted(servers)}"


@rule("D151")
def drained_keep_places(ev):
    return ev.failed_waits("drained_keep_places")


@rule("D152")
def restart_moves_nothing(ev):
    """Of the shards that no client proposes for meanwhile, and whose candidates nobody changes. Their tags stay too."""
    for window in ev.r.restarts:
        for (group, epoch), shards in list(ev.changes.items()):
            if (
                window.begin < ev.r.tick(epoch - 2)
                and ev.settled.reached(group, epoch) < window.end
            ):
                for shard in ev.each("restart_moves_nothing", shards):
                    old, new = ev.primary(shard, epoch - 1), ev.primary(shard, epoch)
                    if ev.r.kind(shard) == UNTOUCHED and old not in (new, NOBODY):
                        yield f"shard {shard} went from {old} to {new} in epoch {epoch}, in an announced restart"
                    elif ev.r.kind(shard) == TAGGED and old != NOBODY:
                        before, value = ev.value[shard, epoch - 1], ev.value[shard, epoch]
                        if value != before and not value[1]:
                            yield f"shard {shard} went from {before} to {value} in epoch {epoch}, in an announced restart"


@rule("D81")
def added_shards(ev):
    for time, first, total in ev.r.added:
        for shard in range(first, total):
            for epoch in ev.each(
                "added_shards", range(1, ev.settled.before(shard % ev.r.groups, time) + 1)
            ):
                if ev.primary(shard, epoch) not in (None, NOBODY):
                    yield f"shard {shard} has {ev.value[shard, epoch]} in epoch {epoch}, before it was added"


# Sets of candidates.


def decided_sets(ev):
    """(call, shard, version, servers) for each time that anyone was told of a set."""
    return ev.listings + [
        (c, shard, entry[2] + 1, entry[3])
        for c, shard, entry, row in ev.sets
        if row[0] == SET_DECIDED
    ]


@rule("D245")
def set_shards_are_not_new(ev):
    """A data path may take a new shard for blank. So once a primary has set one, only a loss makes it new again."""
    called_new = defaultdict(list)
    for (shard, version), time in ev.r.called_new.items():
        called_new[shard].append((version, time))
    decided = (item for item in ev.sets if item[3][0] == SET_DECIDED)
    for call, shard, entry, _ in ev.each("set_shards_are_not_new", decided):
        for version, time in called_new[shard]:
            if version > entry[2] and not any(
                loss.group == shard % ev.r.groups and call.start < loss.end and loss.begin < time
                for loss in ev.r.losses
            ):
                yield f"shard {shard} is new in version {version} at {ev.at(time)}, though its primary set version {entry[2] + 1}"


def asked_by_replace(ev):
    """(shard, version, time, servers): `tenure server replace` asks that each set of its time go on without the server."""
    versions = Peaks((shard, c.end, version) for c, shard, version, _ in decided_sets(ev))
    sets = [(shard, entry[2] + 1, call.start, entry[3]) for call, shard, entry, _ in ev.sets]
    sets += serve_rules.asked_by_out_of_sync(ev.r)
    for window in ev.r.replaced:
        for shard, version, time, servers in sets:
            if (
                time < window.end
                and version >= versions.before(shard, window.begin)
                and window.servers & set(servers)
            ):
                yield shard, version + 1, window.begin, tuple(
                    server for server in servers if server not in window.servers
                )


def asked_by_lists(ev):
    """Each try of `tenure shards` may raise the version, so a list may have any."""
    for _, shard, version, _ in ev.listings:
        for listed in ev.lists.get(shard, ()):
            yield shard, version, listed.begin, listed.servers


def evicted_from(ev, before, after):
    """From when on replacements may have left just these of a shard's servers."""
    gone = set(before) - set(after)
    if not gone or not after or tuple(one for one in before if one not in gone) != after:
        return inf
    return max(
        min((window.begin for window in ev.r.replaced if one in window.servers), default=inf)
        for one in gone
    )


def asked_by_replace_of_lists(ev):
    """A replacement takes its server out of lists and draws too. The record lacks the order of a draw."""
    for _, shard, version, servers in ev.listings if ev.r.replaced else ():
        drawn = ev.r.candidates.get(shard, frozenset())
        if drawn >= set(servers):
            yield shard, version, evicted_from(
                ev, (*servers, *drawn - set(servers)), servers
            ), servers
        for listed in ev.lists.get(shard, ()):
            yield shard, version, max(
                listed.begin, evicted_from(ev, listed.servers, servers)
            ), servers


def asked_by_voiding(ev):
    """A change that would add a replaced server to a version from before that raises the version, and keeps the set."""
    if not ev.r.replaced:
        return
    sets = {(shard, version): servers for _, shard, version, servers in decided_sets(ev)}
    made = {(s, entry[2] + 1): c.start for c, s, entry, row in ev.sets if row[0] == SET_DECIDED}
    for call, shard, (_, _, version, wanted), row in ev.sets:
        had = sets.get((shard, version))
        if had is None or row[0] == SET_DECIDED:
            continue
        added = set(wanted) - set(had)
        since = [w for w in ev.r.replaced if made.get((shard, version), w.begin) <= w.end]
        if any(w.begin < call.end and w.servers & added for w in since):
            yield shard, version + 1, call.start, had


def asked_by_the_pod(ev):
    return [
        *asked_by_voiding(ev),
        *asked_by_lists(ev),
        *asked_by_replace_of_lists(ev),
        *asked_by_replace(ev),
        *serve_rules.asked_by_out_of_sync(ev.r),
    ]


@rule("D41")
def sets_in_order(ev):
    told, lists = decided_sets(ev), {}
    versions, asked = Peaks((shard, c.end, version) for c, shard, version, _ in told), defaultdict(
        lambda: inf
    )
    for call, shard, entry, _ in ev.sets:
        asked[shard, entry[2] + 1, entry[3]] = min(call.start, asked[shard, entry[2] + 1, entry[3]])
    for shard, version, time, servers in asked_by_the_pod(ev):
        asked[shard, version, servers] = min(time, asked[shard, version, servers])
    for call, shard, version, servers in ev.each("sets_in_order", told):
        if lists.setdefault((shard, version), servers) != servers:
            yield f"shard {shard} has two sets of version {version}: {lists[shard, version]}, and {servers} in {ev.name(call)}"
        elif version and asked[shard, version, servers] > call.end:
            yield f"nobody had asked for version {version} of shard {shard} to be {servers}, as in {ev.name(call)}"
        elif call.method == "GetCandidates" and version < versions.before(shard, call.start):
            yield f"shard {shard} has version {version} in {ev.name(call)}, after {versions.before(shard, call.start)} was told"


@rule("D42 D45")
def only_primaries_set(ev):
    """DECIDED says that the caller's tenure lasted at some time after its first try began."""
    began = {}
    for call, shard, entry, _ in ev.sets:
        began.setdefault((shard, entry), call.start)
    for call, shard, entry, _ in ev.each(
        "only_primaries_set", (s for s in ev.sets if s[3][0] == SET_DECIDED)
    ):
        (primary, token, version, _), start = entry, began[shard, entry]
        epochs = range(token, max(token, ev.in_force(shard, start)) + 1)
        if ended := [
            e
            for e in epochs
            if ev.primary(shard, e) not in (None, primary)
            or e > token
            and ev.failovers[shard].get(e, inf) < start
        ]:
            rival = any(s == shard and e[2:] == entry[2:] and e != entry for s, e in began)
            yield (
                f"server {primary} with token {token} was told DECIDED for version {version + 1} of shard {shard} in {ev.name(call)}, "
                f"though its tenure had ended in epoch {ended[0]}{'; a rival had asked for the same' * rival}"
            )


def read_after(ev):
    """A function from (shard, time) to the epoch in force, by the first early read that began later."""
    reads = defaultdict(list)
    for call, shard, outcome, epoch, _ in ev.entries():
        has_lists = ev.r.kind(shard) == NARROWED or shard in ev.lists
        if not call.epoch and call.flag and outcome == DECIDED and has_lists:
            reads[shard].append((call.start, epoch))
    for pairs in reads.values():
        pairs.sort()
    return lambda shard, time: (
        reads[shard][bisect_left(reads[shard], (time,)) :][:1] or [(0, inf)]
    )[0][1]


@rule("D43 D44")
def dropped_gain_nothing(ev):
    """Each epoch after the one that was in force once a set was reported goes by that set, or by a later one."""
    epoch_after, known, asked = read_after(ev), {}, defaultdict(list)
    for call, shard, version, servers in decided_sets(ev):
        if version and call.end < known.get((shard, version), (inf,))[0]:
            known[shard, version] = call.end, servers
    binding = Peaks(
        (shard, epoch_after(shard, time), version) for (shard, version), (time, _) in known.items()
    )
    for call, shard, (_, _, version, servers), _ in ev.sets:
        if known.get((shard, version + 1), (0, servers))[1] == servers:
            asked[shard].append((version + 1, call.start, servers))
    for (shard, epoch), (primary, _) in ev.value.items():
        if shard in asked and primary != NOBODY and (version := binding.before(shard, epoch)):
            ev.checked["dropped_gain_nothing"] += 1
            time = max(ev.first_told(shard, epoch), ev.settled.reached(shard % ev.r.groups, epoch))
            if primary not in known[shard, version][1] and not any(
                v > version and t < time and primary in s for v, t, s in asked[shard]
            ):
                yield f"shard {shard} has server {primary} in epoch {epoch}, outside version {version} of its set, {known[shard, version][1]}"


@rule("D81 D112")
def lists_bind(ev):
    """Once `tenure shards` has succeeded, GetCandidates gives that list or a later one, and each epoch after the one that was then
    in force goes by it. A value that was decided at once before that stands."""
    for call in (call for call in ev.r.calls if call.method == "GetCandidates"):
        for shard, row in zip(call.shards, call.rows or ()):
            if row and shard in ev.lists and ev.lists[shard][0].end < call.start:
                ev.checked["lists_bind"] += 1
                if not any(
                    row[1] == one or evicted_from(ev, one, row[1]) <= call.end
                    for one in ev.lists_between(shard, call.start, call.end)
                ):
                    yield f"shard {shard} has the list {row[1]} in {ev.name(call)}"
    epoch_after = read_after(ev)
    bounds = {
        shard: [(epoch_after(shard, x.end), x.end) for x in lists]
        for shard, lists in ev.lists.items()
    }
    for (shard, epoch), (primary, _) in ev.value.items():
        if primary != NOBODY and (ends := [t for e, t in bounds.get(shard, ()) if e < epoch]):
            ev.checked["lists_bind"] += 1
            allowed = ev.lists_between(shard, max(ends) + 1e-9, ev.first_told(shard, epoch))
            promised = ev.is_at_once(shard, epoch, max(ends))
            if not promised and not any(primary in one for one in allowed):
                yield f"shard {shard} has server {primary} in epoch {epoch}, outside its lists {allowed}"


@rule("D83 D113")
def last_copy_stays(ev):
    """No set is decided that has only servers which are removed, unless the next was asked for before they were. Nor is a server
    replaced without --force while a set has only that server."""
    changed = defaultdict(lambda: inf)  # By (shard, version): the first try at the next.
    for call, shard, (_, _, version, _), _ in ev.sets:
        changed[shard, version] = min(call.start, changed[shard, version])
    for window in ev.r.replaced:
        for _, shard, version, servers in decided_sets(ev):
            if window.servers < set(servers):  # The pod takes that server out by itself.
                changed[shard, version] = min(window.begin, changed[shard, version])
    windows = [(w, inf) for w in ev.r.removed] + [(w, w.begin) for w in ev.r.unforced]
    for window, told_by in ev.each("last_copy_stays", windows):
        for shard, version in {
            (shard, version)
            for call, shard, version, servers in decided_sets(ev)
            if version and servers and call.end < told_by and set(servers) <= window.servers
        }:
            if changed[shard, version] > window.end:
                yield f"servers {sorted(window.servers)} went by {ev.at(window.end)}, in '{window.label}', though version {version} of the set of shard {shard} has no other"


@rule("D85 D114")
def removed_gain_nothing(ev):
    """But for a value that was decided at once before."""
    removed = {server: w.end for w in reversed(ev.r.removed) for server in w.servers}
    ev.checked["removed_gain_nothing"] += len(removed)
    for (shard, epoch), (primary, _) in ev.value.items():
        if (time := removed.get(primary, inf)) < min(ev.r.tick(epoch - 1), ev.told[shard, epoch]):
            if not ev.is_at_once(shard, epoch, time):
                yield f"shard {shard} has server {primary} in epoch {epoch}, which was removed by {ev.at(time)}"


@rule("D45")
def deposed_has_cause(ev):
    epoch_after, runs = read_after(ev), runs_by_server(ev)

    unserved = defaultdict(list)  # By server: the watches that may have begun a run.
    for stream in (stream for stream in ev.r.streams if stream.life):
        served = runs[stream.server][stream.life][1]
        if stream.start < served:
            # A process that is held up may read a watch only after it has been given up.
            delays = [harm.over for harm in ev.harmed(stream.server, stream.start, stream.end)]
            taken_by = min(served, max([stream.end, *delays]) + 1)
            unserved[stream.server].append((stream.life, stream.start, taken_by))

    def may_be_replaced(call):
        """Whether the process may have taken another run's first watch after this one's."""
        own = runs[call.server].get(call.life, (inf,))[0]
        return any(
            life != call.life and began < call.end and own < taken_by
            for life, began, taken_by in unserved[call.server]
        )

    for call, shard, (primary, token, _, _), _ in ev.each(
        "deposed_has_cause",
        (s for s in ev.sets if s[3][0] == SET_DEPOSED and not may_be_replaced(s[0])),
    ):
        if (last := epoch_after(shard, call.end)) < inf and not ev.harmed(
            primary, ev.r.tick(token) - 2, call.end, lambda h: h.what != "memory"
        ):
            if all(
                ev.primary(shard, e) == primary
                and (e == token or e not in ev.failovers[shard] and (shard, e) not in ev.r.renewed)
                for e in range(token, max(token, last) + 1)
            ):
                yield f"server {primary} was DEPOSED in {ev.name(call)}, though it held shard {shard} from epoch {token} through {last}"


# The shipped library.


@rule("D48 D49 D50 D121")
def library_is_served(ev):
    return ev.failed_waits("library_is_served")


@rule("D51 D121")
def table_is_true(ev):
    for look in ev.each("table_is_true", ev.r.looks):
        if ev.value.get((look.shard, look.epoch), look.value) != look.value:
            yield f"table '{look.table}' at {ev.at(look.time)} gives {look.value} for shard {look.shard} epoch {look.epoch}, which is {ev.value[look.shard, look.epoch]}"


@rule("D51")
def table_never_goes_back(ev):
    newest = {}
    for look in ev.each("table_never_goes_back", ev.r.looks):
        if look.epoch < (before := newest.get((look.table, look.shard), 0)):
            yield f"table '{look.table}' at {ev.at(look.time)} gives epoch {look.epoch} for shard {look.shard}, after {before}"
        newest[look.table, look.shard] = look.epoch


def tenures(ev, looks):
    """The last look at each tenure."""
    return {(look.table, look.shard, look.token): look for look in looks}.values()


@rule("D29 D52")
def table_tokens(ev):
    for look in ev.each("table_tokens", tenures(ev, ev.r.looks)):
        if others := [
            e
            for e in range(look.token, look.epoch)
            if ev.primary(look.shard, e) not in (None, look.value[0])
        ]:
            yield f"table '{look.table}' at {ev.at(look.time)} gives server {look.value[0]} token {look.token} for shard {look.shard}, which another held in epoch {others[0]}"


@rule("D28 D29 D52")
def table_hears_every_tenure(ev):
    for look in ev.each("table_hears_every_tenure", tenures(ev, ev.r.looks)):
        if missed := [
            e
            for e, time in ev.failovers[look.shard].items()
            if look.token < e < look.epoch - 1 and time < look.time - 1
        ]:
            yield f"table '{look.table}' at {ev.at(look.time)} still has token {look.token} for shard {look.shard}, after a Failover in epoch {missed[0]}"


@rule("D53")
def table_is_current(ev):
    for look in ev.each("table_is_current", ev.r.looks):
        if (lag := look.time - ev.r.tick(look.epoch + 2)) > TABLE_LAG_S:
            yield f"table '{look.table}' at {ev.at(look.time)} answers for shard {look.shard} with epoch {look.epoch}, {lag:.1f} s beyond two epochs old"


@rule("D54")
def coming_epoch_is_open(ev):
    for start, end, epoch in ev.each("coming_epoch_is_open", ev.r.comings):
        newest = max(
            ev.settled.before(group, start - 1) for group in range(ev.r.groups)
        )  # Status may lag.
        if epoch <= max(newest, ev.r.epoch_at(start - CLOCK_SLACK_S) * bool(ev.steady(start, end))):
            yield f"coming_epoch() gave {epoch} at {ev.at(start)}, in epoch {ev.r.epoch_at(start)}, a second after {newest} had settled"
        elif (
            epoch
            > max(
                ev.r.epoch_at(end),
                *(ev.settled.before(group, end + 1) for group in range(ev.r.groups)),
            )
            + 64
        ):
            yield f"coming_epoch() gave {epoch} at {ev.at(start)}, in epoch {ev.r.epoch_at(start)}: too far ahead for a proposal"


# Disks, recoveries and backups.


@rule("D64 D65 D89 D90")
def bad_disks_hide_nothing(ev):
    return ev.failed_waits("bad_disks_hide_nothing")


@rule("D68")
def recovery_keeps(ev):
    """What it gives up may read as UNAVAILABLE, and nothing else may: see `kept`. No value changes: see `one_value`."""
    yield from ev.failed_waits("recovery_keeps")
    for loss in ev.each("recovery_keeps", ev.r.losses):
        if loss.known_through < max(loss.floor, loss.shown):
            yield f"group {loss.group} is known through {loss.known_through}, though its survivors had {loss.floor}, and the preview showed {loss.shown}"
        told = [
            epoch
            for (shard, epoch), time in ev.told.items()
            if shard % ev.r.groups == loss.group and time < loss.begin
        ]
        if max(told, default=0) > loss.lost_through:
            yield f"group {loss.group} goes on after epoch {loss.lost_through}, though it had decided a value for {max(told)}"


@rule("D46")
def doubt_is_told(ev):
    yield from ev.failed_waits("doubt_is_told")
    for restore in ev.each("doubt_is_told", ev.r.restores):
        if sure := [group for group in range(ev.r.groups) if not restore.doubts.get(group)]:
            yield f"the restored pod does not say that the sets of groups {sure[:8]} are in doubt"


@rule("D46")
def withheld_after_a_loss(ev):
    """Until an operator resumes it, a shard's first primary after a loss is that of a client who repeated `lost_through`."""
    for restore in ev.r.restores:
        for call in (call for call in restore.calls if call.method == "Read" and not call.epoch):
            for shard, (outcome, epoch, value) in zip(call.shards, call.rows or ()):
                ev.checked["withheld_after_a_loss"] += 1
                if outcome == DECIDED and value[0] != NOBODY:
                    yield f"the restored pod gave shard {shard} to {value[0]} in epoch {epoch}, though nobody had resumed it"
    for loss in ev.r.losses:
        for shard in range(loss.group, total_shards(ev), ev.r.groups):
            ev.checked["withheld_after_a_loss"] += 1
            epoch = loss.lost_through + 1
            while ev.value.get((shard, epoch)) == (NOBODY, 0):
                epoch += 1
            value = ev.value.get((shard, epoch))
            if not value or any(
                call.losses and call.losses[call.shards.index(shard)] >= loss.lost_through
                for call in ev.proposals.get((shard, epoch, value), ())
            ):
                continue
            if ev.told[shard, epoch] < loss.resumed or epoch <= ev.settled.before(
                loss.group, loss.resumed
            ):
                yield f"the pod gave shard {shard} to {value[0]} in epoch {epoch}, though the loss through {loss.lost_through} had left it in doubt"


@rule("D10 D25")
def named_after_a_loss(ev):
    """Once the documents' steps have been taken."""
    yield from ev.failed_waits("named_after_a_loss")


@rule("D115")
def asks_the_operator(ev):
    return ev.failed_waits("asks_the_operator")


@rule("D86 D87")
def backups_succeed(ev):
    return ev.failed_waits("backups_succeed")


@rule("D46 D86 D87 D88")
def restored(ev):
    """A restored pod has all that had settled when the backup began, decides none of it again, and goes on beyond the original."""
    told = decided_sets(ev)
    versions, lists = Peaks((shard, c.end, v) for c, shard, v, _ in told), {
        (shard, v): servers for _, shard, v, servers in told if v
    }
    newest = max(epoch for _, epoch in ev.value) if ev.value else 0
    for restore in ev.r.restores:
        read = set()
        for call in restore.calls:
            for shard, row in ev.each("restored", zip(call.shards, call.rows or ())):
                if call.method == "GetCandidates":
                    if row and (
                        row[0] < versions.before(shard, restore.begin)
                        or lists.get((shard, row[0]), row[1]) != row[1]
                    ):
                        yield f"the restored pod has the set {row} for shard {shard}, after version {versions.before(shard, restore.begin)} was told"
                elif not call.epoch:
                    if row[0] == DECIDED and row[1] <= newest:
                        yield f"the restored pod is at epoch {row[1]} with shard {shard}, and the original has decided {newest}"
                elif (
                    row[0] == UNDECIDED
                    or row[0] == DECIDED
                    and ev.value.get((shard, call.epoch), row[2]) != row[2]
                ):
                    yield f"the restored pod gives {row} for shard {shard} epoch {call.epoch}, which is {ev.value.get((shard, call.epoch))}"
                elif row[0] == DECIDED:
                    read.add((shard, call.epoch))
        for shard in range(ev.r.shards):
            for epoch in range(1, ev.settled.before(shard % ev.r.groups, restore.begin) + 1):
                if (shard, epoch) not in read and not ev.r.is_given_up(shard, epoch, restore.begin):
                    yield f"the restored pod lacks shard {shard} epoch {epoch}, which had settled before the backup began"


# Shards that are created and deleted.

rule("D133")(shard_rules.one_shard_for_each_request)
rule("D131")(shard_rules.one_shard_for_each_number)
rule("D132")(shard_rules.deleted_shards_are_gone)


# Callers.


@rule("D5 D78")
def changes_happen_once(ev):
    return ev.failed_waits("changes_happen_once")


@rule("D92 D93")
def roles_hold(ev):
    return ev.failed_waits("roles_hold")


# Paths.


@rule("D180")
def broken_paths_are_named(ev):
    for trial in ev.each("broken_paths_are_named", (t for t in ev.r.trials if t.broken)):
        if missed := sorted(trial.broken - trial.named):
            yield f"server {trial.server} passed the broken paths {missed[:8]} at {ev.at(trial.end)}"


@rule("D180")
def good_paths_pass(ev):
    yield from ev.failed_waits("good_paths_pass")
    steady = (trial for trial in ev.r.trials if not ev.harmed(None, trial.begin, trial.end))
    for trial in ev.each("good_paths_pass", steady):
        if wrong := sorted(trial.named - trial.broken):
            yield f"server {trial.server} called the paths {wrong[:8]} broken at {ev.at(trial.end)}"


def judge(record):
    """By rule, its breaches; and how many cases each looked at."""
    ev = Evidence(record)
    return {name: list(function(ev)) for name, (function, _) in RULES.items()}, ev.checked
