"""Rules for recoveries and restores."""

from math import inf

from record import DECIDED, NOBODY, REFUSED, SOAK, UNAVAILABLE, UNDECIDED
from rules.asked import decided_sets
from rules.evidence import total_shards
from rules.peaks import Peaks
from rules.registry import rule
from rules.seals import MOST_HOPS

VERDICT_TRAVELS_S = 1  # A seal may not yet know of a verdict that is this old.
YEAR_S = 365 * 24 * 3600


@rule("D68")
def recovery_keeps(ev):
    """What it gives up may read as UNAVAILABLE, and nothing else may: see `kept`. No value changes: see `one_value`."""
    for loss in ev.each("recovery_keeps", ev.r.losses):
        if loss.known_through < max(loss.floor, loss.shown):
            yield f"group {loss.group} is known through {loss.known_through}, though its survivors had {loss.floor}, and the preview showed {loss.shown}"
        swept = max((s.through for s in ev.r.sweeps if s.end < loss.end), default=0)
        if loss.known_through < swept:
            yield f"group {loss.group} is known through {loss.known_through}, though every memory held {swept}"
        told = [
            epoch
            for (shard, epoch), time in ev.told.items()
            if shard % ev.r.groups == loss.group and time < loss.begin
        ]
        if max(told, default=0) > loss.lost_through:
            yield f"group {loss.group} goes on after epoch {loss.lost_through}, though it had decided a value for {max(told)}"


def verdicts_behind(ev, shard, epoch):
    """A group may also fall before any watcher has heard. A verdict then dates the failover, if it is
    on the shard's primary, no older than the last seal, and this epoch was in reach."""
    group, primary = shard % ev.r.groups, ev.primary(shard, epoch - 1)
    for loss in (loss for loss in ev.r.losses if loss.group == group):
        last = loss.known_through
        if 0 < sum(not ev.is_at_once(shard, e) for e in range(last + 1, epoch + 1)) <= MOST_HOPS:
            sealed = min(ev.r.tick(last), ev.seals.first.get((group, last), inf))
            for server, time in ev.r.verdicts:
                if server == primary and sealed - VERDICT_TRAVELS_S < time < loss.end:
                    yield time


def asked_for_at(ev, shard, epoch, value):
    """When this value was proposed for this very instance, or its failover announced; or None."""
    if calls := ev.proposals.get((shard, epoch, value)):
        return min(call.start for call in calls)
    if value[1]:
        return None
    if epoch in ev.failovers.get(shard, ()):
        return ev.failovers[shard][epoch]
    # A group may fall when only filtered watchers have heard of a failover. It moved all the
    # shards of its victim, so one of the others in that group dates it.
    if (victim := ev.primary(shard, epoch - 1)) in (None, value[0]):
        return None
    times = [
        told[epoch]
        for other, told in ev.failovers.items()
        if epoch in told
        and other % ev.r.groups == shard % ev.r.groups
        and ev.primary(other, epoch - 1) == victim
    ]
    return min([*times, *verdicts_behind(ev, shard, epoch)], default=None)


@rule("D68")
def losses_are_owned(ev):
    """What a recovery gives up stays unavailable."""
    since = min((loss.end for loss in ev.r.losses), default=inf)
    for call in (call for call in ev.answered if call.start > since):
        for shard, (outcome, epoch, value) in zip(call.shards, call.rows):
            group, epoch = shard % ev.r.groups, call.epoch or epoch
            if not ev.is_given_up_by(group, epoch, call.start):
                continue
            ev.checked["losses_are_owned"] += 1
            if outcome in (DECIDED, UNDECIDED):
                # A value that was decided ahead of its seal is kept, if the log that survives has it.
                asked = asked_for_at(ev, shard, epoch, value) if outcome == DECIDED else None
                if asked is None or ev.is_given_up_by(group, epoch, asked):
                    yield f"shard {shard} has outcome {outcome} and {value} in {ev.name(call)}, though epoch {epoch} was given up"


@rule("D46")
def doubt_is_told(ev):
    for restore in ev.each("doubt_is_told", (x for x in ev.r.restores if x.doubts is not None)):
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


@rule("D46 D86 D87 D88")
def restored(ev):
    """A restored pod has all that had settled when the backup began, decides none of it again, and is a year ahead."""
    told = decided_sets(ev)
    versions = Peaks((shard, c.end, v) for c, shard, v, _ in told)
    lists = {(shard, v): servers for _, shard, v, servers in told if v}
    newest = max((epoch for _, epoch in ev.value), default=0)
    for restore in ev.r.restores:
        if (restore.first_epoch - restore.after_epoch) * ev.r.epoch_s < YEAR_S:
            yield f"the restored pod has settled epoch {restore.first_epoch}, which is not a year after {restore.after_epoch}"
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
                elif row[0] not in (UNAVAILABLE, REFUSED):
                    # The audit reads back from the original every instance that it asks for here.
                    value = ev.value.get((shard, call.epoch), row[2] if ev.r.load == SOAK else None)
                    if row[0] == DECIDED and row[2] == value:
                        read.add((shard, call.epoch))
                    else:
                        yield f"the restored pod gives {row} for shard {shard} epoch {call.epoch}, which is {ev.value.get((shard, call.epoch))}"
        for shard in range(ev.r.shards):
            for epoch in range(1, ev.seals.known.before(shard % ev.r.groups, restore.begin) + 1):
                if (shard, epoch) not in read and not ev.r.is_given_up(shard, epoch, restore.begin):
                    yield f"the restored pod lacks shard {shard} epoch {epoch}, which had settled before the backup began"
