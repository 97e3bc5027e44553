"""Rules for the tables of the shipped libraries."""

from math import inf

from rules.registry import rule
from rules.seals import CLOCK_SLACK_S

TABLE_LAG_S = 2 + 1  # `stale_after`, and a second for the library's idea of the time.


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


def memories_between(ev, group, begin, end):
    """The group's memories by each Status of that time, and by the nearest one before and after it."""
    shown = [(s.time, s.groups[group].memories) for s in ev.r.statuses if group < len(s.groups)]
    first = max((time for time, memories in shown if memories and time <= begin), default=begin)
    last = min((time for time, memories in shown if memories and time >= end), default=end)
    return {server for time, memories in shown if first <= time <= last for server in memories}


def is_held_back(ev, look):
    """While the clock of one of a group's own memories is wrong, an epoch's age counts from when anyone was first told of it."""
    group = look.shard % ev.r.groups
    first_told = ev.settled.reached(group, look.epoch)
    return first_told < inf and any(
        (harm.how, harm.what) == ("skew", "memory")
        and harm.begin <= first_told <= harm.over
        and look.time - first_told <= 2 * ev.r.epoch_s + TABLE_LAG_S
        and harm.servers & memories_between(ev, group, ev.r.tick(look.epoch), first_told)
        for harm in ev.r.harms
    )


@rule("D53")
def table_is_current(ev):
    for look in ev.each("table_is_current", ev.r.looks):
        lag = look.time - ev.r.tick(look.epoch + 2)
        if lag > TABLE_LAG_S and not is_held_back(ev, look):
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
