"""Rules for progress, and for what the pod says of its own health."""

from math import inf

from rules.registry import rule


def unserved(ev, demand):
    """The shards that did not meet it. If it names the servers to ask, their answers decide."""
    if not demand.via:
        return [shard for shard in demand.seen if not demand.is_met(shard, ev.r.groups)]
    waiting = set(range(ev.r.shards))
    for call in ev.answered:
        if demand.begin <= call.end <= demand.end and call.server in demand.via:
            if not call.epoch and not call.flag:
                rows = zip(call.shards, call.rows)
                waiting -= {s for s, row in rows if s in waiting and demand.is_met_by(ev.r, s, row)}
    return sorted(waiting)


@rule("B6 B10 D10 D25 D26 D31 D36 D62 D63 D66 D67 D69 D74 D75 D76 D79 D81")
def progress(ev):
    """With a majority of memories, any live process settles and fails over all."""
    for demand in ev.each("progress", (demand for demand in ev.r.demands if demand.end < inf)):
        if unmet := unserved(ev, demand):
            seen = demand.seen.get(unmet[0])
            yield (
                f"in '{demand.label}', from {ev.at(demand.begin)} to {ev.at(demand.end)}, {len(unmet)} shards of groups "
                f"{sorted({s % ev.r.groups for s in unmet})[:12]} were not served: shard {unmet[0]} "
                + f"had (epoch, primary, candidates) {seen}, and " * bool(seen)
                + f"needed an epoch above {demand.floor[unmet[0] % ev.r.groups]}; alive {sorted(demand.alive)}"
            )


@rule("B11 D70")
def few_accessors(ev):
    for status in ev.each("few_accessors", ev.r.statuses):
        if max(status.accessors) > 8:
            yield f"at {ev.at(status.time)} the memories had {status.accessors} remote accessors"


@rule("D60")
def status_is_sound(ev):
    """Only a member votes, and only one that votes is whole."""
    for status in ev.each("status_is_sound", ev.r.statuses):
        for group in status.groups:
            if not group.whole <= group.voting <= group.memories:
                yield f"at {ev.at(status.time)} server {status.server} showed {group}"


@rule("D180")
def broken_paths_are_named(ev):
    for trial in ev.each("broken_paths_are_named", (t for t in ev.r.trials if t.broken)):
        if missed := sorted(trial.broken - trial.named):
            yield f"server {trial.server} passed the broken paths {missed[:8]} at {ev.at(trial.end)}"


@rule("D180")
def good_paths_pass(ev):
    steady = (trial for trial in ev.r.trials if not ev.harmed(None, trial.begin, trial.end))
    for trial in ev.each("good_paths_pass", steady):
        if wrong := sorted(trial.named - trial.broken):
            yield f"server {trial.server} called the paths {wrong[:8]} broken at {ev.at(trial.end)}"
