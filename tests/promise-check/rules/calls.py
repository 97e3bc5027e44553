"""Rules for the answers to single calls."""

from collections import defaultdict
from math import inf

from record import Call, DECIDED, HOT, NOBODY, REFUSED, SOAK, UNAVAILABLE, UNDECIDED, Window
from rules.asked import asked_by_replace, asked_by_replace_of_lists, decided_sets
from rules.evidence import costs_shards, news_of
from rules.peaks import Peaks
from rules.registry import rule
from rules.seals import CLOCK_SLACK_S
from rules.serve import asked_by_out_of_sync
from rules.shards import may_be_vacant

CALL_BOUND_S = (
    10  # How long a call with no deadline may stay open once it is due, while nothing excuses it.
)
# What any call may end with. `good_requests_are_taken` judges INVALID_ARGUMENT.
HARMLESS = "CANCELLED", "UNAVAILABLE", "RESOURCE_EXHAUSTED", "INVALID_ARGUMENT"


@rule("D15 D32")
def well_formed(ev):
    """An entry for each shard, of the epoch asked for, with an outcome that the call can have."""
    for call in (call for call in ev.r.calls if call.method in ("Read", "Propose")):
        if call.error not in (None, "DEADLINE_EXCEEDED", *HARMLESS):
            yield f"{ev.name(call)} failed with {call.error}"
    for call in ev.each("well_formed", ev.answered):
        allowed = DECIDED, UNAVAILABLE, UNDECIDED if call.method == "Read" else REFUSED
        if len(call.rows) != len(call.shards) or any(
            outcome not in allowed or outcome == DECIDED and not 0 < epoch == (call.epoch or epoch)
            for outcome, epoch, _ in call.rows
        ):
            yield f"wrong entries, outcomes or epochs in {ev.name(call)}"
    total = inf if ev.r.added else ev.r.shards
    for stream, (_, is_failover, group, epoch, values) in news_of(ev.r.streams):
        if (
            is_failover
            and not (stream.early and ev.r.early_failover)
            or group not in stream.groups
            or any(shard % ev.r.groups != group or shard >= total for shard in values)
        ):
            yield f"news of group {group} epoch {epoch} that was not asked for, in {ev.name(stream)}"
        elif is_failover and any(v[0] == NOBODY and s < ev.r.shards for s, v in values.items()):
            yield f"a Failover of group {group} epoch {epoch} names nobody, in {ev.name(stream)}"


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
    for shard, *change in *evictions, *asked_by_out_of_sync(ev.r):
        asked[shard].append(change)
    for call in (call for call in ev.answered if call.method == "Propose"):
        for shard, (server, tag), row in zip(call.shards, call.asked, call.rows):
            if row[0] == REFUSED:
                ev.checked["refusal_has_cause"] += 1
                if may_be_vacant(ev.lives.get(shard), call):
                    continue
                first = versions.before(shard, call.start)
                lists = [ev.r.candidates.get(shard)] * (not first) + [
                    servers for v, t, servers in asked[shard] if v >= first and t < call.end
                ]
                lists += ev.lists_between(shard, call.start, call.end)
                # A log may be ahead of time, and its newest epoch may be told a moment later.
                settled = ev.settled.before(shard % ev.r.groups, call.end + 1)
                is_far = call.epoch > max(ev.r.epoch_at(call.end), settled) + 65
                # Only the soak's record says exactly when a clock was wrong, or the machine stalled.
                is_far = is_far and ev.r.load == SOAK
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


@rule("B5 D1 D8 D75 D77", only=SOAK)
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


def held_proposals_that_lost(ev):
    """A proposal of a live primary that its leader holds loses only to a rival, however late."""
    for call in ev.r.held:
        for shard, (outcome, _, value) in ev.each("has_its_turn", zip(call.shards, call.answers)):
            if outcome == DECIDED and (shard, call.epoch, value) not in ev.proposals:
                yield f"shard {shard} has {value} in {ev.name(call)}, which nobody proposed for that epoch"


def timely_proposals_that_lost(ev):
    """A proposal for a live candidate that is sent half a second before the tick, in a steady time, is not passed over for the old value."""
    narrowed = defaultdict(list)
    heard = {(s.shard, s.version, s.servers) for run in ev.r.served for s in run.talk}
    for shard, version, time, servers in asked_by_out_of_sync(ev.r):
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


@rule("D10 D14")
def has_its_turn(ev):
    yield from held_proposals_that_lost(ev)
    yield from timely_proposals_that_lost(ev)
