"""Rules for the values of instances: that they are one, proposed, kept, fresh and never guessed."""

from itertools import chain, product
from math import inf

from record import DECIDED, NOBODY, REFUSED, UNDECIDED
from rules.evidence import newest_reads
from rules.registry import rule
from rules.seals import CLOCK_SLACK_S, WRONG_CLOCK_SLACK_S


@rule("B1 B5 B8 B13 B14 D5 D12 D35 D59 D65 D80")
def one_value(ev):
    return ev.clashes


def is_refused(call, shard):
    return any(s == shard and row[0] == REFUSED for s, row in zip(call.shards, call.rows or ()))


@rule("B2 D11")
def proposed(ev):
    """A value is a client's for that instance, the one before, or the pod's choice of a candidate."""
    candidates = dict(ev.r.candidates)
    for _, shard, entry, _ in ev.sets:
        if shard in ev.r.narrowed and candidates.get(shard):
            candidates[shard] = candidates[shard] | set(entry[3])
    for (shard, epoch), value in ev.each("proposed", ev.value.items()):
        before, allowed = ev.value.get((shard, epoch - 1)), candidates.get(shard)
        if ev.follows_a_loss(shard, epoch):
            before = (NOBODY, 0)
        if value == before and not value[1]:
            continue
        what = f"shard {shard} epoch {epoch} is {value}"
        tries = [
            call
            for call in ev.tries.get((shard, value), ())
            if call.start < ev.told[shard, epoch] and call.epoch <= epoch
        ]
        if value != before and allowed and value[0] not in allowed | {NOBODY}:
            yield f"{what}, which is none of its candidates {sorted(allowed)}"
        elif not value[1]:
            if before and before[0] == value[0] and not ev.seals.may_be_failover(shard, epoch):
                if not ev.is_given_up_by(shard % ev.r.groups, epoch - 1):
                    yield f"{what}, which has lost the tag of {before}"
        elif not any(call.epoch == epoch for call in tries):
            if not tries or value != before and (before or epoch == 1):
                yield f"{what}, which nobody had proposed for it"
            elif value != before and all(is_refused(call, shard) for call in tries):
                yield f"{what}, which was REFUSED in {ev.name(tries[0])}"


def read_in(ev, sweep, most_shards=inf):
    """The instances that calls of this sweep found decided."""
    return {
        (shard, epoch)
        for call in ev.answered
        if sweep.begin <= call.start <= sweep.end and len(call.shards) <= most_shards
        for shard, (outcome, epoch, _) in zip(call.shards, call.rows)
        if outcome == DECIDED
    }


def is_excused(ev, sweep, shard, epoch):
    group = shard % ev.r.groups
    return any(
        loss.group == group and loss.end < sweep.begin and loss.gives_up(epoch)
        for loss in ev.r.losses
    )


@rule("B4 B5 B8 B14 D14 D58 D60 D65 D66 D67 D69 D77 D100 D119")
def kept(ev):
    """After the faults, new processes read all that was ever told. (`one_value` compares it.)"""
    for sweep in ev.r.sweeps:
        read, asked = read_in(ev, sweep), max(sweep.through, sweep.asked)
        owed = {key for key, time in ev.told.items() if time < sweep.begin and key[1] <= asked}
        for group in range(ev.r.groups):
            last = max(sweep.through, min(asked, ev.settled.before(group, sweep.begin)))
            owed.update(product(ev.r.shards_of(group), range(1, last + 1)))
        ev.checked["kept"] += len(owed)
        for shard, epoch in sorted(owed - read):
            if not is_excused(ev, sweep, shard, epoch):
                yield f"shard {shard} epoch {epoch} could not be read back after {ev.at(sweep.begin)}"


@rule("B5")
def kept_for_lone_reads(ev):
    """They can also read it one instance at a time, which leaders do in another way."""
    for sweep in (sweep for sweep in ev.r.sweeps if sweep.alone):
        read = read_in(ev, sweep, most_shards=1)
        for shard, epoch in ev.each("kept_for_lone_reads", sweep.alone):
            if (shard, epoch) not in read and not is_excused(ev, sweep, shard, epoch):
                yield f"shard {shard} epoch {epoch} was not read alone after {ev.at(sweep.begin)}"


@rule("B5 B13 D2 D35")
def never_undecided(ev):
    """A call that begins after anyone was told of a decision, or of its seal, does not deny it."""
    for call, shard, outcome, epoch, _ in ev.entries():
        if outcome == UNDECIDED:
            ev.checked["never_undecided"] += 1
            epoch = max(1, call.epoch)
            sealed = ev.seals.known.reached(shard % ev.r.groups, epoch)
            if (told := min(sealed, ev.told.get((shard, epoch), inf))) < call.start:
                yield f"shard {shard} is UNDECIDED in {ev.name(call)}, though it was told at {ev.at(told)}"


@rule("D3 D80")
def newest_is_fresh(ev):
    for call, shard, epoch in ev.each("newest_is_fresh", newest_reads(ev)):
        if epoch < (floor := ev.seals.known.before(shard % ev.r.groups, call.start)):
            yield f"shard {shard} is at epoch {epoch} in {ev.name(call)}, after {floor} had settled"


@rule("D4")
def early_is_fresh(ev):
    """An early read gives no older epoch than a Failover, or another early read, had given."""
    for call, shard, epoch in ev.each("early_is_fresh", (r for r in newest_reads(ev) if r[0].flag)):
        if epoch < (floor := ev.early.before(shard, call.start)):
            yield f"shard {shard} is at epoch {epoch} in {ev.name(call)}, after {floor} was told to be in force"


@rule("B3 B7 D59 D117 D118")
def no_guess(ev):
    """Without a majority nothing can be decided, nor confirmed to be the newest or undecided."""
    won = [
        (ev.told[shard, epoch], min(call.start for call in calls), shard, epoch)
        for (shard, epoch), value in (ev.value.items() if ev.r.starved else ())
        if (calls := ev.tries.get((shard, value)))
    ]
    for window in ev.r.starved:
        amid = f"with no majority from {ev.at(window.begin)} in '{window.label}'"
        for call in (c for c in ev.answered if window.begin < c.start and c.end < window.end):
            for shard, (outcome, _, _) in zip(call.shards, call.rows):
                if shard % ev.r.groups in window.groups:
                    ev.checked["no_guess"] += 1
                    if outcome == UNDECIDED or outcome == DECIDED and not call.epoch:
                        yield f"shard {shard} has outcome {outcome} in {ev.name(call)}, {amid}"
        for told, asked, shard, epoch in won:
            if window.begin < asked and told < window.end and shard % ev.r.groups in window.groups:
                yield f"shard {shard} epoch {epoch} was proposed and decided by {ev.at(told)}, {amid}"
        # A seal that is only implied may be a failover of which nobody heard.
        slack_s = WRONG_CLOCK_SLACK_S if ev.seals.skews_at(window.begin) else CLOCK_SLACK_S
        implied = ((group, time, epoch) for (group, epoch), time in ev.seals.first.items())
        for seals, slack_s in (ev.reports, slack_s), (implied, WRONG_CLOCK_SLACK_S):
            for group, time, epoch in seals:
                if group in window.groups and time < window.end:
                    if ev.r.tick(epoch) > window.begin + slack_s:
                        yield f"group {group} settled epoch {epoch} by {ev.at(time)}, {amid}"
        for shard, epochs in ev.failovers.items():
            for epoch, time in epochs.items() if shard % ev.r.groups in window.groups else ():
                if time < window.end and ev.seals.earliest_failover(shard, epoch) > window.begin:
                    yield f"shard {shard} failed over to epoch {epoch} by {ev.at(time)}, {amid}"


@rule("D12 D13 D74")
def not_before_the_tick(ev):
    """Only a proposal at once, or a failover, is decided ahead of its tick, whatever a leader's clock says."""
    implied = (
        (group, time, epoch)
        for (group, epoch), time in ev.seals.first.items()
        if not ev.is_given_up_by(group, epoch)
    )
    for group, time, epoch in ev.each("not_before_the_tick", chain(ev.reports, implied)):
        early_s = ev.r.tick(epoch) - time
        if early_s > 0 and early_s > ev.seals.slack_s(time):
            yield f"group {group} had settled epoch {epoch} at {ev.at(time)}, {early_s:.4f} s before its tick"
