"""A small honest record of the audit's kind, and ways to change it."""

from typing import NamedTuple

from record import (
    AUDIT,
    Answer,
    Call,
    DECIDED,
    GroupStatus,
    Harm,
    Loss,
    REFUSED,
    Record,
    Restore,
    SET_DECIDED,
    Skew,
    Status,
    Stream,
    Sweep,
    UNAVAILABLE,
    UNDECIDED,
    Window,
)

FIRST, WON, LOST, NO_CANDIDATE, NONE = (0, 0), (1, 7), (2, 8), (3, 9), (0, 0)


class Settled(NamedTuple):
    """Or a Failover, which has the same parts."""

    time: float
    group: int
    epoch: int
    values: dict


def call(
    start, epoch, *answers, shard=0, value=None, at_once=False, took=0.1, code=None, early=False
):
    made = Call("Propose" if value else "Read", 0, start, (shard,), epoch, at_once or early)
    made.asked, made.deadline, made.end = (value,) if value else (), 3, start + took
    made.rows, made.error = None if code else [Answer(*answer) for answer in answers], code
    return made


def empty():
    candidates = dict.fromkeys((0, 1), frozenset({0, 1, 2}))
    return Record(1, 2, 0, 1.0, servers=4, load=AUDIT, candidates=candidates)


def honest() -> Record:
    """Epoch e ticks at e seconds. Shard 0 moves in epoch 2. Shard 1, of the same group, stays."""
    record = empty()
    record.calls = [
        call(1.5, 2, (DECIDED, 2, WON), value=WON, took=0.6),
        call(1.6, 2, (DECIDED, 2, WON), value=LOST, took=0.5),
        call(1.6, 2, (REFUSED, 2, NONE), value=NO_CANDIDATE),
        call(1.6, 99, (UNAVAILABLE, 99, NONE), value=(1, 10)),
        call(1.9, 2, (UNDECIDED, 2, NONE), took=0.5),  # Answered late, but begun in time.
        call(3.2, 0, (DECIDED, 3, WON)),
        call(3.2, 0, (DECIDED, 3, FIRST), shard=1),
        call(3.3, 9, (DECIDED, 9, (2, 11)), value=(2, 11), at_once=True),
        call(3.6, 1, (DECIDED, 1, FIRST)),
        call(3.6, 1, (DECIDED, 1, FIRST), shard=1),
        call(5.0, 0, (UNAVAILABLE, 0, NONE)),
        call(5.0, 2, (DECIDED, 2, WON)),  # A cache may serve this without a majority.
    ]
    first, moved = Settled(1.1, 0, 1, {0: FIRST, 1: FIRST}), Settled(2.1, 0, 2, {0: WON})
    watch(1, first, moved, Settled(2.9, 0, 3, {}))(record)  # A little early, by a wrong clock.
    watch(1, Settled(1.1, 0, 1, {}), moved, primary=1)(record)
    record.statuses = [Status(0, 3.5, [8, 2], [GroupStatus({0, 1, 2}, {0, 1}, {0}, 3)])]
    demand(2.5, 3.5, {0, 1}, {0})(record)
    demand(1.5, 3.5, {0, 1}, {0}, set(), {1})(record)
    record.held = record.calls[:2]
    restore(call(0, 2, (UNAVAILABLE, 2, NONE)))(record)
    record.sweeps = [Sweep(3.5, 3.9, 1, [(1, 1)])]
    record.skews = [Skew(2.5, 3.0)]
    record.starved = [Window("outage", 4.5, frozenset({0}), end=7.5)]
    return record


def adding(field, *items):
    return lambda record: getattr(record, field).extend(items)


def calls(*items):
    return adding("calls", *items)


def held(item):
    return both(calls(item), adding("held", item))


def watch(from_epoch, *settled, start=0.5, groups=(0,), failovers=(), **fields):
    news = [(n.time, False, *n[1:]) for n in settled] + [(n.time, True, *n[1:]) for n in failovers]
    news.sort(key=lambda one: one[0])
    return adding("streams", Stream(0, start, groups, from_epoch, news=news, **fields))


def early(*failovers, settled=(), **fields):
    """A watch from epoch 3."""
    return watch(3, *settled, start=3.4, failovers=failovers, early=True, **fields)


def demand(begin, end, alive, via, excused=frozenset(), watchers=(), dead_tags=()):
    terms = dict(excused=excused, watchers=watchers, dead_tags=dead_tags)
    return lambda record: record.demand_of_all("act", begin, end, alive, via, **terms)


def harm(begin, servers, over):
    return Harm("any", "server", frozenset(servers), begin, over=over)


def recovery(time, group, known_through, lost_through):
    return Loss(group, time - 0.5, 0, 0, known_through, lost_through, time, resumed=time)


def restore(*more, backup_start=1.5, first_epoch=10**8):
    first = [call(0, 1, (DECIDED, 1, FIRST), shard=shard) for shard in (0, 1)]
    return adding("restores", Restore(backup_start, [*first, *more], 2, first_epoch))


def listing(start, version, *servers, tenure=None):
    """A GetCandidates that gave this set, or a SetCandidates of this tenure that decided it."""
    made = Call(
        "GetCandidates", 0, start, (0,), deadline=3, end=start + 0.1, rows=[(version, servers)]
    )
    if tenure:
        made.method, made.rows = "SetCandidates", [(SET_DECIDED, version)]
        made.asked = ((*tenure, version - 1, servers),)
    return made


def neighbours_won():
    """Server 1 holds both shards by clients' choice from epoch 20, and loses shard 0 in 30."""
    values = {0: (1, 20), 1: (1, 21)}
    won = [call(19.5, 20, (DECIDED, 20, v), shard=s, value=v, took=0.6) for s, v in values.items()]
    epochs = [Settled(e + 0.1, 0, e, {0: (2, 0)} if e == 30 else {}) for e in range(21, 34)]
    return both(calls(*won), watch(20, Settled(20.1, 0, 20, values), *epochs, start=19))


def other_cannot_follow(record):
    record.candidates[1] = {0, 1}


def both(*changes):
    return lambda record: [change(record) for change in changes]


NARROWED = listing(2.5, 1, 1, 2, tenure=(1, 2))
EPOCH_1 = Settled(3.5, 0, 1, {0: FIRST, 1: FIRST})
EPOCH_3 = Settled(3.5, 0, 3, {0: WON, 1: FIRST})
# Shard 0 leaves server 1 for server 2 before tick 4, and comes back.
AWAY, BACK = Settled(3.6, 0, 4, {0: (2, 0)}), Settled(3.7, 0, 5, {0: (1, 0)})
WAITING = [3.71 + 0.03 * i for i in range(20)]
