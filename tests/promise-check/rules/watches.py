"""Rules for what a watch brings, and how it ends."""

import re
from bisect import bisect_right
from collections import defaultdict
from itertools import chain
from math import inf

from record import NOBODY, SOAK
from rules.calls import HARMLESS
from rules.evidence import costs_shards, news_of, total_shards
from rules.peaks import Peaks
from rules.registry import rule

BACKLOG_GAP_S = 0.025  # Keepalives are sent 50 ms apart. Closer ones were waiting to be read.
KEEPALIVES_TO_WAIT = 20  # For a Failover that others have had. They show that its server runs.


def settleds(stream):
    """Each Settled, with the epoch of its group that the watcher had before it, or 0."""
    last = dict(stream.resume_after)
    for _, is_failover, group, epoch, values in stream.news:
        if not is_failover:
            yield group, epoch, values, last.get(group, 0)
            last[group] = epoch


@rule("D14 D17 D48")
def watch_order(ev):
    """A watch begins where it was asked to, and has no gap and no repeat."""
    for stream in ev.r.streams:
        for group, epoch, _, last in ev.each("watch_order", settleds(stream)):
            if epoch != (due := last + 1 if last else stream.from_epoch or epoch):
                yield f"group {group} has epoch {epoch} in place of {due} in {ev.name(stream)}"
            elif (
                not last
                and not stream.from_epoch
                and epoch < (floor := ev.seals.known.before(group, stream.start))
            ):
                yield f"group {group} begins at epoch {epoch}, not the newest, {floor}, in {ev.name(stream)}"


def changes_left_out(ev):
    """(shard, epoch, stream) for each shard that a first Settled lacks, and each change that a later one does."""
    total = total_shards(ev)
    for stream in ev.r.streams:
        for group, epoch, values, last in ev.each("watch_complete", settleds(stream)):
            for shard in (
                ev.changes.get((group, epoch), ()) if last else range(group, total, ev.r.groups)
            ):
                if shard in values:
                    continue
                named = ev.primary(shard, epoch), ev.primary(shard, epoch - 1) if last else None
                # One that was added may not have existed.
                if shard >= ev.r.shards and (
                    named[0] is None or NOBODY in (stream.primary, None if last else named[0])
                ):
                    continue
                if stream.primary is None or stream.primary in named:
                    yield shard, epoch, stream


def wrong_beliefs(ev):
    """A server that watches only its own shards always knows exactly which those are."""
    for streams in (legs for legs in ev.watchers.values() if legs[0].primary is not None):
        held, primary = {}, streams[0].primary
        for stream, (_, is_failover, group, epoch, values) in news_of(streams):
            # What it had before it resumed is not in the record.
            if is_failover or streams[0].resume_after.get(group):
                continue
            held.update(values)
            for shard in ev.r.shards_of(group):
                truth, belief = ev.value.get((shard, epoch)), held.get(shard, (None, 0))
                if truth and truth != belief and primary in (truth[0], belief[0]):
                    if shard not in values:  # Or else `one_value` has it.
                        yield shard, epoch, stream


@rule("D18 D19")
def watch_complete(ev):
    for shard, epoch, stream in chain(changes_left_out(ev), ev.left_out, wrong_beliefs(ev)):
        yield f"shard {shard}, {ev.value.get((shard, epoch))}, is left out of epoch {epoch} in {ev.name(stream)}"


def ended_by_failover(ev, shard, epoch):
    """Earlier epochs whose primary it may have replaced. From one that has failed it passes over values that were decided at once, and a watch
    may hear of it after their Settleds."""
    lost, told = epoch - 1, ev.failovers[shard][epoch]
    while (shard, lost) in ev.value and ev.is_at_once(shard, lost, told):
        lost -= 1
        primary, since = ev.primary(shard, lost), min(told, ev.r.tick(lost)) - 2
        if ev.harmed(primary, since, told, costs_shards):
            yield lost


def epochs_that_concern(ev, shard, epoch, last):
    """Those whose primaries may be told of a Failover, by a watch that had settled `last`."""
    if ev.r.load == SOAK:
        first = min(epoch - 1, last or epoch - 70)
        return [*ended_by_failover(ev, shard, epoch), *range(max(1, first), epoch + 1)]
    # It may have been picked out just before that epoch was sent.
    return range(min(last, epoch) - 1, epoch + 1) if last else None


@rule("D19 D20")
def filter_adds_nothing(ev):
    """A watch with a filter is told only of shards that its server holds, gains or loses."""
    for stream in (stream for stream in ev.r.streams if stream.primary is not None):
        last = dict(stream.resume_after)
        for _, is_failover, group, epoch, values in ev.each("filter_adds_nothing", stream.news):
            for shard in values:
                epochs = range(max(1, epoch - 1), epoch + 1)
                if is_failover:
                    epochs = epochs_that_concern(ev, shard, epoch, last.get(group))
                if epochs and not {stream.primary, None} & {ev.primary(shard, e) for e in epochs}:
                    yield f"shard {shard} of epoch {epoch} is no business of {ev.name(stream)}"
            last[group] = last.get(group) if is_failover else epoch


@rule("D20", only=SOAK)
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


@rule("D20")
def failovers_miss_nobody(ev):
    """A watch gets a Failover if any instance since its last settled epoch names its server.

    Unlike `failover_reaches` it counts keepalives and not seconds, so it holds on any machine.
    """
    for stream in (stream for stream in ev.r.streams if stream.keepalives):
        gaps = zip([-inf, *stream.keepalives], stream.keepalives)
        fresh = [time for before, time in gaps if time - before > BACKLOG_GAP_S]
        settled = Peaks((g, time, e) for time, early, g, e, _ in stream.news if not early)
        heard = Peaks(
            (shard, time, e)
            for time, early, _, e, values in stream.news
            if early
            for shard in values
        )
        for shard, epochs in ev.failovers.items():
            for epoch, time in epochs.items():
                if (due := bisect_right(fresh, time) + KEEPALIVES_TO_WAIT - 1) >= len(fresh):
                    continue
                ev.checked["failovers_miss_nobody"] += 1
                last = settled.before(shard % ev.r.groups, fresh[due])
                # A later hop may stand for this one, since the highest epoch wins.
                if 0 < last < epoch and heard.before(shard, fresh[due]) < epoch:
                    if stream.primary in {None, *ev.primaries(shard, last, epoch)}:
                        yield f"the Failover of shard {shard} for epoch {epoch} never came in {ev.name(stream)}"


@rule("D29")
def nobody_is_fenced_out(ev):
    """A primary that follows its watch never acts by a token that another server has outdone."""
    for streams in (legs for legs in ev.watchers.values() if legs[0].primary not in (None, NOBODY)):
        own, heard, fences = streams[0].primary, defaultdict(int), defaultdict(int)
        tokens = defaultdict(dict)  # By group, and then shard.
        for _, (_, is_failover, group, epoch, values) in ev.each(
            "nobody_is_fenced_out", news_of(streams)
        ):
            held = tokens[group]
            for shard, (primary, _) in values.items():
                if epoch > heard[shard]:
                    heard[shard] = epoch
                    if primary != own:
                        held.pop(shard, None)
                    elif is_failover or shard not in held:
                        held[shard] = epoch
            for shard, token in () if is_failover else held.items():
                if (primary := ev.primary(shard, epoch)) not in (None, NOBODY, own):
                    fences[shard] = epoch
                elif primary == own and token < fences[shard]:
                    yield (
                        f"server {own} holds shard {shard} in epoch {epoch} by token {token}, "
                        f"though another server had it in epoch {fences[shard]}"
                    )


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
    """A server's own watch brings every group's new epochs, and no watch ends without a cause."""
    own = Peaks(
        ((stream.primary, group), time, epoch)
        for stream, (time, is_failover, group, epoch, _) in news_of(ev.r.streams)
        if not is_failover and stream.primary is not None and len(stream.groups) == ev.r.groups
    )
    for demand in ev.r.demands:
        for server in ev.each("watch_keeps_up", demand.watchers):
            if behind := [
                group
                for group, floor in demand.floor.items()
                if own.reached((server, group), floor + 1) > demand.end
            ]:
                yield f"server {server} heard nothing of groups {behind} from {ev.at(demand.begin)} to {ev.at(demand.end)}"
    for stream in ev.r.streams:
        allowed = stream.life and "DATA_LOSS", stream.deadline and "DEADLINE_EXCEEDED"
        if stream.ending not in (None, *HARMLESS, *allowed):
            if not (re.search("DATA_LOSS|lost", stream.ending) and reaches_a_loss(ev, stream)):
                yield f"{ev.name(stream)} ended with {stream.ending}"
