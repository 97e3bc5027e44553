"""A small sound record of the soak's kind, and ways to change it."""

from record import (
    Call,
    DECIDED,
    Demand,
    Drains,
    GroupStatus,
    Harm,
    Listed,
    Look,
    Loss,
    NARROWED,
    NOBODY,
    Record,
    Restore,
    SET_CONFLICT,
    SET_DECIDED,
    Said,
    Served,
    Status,
    Stream,
    Sweep,
    TAGGED,
    UNAVAILABLE,
    UNTOUCHED,
    Window,
)

A, B, OWN = (0, 7), (1, 8), (1, 0)  # Two clients' values, and one of the pod's.
REJOINED = ("GAINED", 2, 1, (0,)), ("out_of_sync", 0, 0, (1,)), ("change", 2, 1, (0, 1))


def sound():
    """One group of four shards, one of each kind, which all stay with server 0 through epochs 1 to 20. Epoch e ticks at e."""
    r = Record(groups=1, shards=4, genesis=0, epoch_s=1, end=100, candidates={3: frozenset({0, 1})})
    r.narrowed = {NARROWED}
    propose(r, 0.1, TAGGED, 1, A, DECIDED)
    values = {0: (0, 0), TAGGED: A, 2: (0, 0), 3: (0, 0)}
    r.streams.append(
        Stream(
            0,
            0,
            (0,),
            news=[(e + 0.01, False, 0, e, values if e == 1 else {}) for e in range(1, 21)],
        )
    )
    r.sweeps.append(Sweep(50, asked=20))
    r.calls += [
        Call(
            "Read", 0, 51, tuple(values), e, end=52, rows=[(DECIDED, e, v) for v in values.values()]
        )
        for e in range(1, 21)
    ]
    return r


def read(r, time, shard, epoch, outcome, value=(0, 0), got=None, early=False, took=0.01):
    r.calls.append(
        Call(
            "Read",
            0,
            time,
            (shard,),
            epoch,
            early,
            end=time + took,
            rows=[(outcome, got or epoch, value)],
        )
    )


def propose(r, time, shard, epoch, value, outcome, won=None):
    r.calls.append(
        Call(
            "Propose",
            0,
            time,
            (shard,),
            epoch,
            True,
            (value,),
            end=time + 0.01,
            rows=[(outcome, epoch, won or value)],
        )
    )


def narrow(r, time, primary, token, version, servers, verdict, life=None):
    r.calls.append(
        Call(
            "SetCandidates",
            0,
            time,
            (NARROWED,),
            asked=((primary, token, version, servers),),
            end=time + 0.01,
            rows=[(verdict, version + 1)],
            life=life,
        )
    )


def serve(r, *talk, shard=NARROWED):
    """A run of server 0. Each is (kind, token, version, servers)."""
    said = [Said(5, kind, shard, *rest) for kind, *rest in talk]
    r.served.append(Served(0, "Python", talk=said))


def dropped_before_the_answer(r):
    """The daemon sees the set that it asked for, and asks for the next before the first one's DECIDED."""
    shown, answer = ("CHANGED", 2, 2, (0, 1)), ("DECIDED", 2, 2, (0, 1))
    serve(r, *REJOINED, shown, ("change", 2, 2, (0,)), answer, ("CHANGED", 2, 3, (0,)))


def dropped_unseen(r, version=0, token=2):
    """A shard that is not taken over loses a copy that its daemon has called out of sync."""
    gain, change = ("GAINED", token, version, (0, 1)), ("CHANGED", token, version + 1, (0,))
    serve(r, gain, REJOINED[1], change, shard=UNTOUCHED)
    r.served[-1].tokens.append((UNTOUCHED, token))


def not_taken_over(r, *lists):
    """That, in a second run, and after these lists of an operator's."""
    r.lists += [Listed(UNTOUCHED, servers, time, time + 0.5) for time, servers in enumerate(lists)]
    serve(r)
    dropped_unseen(r)


def first_run_drops(r, left, early_by=0):
    """It may have spoken so long before it read of the gain."""
    dropped_unseen(r)
    r.served[-1].talk[1].time -= early_by
    r.served[-1].talk.sort(key=lambda said: said.time)
    r.calls.append(Call("GetCandidates", 0, 6, (UNTOUCHED,), end=6.1, rows=[left]))


def handed_over(r, *talk):
    """Server 0 is drained, and server 1 gains its shard at 5 s. Each of `talk` is (time, kind)."""
    said = [Said(time, kind, UNTOUCHED, 98, within_s=1) for time, kind in ((1, "GAINED"), *talk)]
    r.served.append(Served(0, "Python", talk=said))
    r.served.append(Served(1, "Python", talk=[Said(5, "GAINED", UNTOUCHED, 99)]))
    r.handing_over.append(window({0}, 4, 6))


def asked_twice(r, drops_first, *heard):
    """Server 0 asks for a copy on server 1, and calls it out of sync. Each of `heard` is (kind, version, servers)."""
    asked = REJOINED[1:] if drops_first else REJOINED[:0:-1]
    serve(r, REJOINED[0], *asked, *((kind, 2, *rest) for kind, *rest in heard))
    for number, said in enumerate(r.served[-1].talk):
        said.time += number / 100
    r.asked_twice.append(window((), 5.005, 6))


def drained(r, *passed):
    r.drains.append(Drains(5, frozenset({0, 1, 2}), frozenset(passed), {3: frozenset({0, 1})}))


def orphaned(r, candidates):
    """A shard has no primary while servers 0 and 1 live, and 1 is drained."""
    seen, alive = {0: (9, NOBODY, candidates)}, frozenset({0, 1})
    r.demands.append(Demand("drain", 5, {0: 5}, alive, seen, 9, excused=frozenset({1})))


def moved_in_a_restart(r, shard, value, end):
    """The move is known at 9.01 s."""
    r.harms.append(Harm("pause", "process", frozenset({0}), 8, 8.5, 30))
    move(r, shard, 9, value)
    r.restarts.append(Window("restart", 2, frozenset({0}), end=end))


def called_new(r, version):
    """Its primary has set version 3."""
    narrow(r, 5, 0, 4, 2, (0, 1), SET_DECIDED)
    r.called_new[NARROWED, version] = 6


def watch(r, start, *news, **fields):
    r.streams.append(
        Stream(
            0,
            start,
            (0,),
            news=[(time, early, 0, epoch, values) for time, early, epoch, values in news],
            **fields,
        )
    )


def move(r, shard, first, value, last=20):
    """Rewrites history so that the shard has this value in these epochs."""
    old = r.calls[1].rows[shard][2]
    for call in r.calls[first : last + 1]:
        call.rows[shard] = DECIDED, call.epoch, value
    r.streams[0].news[first - 1][4][shard] = value
    if last < 20:
        r.streams[0].news[last][4][shard] = old


def died(r, server=0):
    r.harms.append(Harm("pause", "process", frozenset({server}), 0, 30, 30))


def sealed_late(r, back):
    """Server 1 is away until then. Epoch 9 gives it a shard, and is first told after the steady time."""
    r.harms.append(Harm("kill", "process", frozenset({1}), 7.5, back, 30))
    r.steady.append(Window("away", 7, frozenset({0}), frozenset({0}), 10))
    r.harms.append(Harm("kill", "process", frozenset({0}), 10.1, 10.2, 30))
    move(r, UNTOUCHED, 9, OWN)
    for epoch in 9, 10:
        r.streams[0].news[epoch - 1] = (10.5, *r.streams[0].news[epoch - 1][1:])


def late_failover(r, at_once):
    """A client gives server 0's shard away for epoch 5. Its watch hears of a Failover for epoch 6 after that has settled."""
    propose(r, 4.1, NARROWED, 5, B, DECIDED)
    r.calls[-1].flag = at_once
    move(r, NARROWED, 5, B)
    move(r, NARROWED, 6, OWN)
    news = (5.1, False, 5, {NARROWED: B}), (5.2, True, 6, {NARROWED: OWN})
    watch(r, 4.1, *news, resume_after={0: 4}, primary=0, early=True)


def steady(r):
    r.steady.append(Window("calm", 0, frozenset({0}), frozenset({0}), 40))


def starved(r):
    r.starved.append(Window("dark", 20.5, frozenset({0}), end=30))


def recovered(r, floor=4, shown=4, known=4, lost=6, also_lost=(), resumed=6):
    """Epoch 5 can no longer be read, nor any that is given up. An operator resumes the group, and a client proposes again."""
    r.losses.append(Loss(0, 5.5, floor, shown, known, lost, 7, also_lost, resumed))
    propose(r, lost + 0.1, TAGGED, lost + 1, A, DECIDED)
    r.calls[-1].losses = (lost,)
    for epoch in 5, *range(known + 1, lost + 1):
        r.calls[epoch].rows = [(UNAVAILABLE, epoch, (0, 0))] * 4


def restored(r, epoch=5, row=(DECIDED, 5, (0, 0)), doubt=99):
    calls = [
        Call("Read", 0, 60, call.shards, call.epoch, rows=list(call.rows)) for call in r.calls[1:21]
    ]
    calls.append(Call("Read", 0, 60, (0,), rows=[(DECIDED, 100, (NOBODY, 0))]))
    calls[epoch - 1].rows[0] = row
    r.restores.append(Restore(10.5, calls, 20, 10**8, {0: doubt}))


def window(servers, begin, end):
    return Window("change", begin, frozenset({0}), frozenset(servers), end)


def replaced_twice(r, left):
    """Servers 1 and 2 are replaced in turn, and version 3 of a set that had them is then `left`."""
    narrow(r, 5, 0, 4, 0, (0, 1, 2, 3), SET_DECIDED)
    r.replaced += [window({1}, 6, 7), window({2}, 8, 9)]
    r.calls.append(Call("GetCandidates", 0, 10, (NARROWED,), end=10.1, rows=[(3, left)]))


def voided(r, had, wanted, replaced=0):
    """After a replacement, a change from `had` to `wanted` raises the version and keeps the set."""
    narrow(r, 5, 0, 4, 0, had, SET_DECIDED)
    r.replaced.append(window({replaced}, 6, 7))
    narrow(r, 8, 0, 4, 1, wanted, SET_CONFLICT)
    r.calls.append(Call("GetCandidates", 0, 10, (NARROWED,), end=10.1, rows=[(2, had)]))


def held_back(r, time, epoch, skewed="memory", over=40, memories=((20, {0, 1, 2}),)):
    """Epoch 21 comes 7 s late, and a table answers with `epoch` at `time`. Server 1 has the wrong clock, and `memories` says when
    Status showed which memories for the group."""
    r.statuses += [Status(0, at, [1], [GroupStatus(m, m, m, 0)]) for at, m in memories]
    watch(r, 27, (28, False, 21, {0: (0, 0), TAGGED: A, 2: (0, 0), 3: (0, 0)}))
    r.harms.append(Harm("skew", skewed, frozenset({1}), 20.5, over, over))
    r.looks.append(Look("all", time, 0, (0, 0), epoch, 1))


def relisted(r):
    """An operator leaves server 0 out of the last shard's list, in epoch 5."""
    r.lists += [Listed(UNTOUCHED, (0, 1), 1, 2), Listed(UNTOUCHED, (1,), 5.1, 5.2)]
    read(r, 5.5, UNTOUCHED, 0, DECIDED, got=5, early=True)
