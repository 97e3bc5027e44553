"""A small sound record of the soak passes, and each way of doctoring it breaks the rule that it should."""

import pytest

from record import (
    Call,
    DECIDED,
    Demand,
    HOT,
    Harm,
    Listed,
    Look,
    NARROWED,
    NOBODY,
    REFUSED,
    SET_DECIDED,
    SET_DEPOSED,
    Served,
    ShardCall,
    Status,
    TAGGED,
    Trial,
    UNAVAILABLE,
    UNDECIDED,
    UNTOUCHED,
    Wait,
    Window,
)
from rules import broken
from doctored.soak_record import (
    A,
    B,
    OWN,
    REJOINED,
    asked_twice,
    called_new,
    died,
    drained,
    dropped_before_the_answer,
    dropped_unseen,
    first_run_drops,
    handed_over,
    held_back,
    late_failover,
    move,
    moved_in_a_restart,
    narrow,
    not_taken_over,
    orphaned,
    propose,
    read,
    recovered,
    relisted,
    replaced_twice,
    restored,
    sealed_late,
    serve,
    sound,
    starved,
    steady,
    voided,
    watch,
    window,
)

DOCTORS = []


def doctor(name, *steps, also=()):
    """`also` are rules that look at the same answer from another side."""
    DOCTORS.append((name, steps, also))


doctor("one_value", lambda r: read(r, 53, 0, 5, DECIDED, OWN))
doctor("proposed", lambda r: move(r, 0, 5, B))
doctor("proposed", died, lambda r: move(r, 3, 5, (2, 0)))
doctor("kept", lambda r: r.calls.pop(5))
doctor("never_undecided", lambda r: read(r, 6, 0, 5, UNDECIDED))
doctor("newest_is_fresh", lambda r: read(r, 6.5, 0, 0, DECIDED, got=5))
doctor(
    "early_is_fresh",
    lambda r: watch(r, 5, (5.2, True, 6, {0: (0, 0)}), early=True),
    lambda r: read(r, 5.5, 0, 0, DECIDED, got=5, early=True),
)
doctor("no_guess", starved, lambda r: read(r, 21, 0, 0, DECIDED, got=20))
doctor(
    "no_guess",
    starved,
    lambda r: r.sweeps.clear(),
    lambda r: propose(r, 21, 0, 25, B, DECIDED),
)
doctor("not_before_the_tick", lambda r: read(r, 5.9, 0, 0, DECIDED, got=6))
doctor("well_formed", lambda r: read(r, 3, 0, 2, REFUSED))
doctor("well_formed", lambda r: watch(r, 5, (5.2, True, 6, {0: (0, 0)})))
doctor(
    "good_requests_are_taken",
    lambda r: r.calls.append(
        Call("Read", 0, 5, (0,), deadline=1, end=5.1, error="INVALID_ARGUMENT")
    ),
)
doctor(
    "deadline_brings_answers",
    steady,
    lambda r: r.calls.append(
        Call("Read", 0, 5, (0,), deadline=1, end=6, error="DEADLINE_EXCEEDED")
    ),
)
doctor(
    "refused_never_wins",
    lambda r: move(r, NARROWED, 5, B),
    lambda r: propose(r, 3, NARROWED, 5, B, REFUSED),
    lambda r: narrow(r, 2, 0, 1, 0, (0,), None),
)
doctor("refusal_has_cause", lambda r: propose(r, 3, 0, 5, B, REFUSED))
doctor("refusal_has_cause", lambda r: propose(r, 3, UNTOUCHED, 90, (2, 8), REFUSED))
doctor("answered", steady, lambda r: read(r, 6, 0, 5, UNAVAILABLE))
doctor("calls_return", lambda r: read(r, 6, 0, 5, DECIDED, took=11))
doctor("calls_return", lambda r: r.calls.append(Call("Read", 0, 60, (0,), 5)))
doctor(
    "has_its_turn",
    steady,
    lambda r: propose(r, 3, HOT, 5, B, DECIDED, won=(0, 0)),
    also=["not_before_the_tick"],
)
doctor(
    "progress",
    lambda r: r.demands.append(Demand("dead", 5, {0: 5}, frozenset({1}), {0: (9, 0, ())}, 9)),
)
doctor(
    "progress",
    lambda r: r.demands.append(
        Demand("orphan", 5, {0: 5}, frozenset({1}), {0: (9, NOBODY, (0, 1))}, 9)
    ),
)
doctor(
    "progress",
    lambda r: r.demands.append(Demand("stopped", 5, {0: 5}, frozenset({0}), {0: (5, 0, ())}, 9)),
)
doctor("progress", lambda r: orphaned(r, (0, 1)))
doctor(
    "drained_gain_nothing",
    lambda r: move(r, NARROWED, 9, OWN),
    lambda r: r.drained.append(window({1}, 2, 15)),
)
for waited in (
    "heals",
    "changes_finish",
    "drained_can_stop",
    "drained_keep_places",
    "no_zone_has_a_majority",
    "no_crash",
    "watch_keeps_up",
    "library_is_served",
    "old_runs_end",
    "kept",
    "bad_disks_hide_nothing",
    "recovery_keeps",
    "doubt_is_told",
    "named_after_a_loss",
    "backups_succeed",
    "changes_happen_once",
    "roles_hold",
    "asks_the_operator",
    "only_runs_set",
    "clones_are_dismissed",
    "daemons_hear_of_lists",
    "floods_are_pushed_back",
    "cold_start_is_shared",
    "restart_renews",
    "withheld_after_a_loss",
    "progress",
):
    doctor(
        waited, lambda r, waited=waited: r.waits.append(Wait(waited, "act", 1, 31, "it never came"))
    )
doctor("tables_share_no_token", lambda r: r.tokens.extend([{(0, 3), (0, 5)}, {(0, 5)}]))
doctor("served_tokens", lambda r: r.served.extend([Served(0, "c", [(0, 99)])] * 2))
doctor("served_tokens", lambda r: r.served.append(Served(77, "go", [(0, 2)])))
doctor(
    "daemons_hold_tenures",
    lambda r: r.waits.append(Wait("daemons_hold_tenures", "act", 1, 31, "no")),
)
doctor("events_in_order", lambda r: serve(r, ("GAINED", 3), ("LOST_ALL",), ("GAINED", 2)))
doctor("events_in_order", lambda r: serve(r, ("GAINED", 3), ("LOST", 2)))
doctor("served_sets_are_true", lambda r: serve(r, ("GAINED", 2, 1, (0,)), ("GAINED", 3, 1, (0, 1))))
doctor(
    "served_sets_are_true",
    lambda r: serve(r, ("GAINED", 2), ("DECIDED", 2, 1, (0,)), ("GAINED", 3)),
)
doctor(
    "copies_that_rejoined_stay",
    lambda r: serve(r, *REJOINED, ("DECIDED", 2, 2, (0, 1)), ("CHANGED", 2, 3, (0,))),
)
# The daemon's change that left server 1 out lost to its other one, so it excuses nothing.
doctor(
    "copies_that_rejoined_stay",
    lambda r: serve(
        r,
        *REJOINED,
        ("DECIDED", 2, 2, (0, 1)),
        ("change", 2, 2, (1, 0)),
        ("change", 2, 2, (0,)),
        ("DECIDED", 2, 3, (1, 0)),
        ("CHANGED", 2, 4, (0,)),
    ),
)
doctor("drops_need_a_takeover", not_taken_over)
doctor("drops_need_a_takeover", lambda r: not_taken_over(r, (0,), (0, 1)))
doctor("drops_need_a_takeover", lambda r: dropped_unseen(r, version=1))
doctor("drops_need_a_takeover", dropped_unseen, lambda r: setattr(r, "early_failover", False))
doctor("drops_need_a_takeover", dropped_unseen, lambda r: setattr(r, "servers", 0))
doctor(
    "drops_need_a_takeover",
    dropped_unseen,
    lambda r: r.harms.append(Harm("kill", "process", frozenset({0}), 1, 2)),
)
doctor("drops_need_a_takeover", recovered, lambda r: dropped_unseen(r, token=15))
doctor("sets_in_order", lambda r: first_run_drops(r, (2, (1,))))
doctor("sets_in_order", lambda r: first_run_drops(r, (1, (0,)), early_by=2))
doctor("sets_in_order", lambda r: replaced_twice(r, (0,)))
doctor("sets_in_order", lambda r: voided(r, (0,), (1, 2)))
doctor("sets_in_order", lambda r: voided(r, (0,), (0, 1), replaced=2))
doctor("sets_in_order", lambda r: voided(r, (0, 1), (0, 1, 2), replaced=1))
doctor("sets_in_order", serve, lambda r: first_run_drops(r, (1, (0,)), early_by=0.1))
doctor("refusal_has_cause", dropped_unseen, lambda r: propose(r, 6, UNTOUCHED, 9, A, REFUSED))
doctor("hand_overs_ask_first", lambda r: handed_over(r))
doctor("hand_overs_ask_first", lambda r: handed_over(r, (4.9, "RELEASE")))
doctor("hand_overs_ask_first", lambda r: handed_over(r, (4.9, "RELEASE"), (5.1, "release")))
doctor(
    "late_releases_move_nothing", lambda r: handed_over(r, (4.8, "RELEASE"), (4.9, "late_release"))
)
doctor("releases_end_the_wait", lambda r: handed_over(r, (4, "RELEASE"), (4.01, "release")))
ADDED, DROPPED = ("DECIDED", 2, (0, 1)), ("CHANGED", 3, (0,))
doctor("later_requests_count", lambda r: asked_twice(r, False, ADDED))
doctor("later_requests_count", lambda r: asked_twice(r, False))
doctor("later_requests_count", lambda r: asked_twice(r, True, ("DECIDED", 3, (0,))))
doctor("drains_spare_a_copy", lambda r: drained(r, 0, 1))
doctor("drains_spare_a_copy", lambda r: drained(r, 0), lambda r: setattr(r, "min_copies", 2))
doctor("set_shards_are_not_new", lambda r: called_new(r, 3))
doctor("set_shards_are_not_new", lambda r: called_new(r, 4))
doctor("broken_paths_are_named", lambda r: r.trials.append(Trial(0, 5, 6, {(1, "MEMORY")}, set())))
doctor("good_paths_pass", lambda r: r.trials.append(Trial(0, 5, 6, set(), {(1, "MEMORY")})))
doctor("few_accessors", lambda r: r.statuses.append(Status(0, 5, [9], [])))
doctor("watch_order", lambda r: r.streams[0].news.pop(5))
doctor("watch_order", lambda r: watch(r, 9, (9.1, False, 4, {}), resume_after={0: 4}))
doctor("watch_complete", lambda r: r.streams[0].news[0][4].pop(3))
doctor(
    "watch_complete",
    died,
    lambda r: move(r, 0, 5, OWN),
    lambda r: watch(r, 9, (9.1, False, 5, {}), resume_after={0: 4}, primary=0),
)
doctor(
    "filter_adds_nothing",
    lambda r: watch(r, 9, (9.1, False, 5, {0: (0, 0)}), resume_after={0: 4}, primary=1),
)
doctor("filter_adds_nothing", died, lambda r: late_failover(r, at_once=False))
doctor("filter_adds_nothing", lambda r: late_failover(r, at_once=True))
doctor(
    "failover_reaches",
    lambda r: move(r, 2, 4, OWN, 4),
    lambda r: setattr(r.streams[0], "early", True),
    lambda r: watch(r, 3, (3.5, True, 5, {2: (0, 0)}), early=True),
)
doctor("watch_keeps_up", lambda r: watch(r, 9, ending="DATA_LOSS"))
doctor(
    "runs_share_nothing",
    *[
        lambda r, life=life: watch(
            r, 5, (5.1, False, 5, {}), resume_after={0: 4}, primary=1, life=life
        )
        for life in (1, 2)
    ],
)
doctor(
    "old_runs_end",
    *[
        lambda r, e=e, life=life: watch(
            r, e, (e + 0.1, False, e, {}), resume_after={0: e - 1}, primary=1, life=life
        )
        for e, life in ((5, 1), (6, 2), (7, 1))
    ],
)
doctor(
    "replaced_runs_set_nothing",
    *[
        lambda r, e=e, life=life: watch(
            r, e, (e + 0.1, False, e, {}), resume_after={0: e - 1}, primary=1, life=life
        )
        for e, life in ((5, 1), (6, 2))
    ],
    lambda r: narrow(r, 7.2, 0, 7, 0, (0, 2), SET_DECIDED, life=1),
)
doctor(
    "two_hops", lambda r: watch(r, 5, *[(5.2, True, e, {0: (0, 0)}) for e in (6, 7, 8)], early=True)
)
doctor("names_the_living", died, lambda r: died(r, 1), lambda r: move(r, 0, 9, OWN))
doctor(
    "names_the_living",
    lambda r: r.steady.append(Window("dead", 5, frozenset({0}), frozenset({1}), 15)),
)
doctor("names_the_living", lambda r: sealed_late(r, back=10.6))
doctor(
    "restart_renews", lambda r: r.harms.append(Harm("kill", "process", frozenset({0}), 5.5, 6, 7))
)
doctor("healthy_keep_shards", lambda r: move(r, 3, 5, OWN))
doctor(
    "home_by_64ths",
    lambda r: setattr(r, "failback", True),
    lambda r: move(r, 0, 5, OWN),
    lambda r: move(r, 3, 5, OWN),
)
doctor(
    "drained_gain_nothing",
    died,
    lambda r: move(r, 0, 9, OWN),
    lambda r: r.drained.append(Window("drain", 2, frozenset({0}), frozenset({1}), 15)),
)
doctor("restart_moves_nothing", lambda r: moved_in_a_restart(r, UNTOUCHED, OWN, end=15))
doctor("restart_moves_nothing", lambda r: moved_in_a_restart(r, UNTOUCHED, OWN, end=9.02))
doctor("restart_moves_nothing", lambda r: moved_in_a_restart(r, TAGGED, OWN, end=15))
doctor("restart_moves_nothing", lambda r: moved_in_a_restart(r, TAGGED, (0, 0), end=15))
doctor("added_shards", lambda r: r.added.append((9, 3, 4)))
doctor(
    "sets_in_order",
    lambda r: narrow(r, 5, 0, 4, 0, (0, 1), SET_DECIDED),
    lambda r: narrow(r, 6, 0, 4, 0, (0, 2), SET_DECIDED),
)
doctor(
    "sets_in_order",
    lambda r: narrow(r, 5, 0, 4, 0, (0, 1), SET_DECIDED),
    lambda r: r.calls.append(Call("GetCandidates", 0, 6, (NARROWED,), end=6.1, rows=[(0, ())])),
)
doctor(
    "only_primaries_set",
    lambda r: move(r, NARROWED, 5, OWN, 5),
    lambda r: narrow(r, 9, 0, 4, 0, (0, 1), SET_DECIDED),
)
doctor(
    "dropped_gain_nothing",
    lambda r: move(r, NARROWED, 9, OWN),
    lambda r: narrow(r, 5.2, 0, 4, 0, (0, 2), SET_DECIDED),
    lambda r: read(r, 5.5, NARROWED, 0, DECIDED, got=5, early=True),
    also=["stale_copies_gain_nothing"],
)
doctor(
    "deposed_has_cause",
    lambda r: narrow(r, 5.2, 0, 4, 0, (0, 2), SET_DEPOSED),
    lambda r: read(r, 5.5, NARROWED, 0, DECIDED, got=5, early=True),
)
doctor(
    "deposed_has_cause",
    lambda r: watch(r, 1, primary=0, life=1, end=1.1, ending="CANCELLED"),
    lambda r: watch(r, 4, (4.1, False, 4, {}), resume_after={0: 3}, primary=0, life=2),
    lambda r: narrow(r, 5.2, 0, 4, 0, (0, 2), SET_DEPOSED, life=2),
    lambda r: read(r, 5.5, NARROWED, 0, DECIDED, got=5, early=True),
)
doctor(
    "runs_are_remembered",
    lambda r: watch(r, 4, (4.1, False, 4, {}), resume_after={0: 3}, primary=0, life=2),
    lambda r: r.calls.append(
        Call("SetCandidates", 0, 5, (), deadline=1, end=5.1, error="DATA_LOSS", life=2)
    ),
)
doctor("lists_bind", relisted, lambda r: move(r, UNTOUCHED, 7, OWN))
doctor(
    "lists_bind",
    relisted,
    lambda r: move(r, UNTOUCHED, 6, OWN),
    lambda r: r.unlisted.add(UNTOUCHED),
    lambda r: r.calls.append(
        Call("GetCandidates", 0, 6, (UNTOUCHED,), end=6.1, rows=[(0, (0, 1))])
    ),
)
doctor(
    "healthy_keep_shards",
    lambda r: r.lists.append(Listed(UNTOUCHED, (1, 0), 5.1, 5.2)),
    lambda r: move(r, UNTOUCHED, 6, OWN),
)
doctor(
    "refusal_has_cause",
    relisted,
    lambda r: move(r, UNTOUCHED, 6, OWN),
    lambda r: propose(r, 7, UNTOUCHED, 9, B, REFUSED),
)
doctor(
    "refusal_has_cause",
    relisted,
    lambda r: move(r, UNTOUCHED, 6, OWN),
    lambda r: r.lists.insert(0, Listed(UNTOUCHED, (0,), 0.5, 0.6)),
    lambda r: r.calls.append(
        Call("GetCandidates", 0, 6.5, (UNTOUCHED,), end=6.6, rows=[(2, (1,))])
    ),
    lambda r: propose(r, 7, UNTOUCHED, 9, B, REFUSED),
)
for windows, asked in ("removed", 5), ("removed", 31), ("unforced", 5):
    doctor(
        "last_copy_stays",
        lambda r, asked=asked: narrow(r, asked, 0, 4, 0, (0,), SET_DECIDED),
        lambda r, windows=windows: getattr(r, windows).append(window({0}, 25, 30)),
        lambda r: narrow(r, 32, 0, 4, 1, (0, 1), None),
    )
doctor("removed_gain_nothing", lambda r: r.removed.append(window({0}, 3, 5)))
doctor("table_is_true", lambda r: r.looks.append(Look("all", 5.5, 0, OWN, 5, 5)))
doctor(
    "table_never_goes_back",
    lambda r: r.looks.extend(
        [Look("C++", 5.5, 0, (0, 0), 5, 1), Look("C++", 5.6, 0, (0, 0), 4, 1)]
    ),
)
doctor(
    "table_tokens",
    lambda r: move(r, NARROWED, 5, OWN, 5),
    lambda r: r.looks.append(Look("all", 9.5, NARROWED, (0, 0), 9, 1)),
)
doctor(
    "table_hears_every_tenure",
    lambda r: watch(r, 5, (5.2, True, 6, {0: (0, 0)}), early=True),
    lambda r: r.looks.append(Look("all", 9.5, 0, (0, 0), 9, 1)),
)
doctor("table_is_current", lambda r: r.looks.append(Look("all", 15, 0, (0, 0), 5, 1)))
doctor("table_is_current", lambda r: held_back(r, 28.1, 20))
doctor("table_is_current", lambda r: held_back(r, 33.1, 21))
doctor("table_is_current", lambda r: held_back(r, 28.1, 21, skewed="process"))
doctor("table_is_current", lambda r: held_back(r, 28.1, 21, over=27))
for memories in (
    [(20, {0, 2, 3})],  # The skewed host is no memory of this group,
    [(10, {0, 1, 2}), (20, {0, 2, 3})],  # or is one no longer,
    [(20, {0, 2, 3}), (29, {0, 2, 3}), (30, {0, 1, 2})],  # or not yet.
):
    doctor("table_is_current", lambda r, shown=memories: held_back(r, 28.1, 21, memories=shown))
doctor("coming_epoch_is_open", lambda r: r.comings.append((9.5, 9.6, 8)))
doctor("kept", lambda r: recovered(r, known=5), lambda r: setattr(r.calls[5], "deadline", 1))
doctor(
    "one_value",
    recovered,
    lambda r: read(r, 5.2, 0, 5, DECIDED),
    lambda r: read(r, 53, 0, 5, DECIDED, OWN),
    also=["losses_are_owned"],
)
for floor, span in (4, (2, 4)), (4, (6, 6)), (5, (1, 7)):
    doctor(
        "kept",
        lambda r, floor=floor, span=span: recovered(r, floor, 7, 7, 8, also_lost=(span,)),
        lambda r: setattr(r.calls[5], "deadline", 1),
    )
doctor("withheld_after_a_loss", lambda r: recovered(r, resumed=30))
doctor("withheld_after_a_loss", lambda r: restored(r, 21, (DECIDED, 100, OWN)))
doctor(
    "withheld_after_a_loss",
    lambda r: recovered(r, resumed=7.5),
    lambda r: [move(r, shard, 7, (NOBODY, 0), 8) for shard in (HOT, NARROWED, UNTOUCHED)],
    lambda r: setattr(r.calls[-1], "losses", ()),
)
doctor("proposed", recovered, lambda r: r.calls.pop())
doctor("recovery_keeps", lambda r: recovered(r, floor=5))
doctor("recovery_keeps", lambda r: recovered(r, shown=5))
doctor(
    "recovery_keeps", recovered, lambda r: read(r, 5.2, 0, 8, DECIDED), also=["not_before_the_tick"]
)
doctor("watch_keeps_up", recovered, lambda r: watch(r, 9, ending="DATA_LOSS", resume_after={0: 7}))
doctor("restored", lambda r: restored(r, row=(DECIDED, 5, OWN)))
doctor("restored", lambda r: restored(r, row=(UNAVAILABLE, 5, (0, 0))))
doctor("restored", lambda r: restored(r, 15, (UNDECIDED, 15, (0, 0))))
doctor("restored", lambda r: restored(r, 21, (DECIDED, 20, (NOBODY, 0))))
doctor("doubt_is_told", lambda r: restored(r, doubt=0))


def shard_call(method, time, verdict, present, request=None, born=None, shard=UNTOUCHED):
    call = ShardCall(method, time, shard, request, born, time + 0.1, verdict, shard, present)
    return lambda r: r.shard_calls.append(call)


CREATED = shard_call("CreateShard", 0.1, 1, 1, request=7)
doctor("one_shard_for_each_request", CREATED, shard_call("CreateShard", 2, 1, 3, 7, shard=9))
doctor("one_shard_for_each_request", CREATED, shard_call("CreateShard", 0, 4, None, 7))
doctor("one_shard_for_each_request", CREATED, shard_call("CreateShard", -1, 4, None, 7, shard=9))
doctor("one_shard_for_each_number", CREATED, shard_call("CreateShard", 0.1, 1, 2, 8))
doctor("one_shard_for_each_number", CREATED, shard_call("DeleteShard", 2, 1, None, born=0))
doctor(
    "deleted_shards_are_gone",
    CREATED,
    shard_call("DeleteShard", 2, 1, None, born=1),
    lambda r: r.calls.append(
        Call("Read", 0, 5.2, (UNTOUCHED,), 0, True, end=5.3, rows=[(DECIDED, 5, (0, 0))])
    ),
)


SOUND = {
    "the record as it is": [],
    "a table with an epoch that a clock held back": [lambda r: held_back(r, 28.1, 21)],
    "the same, by a host that became a memory meanwhile": [
        lambda r: held_back(r, 28.1, 21, memories=[(20, {0, 2, 3}), (29, {0, 1, 2})])
    ],
    "a void change that keeps a replaced only copy": [lambda r: voided(r, (0,), (0, 1))],
    "two replacements that each take a server out": [lambda r: replaced_twice(r, (0, 3))],
    "an epoch that a recovery showed as lost": [
        lambda r: recovered(r, shown=7, known=7, lost=8, also_lost=((5, 5),))
    ],
    "a late seal that names a process that was back": [lambda r: sealed_late(r, back=10.4)],
    "a shard that follows its new list": [relisted, lambda r: move(r, UNTOUCHED, 6, OWN)],
    "a daemon's own drop of a copy": [dropped_before_the_answer],
    "a failover that passes over a value": [died, lambda r: late_failover(r, at_once=True)],
    "a drop after a change": [lambda r: asked_twice(r, False, ADDED, DROPPED)],
    "a change after a drop": [lambda r: asked_twice(r, True, ADDED)],
    "a change that is refused": [lambda r: asked_twice(r, True, ("REFUSED", 1, (0,)))],
    "a tenure that ends before its drop": [lambda r: asked_twice(r, False, ADDED, ("LOST",))],
    "a shard that waits for an undrain": [lambda r: orphaned(r, (1, 2))],
    "an operator's list that drops a copy": [lambda r: not_taken_over(r, (0,))],
    "a first run's drop": [lambda r: first_run_drops(r, (1, (0,)))],
    "one that crosses the gain": [lambda r: first_run_drops(r, (1, (0,)), early_by=0.1)],
    "a drain of one copy of two": [lambda r: drained(r, 0, 2)],
    "a move just after a restart": [lambda r: moved_in_a_restart(r, UNTOUCHED, OWN, end=8.9)],
    "a list before the first set": [lambda r: called_new(r, 2)],
}
SOUND_HAND_OVERS = [
    [(4, "RELEASE")],
    [(4.8, "RELEASE"), (4.81, "release")],
    [(4.8, "RELEASE"), (4.9, "release")],
    [(4, "RELEASE"), (4.01, "late_release")],
]


def broken_by(steps):
    record = sound()
    for step in steps:
        step(record)
    return set(broken(record))


@pytest.mark.parametrize("what", SOUND)
def test_a_sound_record_passes(what):
    assert broken_by(SOUND[what]) == set()


@pytest.mark.parametrize("talk", SOUND_HAND_OVERS)
def test_a_sound_hand_over_passes(talk):
    assert broken_by([lambda r: handed_over(r, *talk)]) == set()


@pytest.mark.parametrize("name, steps, also", DOCTORS)
def test_a_doctored_record_breaks_its_rule_and_no_other(name, steps, also):
    assert broken_by(steps) == {name, *also}
