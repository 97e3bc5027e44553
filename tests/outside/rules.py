"""The promises, as rules over a record. Each yields a sentence for every breach that it finds."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import accumulate
from math import inf

from evidence import HARM_LINGERS_S, MOST_HOPS, Evidence, failovers_of
from record import (
    DECIDED,
    NO_PRIMARY,
    REFUSED,
    UNAVAILABLE,
    UNDECIDED,
    Answer,
    Call,
    Demand,
    Listing,
    Record,
    Shape,
    Watch,
)

CLOCK_SLACK_S = 0.25  # A process follows its neighbours' clocks only to within a few beats.
TRUE_CLOCK_SLACK_S = 0.0002  # For reading the wall clock beside the monotonic one.
BACKLOG_GAP_S = 0.025  # Keepalives are sent 50 ms apart. Closer ones were waiting to be read.
KEEPALIVES_TO_WAIT = 20  # For a Failover that others have had. They show that its server runs.
MAX_ACCESSORS = 8
YEAR_S = 365 * 24 * 3600
HARMLESS_CODES = {"OK", "UNAVAILABLE", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED", "CANCELLED"}

Breaches = Iterator[str]
RULES: list[Callable[[Evidence], Breaches]] = []


def rule(function):
    RULES.append(function)
    return function


def check(record: Record) -> dict[str, list[str]]:
    """The breaches of each rule that has any."""
    evidence = Evidence(record)
    found = {function.__name__: list(function(evidence)) for function in RULES}
    return {name: breaches for name, breaches in found.items() if breaches}


def entries(ev: Evidence) -> Iterator[tuple[Call, int, Answer]]:
    for call in ev.record.calls:
        for shard, answer in zip(call.shards, call.answers):
            yield call, shard, answer


def told(call: Call, shard: int, answer: Answer) -> str:
    verb = "proposal" if call.values else "read"
    return (
        f"server {call.server} answered a {verb} of shard {shard}, epoch {call.epoch} "
        f"({call.start:.3f} to {call.end:.3f} s) with {answer}"
    )


@rule
def one_value(ev: Evidence) -> Breaches:
    """Promises 1 to 3: whoever is told of an instance, whenever and however, is told the same."""
    for seen in ev.sightings():
        first = ev.first[seen.shard, seen.epoch]
        if seen.value != first.value:
            yield f"{first}, but {seen}"


@rule
def proposed(ev: Evidence) -> Breaches:
    """Promise 1: a value is a client's for that instance, the one before, or a failover's."""
    for seen in ev.first.values():
        primary, tag = seen.value
        before = ev.value(seen.shard, seen.epoch - 1)
        if ev.given_up(seen.shard % ev.shape.groups, seen.epoch - 1):
            before = None
        proposal = ev.proposals.get(tag)
        if primary != NO_PRIMARY and primary not in ev.shape.candidates[seen.shard]:
            yield f"{seen} names no candidate"
        elif tag == 0:
            if before and before[0] == primary and before[1] != 0:
                if not ev.may_be_failover(seen.shard, seen.epoch):  # To the server's next life.
                    yield f"{seen} has lost the tag of {before}"
        elif not proposal or (proposal.shard, proposal.value) != (seen.shard, seen.value):
            yield f"nobody proposed {seen}"
        elif proposal.refused:
            yield f"{seen} was refused"
        elif proposal.call.start > seen.at or proposal.call.epoch > seen.epoch:
            yield f"{seen} came before its proposal"
        elif proposal.call.epoch < seen.epoch and before not in (None, seen.value):
            yield f"{seen} was proposed for epoch {proposal.call.epoch}, and follows {before}"


@rule
def has_its_turn(ev: Evidence) -> Breaches:
    """A proposal of a live primary that its leader holds loses only to a rival, however late."""
    for call in ev.record.held:
        for shard, answer in zip(call.shards, call.answers):
            winner = ev.proposals.get(answer.value[1])
            if answer.outcome == DECIDED and not (winner and winner.call.epoch == call.epoch):
                yield f"{told(call, shard, answer)}, which nobody proposed for that epoch"


@rule
def never_stale(ev: Evidence) -> Breaches:
    """Promise 3: a call that begins after anyone was told of a decision does not deny it."""
    for call, shard, answer in entries(ev):
        if answer.outcome == UNDECIDED or (call.epoch == 0 and answer.outcome == DECIDED):
            sealed = ev.sealed_before(shard % ev.shape.groups, call.start)
            first = ev.first.get((shard, call.epoch))
            if answer.outcome == DECIDED:
                stale = answer.epoch < sealed
            else:
                stale = 0 < sealed >= call.epoch or (first and first.at < call.start)
            if stale:
                yield f"{told(call, shard, answer)}; known: epoch {sealed} settled, {first}"


@rule
def early_reads_never_stale(ev: Evidence) -> Breaches:
    """An early read gives no older epoch than a Failover, or another early read, had given."""
    told_of = defaultdict(list)
    for shard, epochs in ev.failovers.items():
        told_of[shard] += ((at, epoch) for epoch, at in epochs.items())
    answers = [
        (call, shard, answer)
        for call, shard, answer in entries(ev)
        if call.early and call.epoch == 0 and answer.outcome == DECIDED
    ]
    for call, shard, answer in answers:
        told_of[shard].append((call.end, answer.epoch))
    highest = {}
    for shard, times in told_of.items():
        times.sort()
        highest[shard] = [0, *accumulate((epoch for _, epoch in times), max)]
    for call, shard, answer in answers:
        in_force = highest[shard][bisect_left(told_of[shard], (call.start, 0))]
        if answer.epoch < in_force:
            yield f"{told(call, shard, answer)}, early; epoch {in_force} was known to be in force"


def read_in(ev: Evidence, sweep):
    """Each instance that a call of this sweep found decided, with the call."""
    for call, shard, answer in entries(ev):
        if answer.outcome == DECIDED and sweep.start <= call.start <= sweep.end:
            yield call, (shard, answer.epoch)


@rule
def kept(ev: Evidence) -> Breaches:
    """Promises 2 and 3: after all the faults, fresh processes can still read all of history."""
    for sweep in ev.record.sweeps:
        read = {instance for _, instance in read_in(ev, sweep)}
        for epoch in range(1, sweep.through + 1):
            missing = [
                shard
                for shard in range(ev.shape.shards)
                if (shard, epoch) not in read
                and not ev.given_up(shard % ev.shape.groups, epoch, sweep.start)
            ]
            if missing:
                yield f"at {sweep.end:.3f} s, epoch {epoch} of shards {missing[:5]} is unreadable"


@rule
def kept_for_lone_reads(ev: Evidence) -> Breaches:
    """They can also read it one instance at a time."""
    for sweep in ev.record.sweeps:
        read = {instance for call, instance in read_in(ev, sweep) if len(call.shards) == 1}
        for shard, epoch in sweep.alone:
            lost = ev.given_up(shard % ev.shape.groups, epoch, sweep.start)
            if (shard, epoch) not in read and not lost:
                yield f"at {sweep.end:.3f} s, epoch {epoch} of shard {shard} was not read alone"


def meets(shape: Shape, demand: Demand, shard: int, answer: Answer) -> bool:
    """Whether this is a decision since the demand began, for a live primary if there can be one."""
    allowed = shape.candidates[shard] & demand.live
    if allowed <= demand.adrift or shard in shape.narrowed:
        allowed.add(NO_PRIMARY)
    return (
        answer.outcome == DECIDED
        and shape.tick(answer.epoch) > demand.start
        and answer.value[0] in allowed
        and answer.value[1] not in demand.dead_tags
    )


@rule
def progress(ev: Evidence) -> Breaches:
    """Promise 4: with a majority of memories, any live process settles and fails over all."""
    for demand in ev.record.demands:
        waiting = set(range(ev.shape.shards))
        for call in ev.record.calls:
            in_time = demand.start <= call.end <= demand.end
            if in_time and call.epoch == 0 and not call.early and call.server in demand.via:
                waiting -= {
                    shard
                    for shard, answer in zip(call.shards, call.answers)
                    if meets(ev.shape, demand, shard, answer)
                }
        if waiting:
            groups = sorted({shard % ev.shape.groups for shard in waiting})
            yield f"{len(waiting)} shards of groups {groups} got no live primary during {demand}"


def slack_s(ev: Evidence, at: float) -> float:
    """How long before its tick an epoch may settle at that time."""
    skews = [skew for skew in ev.record.skews if skew.start < at < skew.end + CLOCK_SLACK_S]
    return max((skew.ahead_s + CLOCK_SLACK_S for skew in skews), default=TRUE_CLOCK_SLACK_S)


def earliest_failover(ev: Evidence, shard: int, epoch: int) -> float:
    """Before then it would have been a hop too many. Values decided at once may be passed over."""
    for _ in range(MOST_HOPS):
        epoch -= 1
        while epoch > 0 and (ev.is_at_once(shard, epoch) or not ev.value(shard, epoch)):
            epoch -= 1
    return ev.shape.tick(epoch) - CLOCK_SLACK_S


@rule
def no_guess(ev: Evidence) -> Breaches:
    """Promises 2 and 5: without a majority nothing is decided, nor called undecided or newest."""
    for outage in ev.record.outages:
        for call, shard, answer in entries(ev):
            if (
                outage.start < call.start
                and call.end < outage.end
                and shard % ev.shape.groups in outage.groups
                and (answer.outcome == UNDECIDED or (answer.outcome == DECIDED and call.epoch == 0))
            ):
                yield f"{told(call, shard, answer)} during {outage}"
        for seen in ev.first.values():
            if seen.at < outage.end and seen.shard % ev.shape.groups in outage.groups:
                proposal = ev.proposals.get(seen.value[1])
                if proposal and proposal.call.start > outage.start:
                    yield f"{seen} was proposed and decided during {outage}"
        for (group, epoch), at in ev.seals.items():
            if (
                group in outage.groups
                and at < outage.end
                and ev.shape.tick(epoch) > outage.start + CLOCK_SLACK_S
            ):
                yield f"group {group} settled epoch {epoch} during {outage}"
        for shard, epochs in ev.failovers.items():
            for epoch, at in epochs.items() if shard % ev.shape.groups in outage.groups else ():
                if at < outage.end and earliest_failover(ev, shard, epoch) > outage.start:
                    yield f"shard {shard} failed over to epoch {epoch} during {outage}"


@rule
def not_before_the_tick(ev: Evidence) -> Breaches:
    """Only a proposal at once, or a failover, is decided ahead of its tick, whatever a leader's clock says."""
    for (group, epoch), at in ev.seals.items():
        early_s = ev.shape.tick(epoch) - at
        if early_s > slack_s(ev, at):
            if not ev.given_up(group, epoch):
                yield f"group {group} settled epoch {epoch} {early_s:.4f} s early"


@rule
def few_hops(ev: Evidence) -> Breaches:
    """A shard has at most two failovers ahead of their ticks."""
    for shard, epochs in ev.failovers.items():
        for at in set(epochs.values()):
            ticked = at + slack_s(ev, at)
            ahead = [e for e, known in epochs.items() if known <= at and ev.shape.tick(e) > ticked]
            if len(ahead) > MOST_HOPS:
                yield f"at {at:.3f} s, shard {shard} had failed over to epochs {ahead}"


@rule
def clients_values_stay(ev: Evidence) -> Breaches:
    """The pod takes a client's value only from a server that it gives up, and then takes them all.

    After a needless verdict, that is all for which it had a live candidate before it saw its error.
    """
    for _, shard, epoch, (primary, tag) in ev.first.values():
        before, tick = ev.value(shard, epoch - 1), ev.shape.tick(epoch)
        if tag != 0 or not before or before[1] == 0 or epoch in ev.failovers.get(shard, ()):
            continue
        if shard in ev.shape.narrowed:
            continue
        end = tick + HARM_LINGERS_S
        lately = tick - ev.shape.tick(MOST_HOPS + 1) - HARM_LINGERS_S
        if any(h.start < end and (h.end or inf) > lately for h in ev.record.harms):
            continue
        condemned = any(who == before[0] and lately < at < end for who, at in ev.record.verdicts)
        for other in ev.shape.shards_of(shard % ev.shape.groups):
            could_follow = other not in ev.shape.narrowed and primary in ev.shape.candidates[other]
            if condemned and not could_follow:
                continue
            kept = {ev.value(other, e) for e in range(epoch - MOST_HOPS - 2, epoch + MOST_HOPS + 1)}
            if len(kept) == 1 and (value := kept.pop()) and value[0] == before[0] and value[1] != 0:
                yield f"epoch {epoch} took shard {shard} from {before} for {primary}, but left {other}"
                break


@rule
def watches_in_order(ev: Evidence) -> Breaches:
    """A watch begins where it was asked to, with every shard, and has no gap and no repeat."""
    for watch in ev.record.watches:
        last: dict[int, int] = {}
        for at, group, epoch, values in watch.settled:
            what = f"a watch from {watch.from_epoch} got group {group}, epoch {epoch} at {at:.3f} s"
            shards = set(ev.shape.shards_of(group))
            if group not in watch.groups or not shards.issuperset(values):
                yield f"{what}, with shards that it did not ask for"
            elif group in last:
                if epoch != last[group] + 1:
                    yield f"{what}, after epoch {last[group]}"
            elif watch.primary is None and len(values) != len(shards):
                yield f"{what} first, without all its shards"
            elif watch.from_epoch not in (0, epoch):
                yield f"{what} first"
            elif watch.from_epoch == 0 and epoch < ev.sealed_before(group, watch.start):
                yield f"{what} first, which was not the newest"
            last[group] = epoch


@rule
def filters_miss_nothing(ev: Evidence) -> Breaches:
    """A server that watches only its own shards always knows exactly which those are."""
    for watch in ev.record.watches:
        if watch.primary is None:
            continue
        held = {}
        for _, group, epoch, values in watch.settled:
            held.update(values)
            for shard in ev.shape.shards_of(group):
                truth, belief = ev.value(shard, epoch), held.get(shard, (NO_PRIMARY, 0))
                if truth and truth != belief and watch.primary in (truth[0], belief[0]):
                    yield (
                        f"server {watch.primary} believes {belief} of shard {shard} in epoch "
                        f"{epoch}, which decided {truth}"
                    )


@rule
def filters_add_nothing(ev: Evidence) -> Breaches:
    """It is told only of shards that it holds, gains or loses."""
    for watch in ev.record.watches:
        for _, _, epoch, values in watch.settled if watch.primary is not None else ():
            for shard, value in values.items():
                before = ev.value(shard, epoch - 1)
                if before and watch.primary not in (before[0], value[0]):
                    yield f"server {watch.primary} was told of shard {shard} in epoch {epoch}"


def last_settled_of(watch: Watch) -> Callable[[int, float], int]:
    """Gives the last epoch that it had of a group before a time, or 0."""
    groups = defaultdict(lambda: [(-inf, 0)])
    for at, group, epoch, _ in watch.settled:
        groups[group].append((at, epoch))
    return lambda group, time: groups[group][bisect_left(groups[group], (time, 0)) - 1][1]


def primaries_of(ev: Evidence, shard: int, first: int, last: int) -> set[int | None]:
    """None stands for that of an instance which nobody was told of."""
    return {(ev.value(shard, epoch) or [None])[0] for epoch in range(first, last + 1)}


@rule
def failovers_miss_nobody(ev: Evidence) -> Breaches:
    """A watch gets a Failover if any instance since its last settled epoch names its server."""
    for watch in (watch for watch in ev.record.watches if watch.keepalives):
        got, last_settled = defaultdict(list), last_settled_of(watch)
        gaps = zip([-inf, *watch.keepalives], watch.keepalives)
        fresh = [at for before, at in gaps if at - before > BACKLOG_GAP_S]
        for seen in failovers_of(watch):
            got[seen.shard].append(seen)
        for shard, epochs in ev.failovers.items():
            for epoch, at in epochs.items():
                due = bisect_right(fresh, at) + KEEPALIVES_TO_WAIT - 1
                if due >= len(fresh):
                    continue
                by = fresh[due]
                last = last_settled(shard % ev.shape.groups, by)
                # A later hop may stand for this one, since the highest epoch wins.
                told_of_it = any(seen.epoch >= epoch and seen.at < by for seen in got[shard])
                if last and last < epoch and not told_of_it:
                    if watch.primary in {None, *primaries_of(ev, shard, last, epoch)}:
                        yield f"the watch of {watch.primary} missed shard {shard}, epoch {epoch}"


@rule
def failovers_bother_nobody(ev: Evidence) -> Breaches:
    """And only then, if it asked for that group, and for `early`. A Failover names a server."""
    for watch in ev.record.watches:
        last_settled = last_settled_of(watch)
        for at, group, epoch, values in watch.failovers:
            what = f"the watch of {watch.primary} got a Failover of group {group} at {at:.3f} s"
            if not watch.early or group not in watch.groups:
                yield f"{what}, unasked"
            elif not set(ev.shape.shards_of(group)).issuperset(values):
                yield f"{what}, with another's shards"
            elif any(primary == NO_PRIMARY for primary, _ in values.values()):
                yield f"{what}, to nobody"
            elif watch.primary is not None and (last := last_settled(group, at)):
                # It may have been picked out just before that epoch was sent.
                for shard in values:
                    named = primaries_of(ev, shard, min(last, epoch) - 1, epoch)
                    if not named & {None, watch.primary}:
                        yield f"{what}, with shard {shard}, which was with {named}"


@rule
def nobody_is_fenced_out(ev: Evidence) -> Breaches:
    """A primary that follows its watch never acts by a token that another server has outdone."""
    for watch in (watch for watch in ev.record.watches if watch.primary is not None):
        words = [(word, False) for word in watch.settled] + [(w, True) for w in watch.failovers]
        heard, tokens = defaultdict(int), defaultdict(dict)  # Tokens are by group, and then shard.
        fences = defaultdict(int)
        for (_, group, epoch, values), is_failover in sorted(words, key=lambda pair: pair[0].at):
            held = tokens[group]
            for shard, (primary, _) in values.items():
                if epoch > heard[shard]:
                    heard[shard] = epoch
                    if primary != watch.primary:
                        held.pop(shard, None)
                    elif is_failover or shard not in held:
                        held[shard] = epoch
            for shard, token in () if is_failover else held.items():
                (primary,) = primaries_of(ev, shard, epoch, epoch)
                if primary not in (None, NO_PRIMARY, watch.primary):
                    fences[shard] = epoch
                elif primary == watch.primary and token < fences[shard]:
                    yield (
                        f"server {primary} holds shard {shard} in epoch {epoch} by token {token}, "
                        f"though another server had it in epoch {fences[shard]}"
                    )


@rule
def watches_keep_up(ev: Evidence) -> Breaches:
    """Promise 4, as a server sees it: its own watch brings every group's new epochs."""
    for demand in ev.record.demands:
        for server in demand.watchers:
            behind = set(range(ev.shape.groups)) - {
                group
                for watch in ev.record.watches
                if watch.primary == server and len(watch.groups) == ev.shape.groups
                for at, group, epoch, _ in watch.settled
                if at <= demand.end and ev.shape.tick(epoch) > demand.start
            }
            if behind:
                yield f"server {server} heard nothing of groups {sorted(behind)} during {demand}"


def listings_by_shard(ev: Evidence) -> dict[int, list[Listing]]:
    found = defaultdict(list)
    for listing in ev.record.listings:
        found[listing.shard].append(listing)
    return found


def version_known(listings: list[Listing], time: float) -> int:
    return max((listing.version for listing in listings if listing.known_at < time), default=0)


def repeats_a_rival(listing: Listing, listings: list[Listing]) -> bool:
    """Whether a rival, with another token, had just made this very change. That is DECIDED too."""
    return listing.version == version_known(listings, listing.start) and any(
        (other.version, other.servers) == (listing.version, listing.servers)
        and other.tenure not in (None, listing.tenure)
        and other.start < listing.start
        for other in listings
    )


@rule
def candidates_in_order(ev: Evidence) -> Breaches:
    """Each version of a shard's candidates is one list that was asked for, and none goes back."""
    for listings in listings_by_shard(ev).values():
        asked = {(listing.version, listing.servers) for listing in listings if listing.tenure}
        first = {}
        for listing in (listing for listing in listings if listing.known_at < inf):
            if first.setdefault(listing.version, listing).servers != listing.servers:
                yield f"{first[listing.version]}, but {listing}"
            elif listing.version and (listing.version, listing.servers) not in asked:
                yield f"nobody asked for {listing}"
            elif listing.version < version_known(listings, listing.start) + bool(listing.tenure):
                if not repeats_a_rival(listing, listings):
                    yield f"{listing} began when a later version was known"


@rule
def only_primaries_narrow(ev: Evidence) -> Breaches:
    """A SetCandidates of a tenure that had ended before the call is not decided."""
    for listing in ev.record.listings:
        if listing.tenure and listing.known_at < inf:
            (primary, token), shard = listing.tenure, listing.shard
            settled = ev.sealed_before(shard % ev.shape.groups, listing.start)
            if primaries_of(ev, shard, token, settled) - {None, primary}:
                yield f"{listing} was decided, though another had the shard by epoch {settled}"


@rule
def stale_copies_gain_nothing(ev: Evidence) -> Breaches:
    """A shard goes only to a server of a list that can have been in force when that was decided."""
    by_shard = listings_by_shard(ev)
    for seen in ev.first.values():
        listings, before = by_shard.get(seen.shard), ev.value(seen.shard, seen.epoch - 1)
        if not listings or ev.given_up(seen.shard % ev.shape.groups, seen.epoch):
            continue
        if ev.is_at_once(seen.shard, seen.epoch):
            since = ev.proposals[seen.value[1]].call.start
        elif before and seen.value[0] not in (before[0], NO_PRIMARY):
            since = earliest_failover(ev, seen.shard, seen.epoch) - slack_s(ev, seen.at)
        else:
            continue
        if (version := version_known(listings, since)) and not any(
            listing.version >= version and listing.start < seen.at
            for listing in listings
            if seen.value[0] in listing.servers
        ):
            yield f"{seen} names a server that version {version} of its candidates had left out"


@rule
def coming_primaries_stay(ev: Evidence) -> Breaches:
    """No list is decided that leaves out the primary of a value decided at once for later."""
    by_shard = listings_by_shard(ev)
    for seen in ev.first.values():
        if seen.shard in by_shard and ev.is_at_once(seen.shard, seen.epoch):
            until = earliest_failover(ev, seen.shard, seen.epoch) - slack_s(ev, seen.at)
            for listing in by_shard[seen.shard]:
                if listing.tenure and seen.at < listing.start and listing.known_at < until:
                    if seen.value[0] not in listing.servers:
                        yield f"{listing} was decided after {seen}"


@rule
def restored_faithfully(ev: Evidence) -> Breaches:
    """A restored pod has all that had settled, decides nothing again, and is a year ahead."""
    for restore in ev.record.restores:
        if ev.shape.tick(restore.first_epoch - restore.through) < YEAR_S:
            yield f"the restored pod has settled epoch {restore.first_epoch}"
        read = set()
        for call in restore.calls:
            for shard, answer in zip(call.shards, call.answers):
                if answer.outcome == DECIDED and answer.value == ev.value(shard, call.epoch):
                    read.add((shard, call.epoch))
                elif answer.outcome not in (UNAVAILABLE, REFUSED):
                    yield f"restored {told(call, shard, answer)}"
        for group in range(ev.shape.groups):
            for epoch in range(1, ev.sealed_before(group, restore.backup_start) + 1):
                if any((shard, epoch) not in read for shard in ev.shape.shards_of(group)):
                    yield f"the restored pod lacks epoch {epoch} of group {group}"


@rule
def answers_well_formed(ev: Evidence) -> Breaches:
    """An entry for each shard, of the epoch asked for, with an outcome that the call can have."""
    for call in ev.record.calls:
        if call.code not in HARMLESS_CODES:
            yield f"server {call.server} failed a call with {call.code} at {call.end:.3f} s"
        elif call.code == "OK" and len(call.answers) != len(call.shards):
            yield f"server {call.server} gave {len(call.answers)} entries for {len(call.shards)}"
    for call, shard, answer in entries(ev):
        if answer.outcome not in (DECIDED, UNAVAILABLE, REFUSED if call.values else UNDECIDED) or (
            answer.outcome == DECIDED and call.epoch not in (0, answer.epoch)
        ):
            yield told(call, shard, answer)
    for watch in ev.record.watches:
        recovered = any(r.group in watch.groups for r in ev.record.recoveries)
        for at, code in watch.endings:
            if code not in HARMLESS_CODES - {"OK"} and not (code == "DATA_LOSS" and recovered):
                yield f"a watch ended with {code} at {at:.3f} s"


@rule
def refusals_have_cause(ev: Evidence) -> Breaches:
    """Only a proposal that names no candidate is refused, however far off its epoch is."""
    for call, shard, (primary, _), refused in ev.proposals.values():
        if refused and primary in ev.shape.candidates[shard] and shard not in ev.shape.narrowed:
            yield f"server {call.server} refused {primary} for shard {shard}, epoch {call.epoch}"


@rule
def losses_are_owned(ev: Evidence) -> Breaches:
    """Recovery keeps what its memories hold, and what it gives up stays unavailable."""
    for recovery in ev.record.recoveries:
        swept = max((s.through for s in ev.record.sweeps if s.end < recovery.at), default=0)
        if recovery.known_through < swept:
            yield f"{recovery} gave up epochs that every memory held"
    for call, shard, answer in entries(ev):
        group, epoch = shard % ev.shape.groups, call.epoch or answer.epoch
        if answer.outcome not in (DECIDED, UNDECIDED) or not ev.given_up(group, epoch, call.start):
            continue
        # A value that was decided ahead of its seal is kept, if the log that survives has it.
        since = ev.asked_for_at(shard, epoch, answer.value) if answer.outcome == DECIDED else None
        if since is None or ev.given_up(group, epoch, since):
            yield f"{told(call, shard, answer)}, though that epoch was given up"


@rule
def status_is_sound(ev: Evidence) -> Breaches:
    """No memory has over 8 remote accessors, and only a member that votes is whole."""
    for status in ev.record.statuses:
        if max(status.accessors) > MAX_ACCESSORS:
            yield f"at {status.at:.3f} s the memories had {status.accessors} accessors"
        for group in status.groups:
            if not group.whole <= group.voting <= group.memories:
                yield f"at {status.at:.3f} s server {status.server} showed {group}"


@rule
def no_mishap(ev: Evidence) -> Breaches:
    """No program ends by itself, and every memory that returns becomes whole again."""
    yield from ev.record.mishaps
