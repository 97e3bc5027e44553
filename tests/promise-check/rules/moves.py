"""Rules for when the pod may move a shard, and to whom."""

from collections import Counter
from math import inf

from record import NARROWED, NOBODY, SOAK, TAGGED, UNTOUCHED
from rules.evidence import costs_shards, total_shards
from rules.registry import rule
from rules.seals import HARM_LINGERS_S, MOST_HOPS


@rule("D27")
def two_hops(ev):
    """A shard has at most two failovers ahead of their ticks."""
    for shard, epochs in ev.failovers.items():
        for time in ev.each("two_hops", epochs.values()):
            ahead = [e for e, told in epochs.items() if told <= time < ev.r.tick(e)]
            if len(ahead) > MOST_HOPS:
                ticked = time + ev.seals.slack_s(time)
                if sum(ev.r.tick(epoch) > ticked for epoch in ahead) > MOST_HOPS:
                    yield f"shard {shard} had failovers {sorted(ahead)} by {ev.at(time)}, before their ticks"


def went_to_one_that_was_back(ev, shard, epoch, window):
    """A seal that is late may be made after the steady time, and give a shard to a process that has returned since."""
    server, told = ev.value[shard, epoch][0], ev.first_told(shard, epoch)
    return ev.value.get((shard, epoch - 1), (server,))[0] != server and any(
        h.what == "process" and h.how in ("kill", "pause") and window.end <= h.undone <= told
        for h in ev.harms[server]
    )


@rule("D10 D25 D36", only=SOAK)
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


@rule("D28 D37", only=SOAK)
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


@rule("D30", only=SOAK)
def healthy_keep_shards(ev):
    for shard, epoch, (server, tag), time in taken_from_the_healthy(ev, "healthy_keep_shards"):
        is_early = epoch in ev.failovers[shard] and not was_released(ev, server, shard, epoch)
        if tag or not ev.r.failback or is_early:
            faults = sorted(
                {f"{h.how} {h.what}" for h in ev.r.harms if h.begin < time < h.over + 1}
            )
            yield f"server {server} lost shard {shard} in epoch {epoch}, at {ev.at(time)}, with no fault of its own, amid {faults}"


@rule("D30")
def clients_values_stay(ev):
    """The pod takes a client's value only from a server that it gives up, and then takes them all.

    After a needless verdict, that is all for which it had a live candidate before it saw its error.
    So unlike `healthy_keep_shards` it holds on a machine that stalls.
    """
    r = ev.r
    for (shard, epoch), (primary, tag) in ev.value.items():
        before = ev.value.get((shard, epoch - 1))
        if tag or not before or not before[1] or epoch in ev.failovers.get(shard, ()):
            continue
        if shard in r.narrowed or shard >= r.shards:
            continue
        ev.checked["clients_values_stay"] += 1
        end = r.tick(epoch) + HARM_LINGERS_S
        lately = r.tick(epoch - MOST_HOPS - 1) - HARM_LINGERS_S
        if any(begin < end and over > lately for _, begin, over in ev.seals.troubles):
            continue
        condemned = any(who == before[0] and lately < time < end for who, time in r.verdicts)
        epochs = range(epoch - MOST_HOPS - 2, epoch + MOST_HOPS + 1)
        for other in r.shards_of(shard % r.groups):
            could_follow = other not in r.narrowed and primary in (
                r.candidates.get(other) or [primary]
            )
            if condemned and not could_follow:
                continue
            kept = {ev.value.get((other, e)) for e in epochs}
            if len(kept) == 1 and (value := kept.pop()) and value[0] == before[0] and value[1]:
                yield f"epoch {epoch} took shard {shard} from {before} for {primary}, but left {other}"
                break


@rule("D47", only=SOAK)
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
def drains_spare_a_copy(ev):
    """`drained_can_stop` cannot show this, since the pod owes no primary to a shard whose candidates are all dead."""
    for drains in ev.r.drains:
        at_stake = (item for item in drains.candidates.items() if item[1] <= drains.rivals)
        for shard, servers in ev.each("drains_spare_a_copy", at_stake):
            if servers & drains.passed and len(servers - drains.passed) < ev.r.min_copies:
                yield f"the drains of {sorted(drains.passed)} had passed at {ev.at(drains.time)}, though shard {shard} has only {sorted(servers)}"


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
