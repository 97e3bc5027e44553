"""A small honest record of the audit passes, and each way of doctoring it breaks the rule that it should."""

import pytest

from doctored.audit_record import (
    AWAY,
    BACK,
    EPOCH_1,
    EPOCH_3,
    FIRST,
    LOST,
    NARROWED,
    NONE,
    Settled,
    WAITING,
    WON,
    adding,
    both,
    call,
    calls,
    demand,
    early,
    empty,
    harm,
    held,
    honest,
    listing,
    neighbours_won,
    other_cannot_follow,
    recovery,
    restore,
    watch,
)
from record import DECIDED, GroupStatus, REFUSED, Skew, Status, Sweep, UNDECIDED, Wait
from rules import broken

DOCTORED = {
    "clients_values_stay": {
        "one of a server's two goes home": neighbours_won(),
        "with no verdict, the other's candidates are no excuse": both(
            neighbours_won(), other_cannot_follow
        ),
    },
    "one_value": {
        "a rival is told that it won": calls(call(3.6, 2, (DECIDED, 2, LOST))),
        "the seal forgets a Failover": both(early(AWAY), calls(call(4.1, 4, (DECIDED, 4, WON)))),
        "history changes": calls(call(9, 1, (DECIDED, 1, (2, 0)))),
    },
    "watch_complete": {
        "a change while it resumes": both(
            watch(1, EPOCH_1, watcher=1),
            watch(0, Settled(3.5, 0, 2, {}), resume_after={0: 1}, watcher=1),
        ),
        "a watch leaves out a change": watch(1, EPOCH_1, Settled(3.5, 0, 2, {})),
        "a partial start": watch(1, Settled(3.5, 0, 1, {0: FIRST})),
        "a gain": watch(3, Settled(3.5, 0, 3, {}), primary=1),
        "a loss": watch(1, EPOCH_1, Settled(3.5, 0, 2, {}), primary=0),
    },
    "proposed": {
        "an unknown tag": calls(call(4.1, 4, (DECIDED, 4, (1, 99)))),
        "another shard's value": calls(call(4.1, 4, (DECIDED, 4, WON), shard=1)),
        "a tag with another primary": calls(call(4.1, 4, (DECIDED, 4, (2, 7)))),
        "a loser wins an epoch later": calls(call(4.1, 4, (DECIDED, 4, LOST))),
        "a tag is dropped": calls(call(4.1, 4, (DECIDED, 4, (1, 0)))),
        "a failover to no candidate": calls(call(4.1, 4, (DECIDED, 4, (3, 0)))),
        "a Failover to no candidate": early(Settled(3.6, 0, 4, {0: (3, 0)})),
        "a value for a later epoch": calls(call(4.1, 4, (DECIDED, 4, (2, 11)))),
        "a value before its proposal": calls(
            call(4.1, 4, (DECIDED, 4, (2, 12))), call(4.3, 4, (DECIDED, 4, (2, 12)), value=(2, 12))
        ),
    },
    "refused_never_wins": {
        "a refused proposal wins": both(
            lambda record: record.narrowed.add(0),
            calls(call(1.7, 98, (REFUSED, 98, NONE), value=(1, 13))),
            calls(call(98.1, 98, (DECIDED, 98, (1, 13)))),
        ),
    },
    "has_its_turn": {
        "the last winner stays": held(call(1.5, 4, (DECIDED, 4, WON), value=(0, 12), took=2.6)),
        "no change": held(call(1.5, 4, (DECIDED, 4, FIRST), shard=1, value=(0, 12), took=2.6)),
    },
    "never_undecided": {
        "undecided after the seal": calls(call(3.6, 3, (UNDECIDED, 3, NONE))),
        "undecided after a decision at once": calls(call(3.6, 9, (UNDECIDED, 9, NONE))),
        "undecided after a Failover": both(early(AWAY), calls(call(3.7, 4, (UNDECIDED, 4, NONE)))),
        "undecided after its group's seal": calls(
            call(4.1, 4, (DECIDED, 4, WON)), call(4.3, 4, (UNDECIDED, 4, NONE), shard=1)
        ),
        "undecided after a proposer has heard of the seal": calls(
            call(3.9, 4, (DECIDED, 4, (2, 12)), value=(2, 12), took=0.2),
            call(4.3, 4, (UNDECIDED, 4, NONE), shard=1),
        ),
        "undecided after a loser has heard of the seal": calls(
            call(3.9, 4, value=(2, 12), code="CANCELLED"),
            call(3.9, 4, (DECIDED, 4, (2, 12)), value=(1, 13), took=0.2),
            call(4.3, 4, (UNDECIDED, 4, NONE), shard=1),
        ),
    },
    "newest_is_fresh": {
        "an early read is behind a seal": calls(call(3.25, 0, (DECIDED, 2, WON), early=True)),
        "an old epoch as the newest": calls(call(3.6, 0, (DECIDED, 2, WON))),
    },
    "early_is_fresh": {
        "behind a Failover": both(early(AWAY), calls(call(3.7, 0, (DECIDED, 3, WON), early=True))),
        "behind another": calls(
            call(3.5, 0, (DECIDED, 4, (2, 0)), early=True),
            call(3.7, 0, (DECIDED, 3, WON), early=True),
        ),
    },
    "kept": {
        "an epoch cannot be read again": adding("sweeps", Sweep(3.5, 3.9, 2)),
    },
    "kept_for_lone_reads": {
        "an epoch cannot be read alone": adding("sweeps", Sweep(3.5, 3.9, 1, [(0, 2)])),
    },
    "progress": {
        "a token outlives its process": demand(2.5, 3.5, {0, 1}, {0}, dead_tags={WON[1]}),
        "no new epoch": demand(3.1, 4.0, {0, 1}, {0}),
        "no primary, though a candidate is in touch": both(
            calls(call(4.1, 0, (DECIDED, 4, (-1, 0))), call(4.1, 0, (DECIDED, 4, FIRST), shard=1)),
            demand(3.5, 4.4, {0, 1}, {0}, {1}),
        ),
        "only another server answers": demand(2.5, 3.5, {0, 1}, {1}),
        "a dead primary keeps its shard": demand(2.5, 3.5, {0}, {0}),
    },
    "no_guess": {
        "undecided": calls(call(5, 8, (UNDECIDED, 8, NONE))),
        "newest": calls(call(5, 0, (DECIDED, 3, WON))),
        "a decision": calls(call(5, 8, (DECIDED, 8, (2, 12)), value=(2, 12), at_once=True)),
        "a Failover": both(
            calls(*(call(9, epoch, (DECIDED, epoch, FIRST), shard=1) for epoch in (5, 6))),
            early(Settled(6.5, 0, 7, {1: (2, 0)})),
        ),
        "a seal": watch(6, Settled(6.1, 0, 6, {0: WON, 1: FIRST})),
    },
    "not_before_the_tick": {
        "further than the clocks were ahead": both(
            adding("skews", Skew(7.6, ahead_s=2)), calls(call(8, 0, (DECIDED, 11, (2, 11))))
        ),
        "the future is sealed": calls(call(9, 20, (DECIDED, 20, FIRST))),
        "the future, by a wrong clock": both(
            adding("skews", Skew(8)), calls(call(9, 20, (DECIDED, 20, FIRST)))
        ),
        "a proposal wins early": calls(
            call(9, 20, value=(2, 12), code="CANCELLED"), call(9, 20, (DECIDED, 20, (2, 12)))
        ),
        "an early read gives what is decided, but not in force": calls(
            call(7.6, 0, (DECIDED, 9, (2, 11)), early=True)
        ),
        "a plain read takes a Failover for settled": both(
            early(AWAY), calls(call(3.7, 0, (DECIDED, 4, (2, 0))))
        ),
        "a proposal wins early, though only another server was harmed": both(
            adding("harms", harm(3.5, {2}, 3.9)),
            calls(call(3.6, 4, (DECIDED, 4, (2, 12)), value=(2, 12))),
        ),
        "a millisecond early": calls(call(19.899, 20, (DECIDED, 20, FIRST))),
    },
    "two_hops": {
        "a third": early(AWAY, BACK, Settled(3.8, 0, 6, {0: (2, 0)})),
    },
    "watch_order": {
        "a gap": watch(1, EPOCH_1, EPOCH_3),
        "a repeat": watch(1, EPOCH_1, EPOCH_1),
        "a late start": watch(2, EPOCH_3),
        "a stale start": watch(0, EPOCH_1, start=3.2),
    },
    "well_formed": {
        "another group": watch(1, EPOCH_1, groups=()),
        "a Failover unasked": watch(3, start=3.4, failovers=[AWAY]),
        "a Failover to nobody": early(Settled(3.6, 0, 4, {0: (-1, 0)})),
        "no entry": calls(call(3.6, 1)),
        "another epoch": calls(call(3.6, 2, (DECIDED, 3, WON))),
        "a refused read": calls(call(3.6, 2, (REFUSED, 2, NONE))),
        "an undecided proposal": calls(call(3.6, 4, (UNDECIDED, 4, NONE), value=(2, 12))),
        "an internal error": calls(call(3.6, 1, code="INTERNAL")),
    },
    "filter_adds_nothing": {
        "another's shard": watch(3, EPOCH_3, primary=1),
        "another's Failover": early(AWAY, settled=[Settled(3.5, 0, 3, {1: FIRST})], primary=0),
    },
    "failovers_miss_nobody": {
        "a loss": both(
            early(AWAY),
            early(settled=[Settled(3.5, 0, 3, {0: WON})], primary=1, keepalives=WAITING),
        ),
        "the loss of what a Failover gave": both(
            early(AWAY, BACK),
            early(AWAY, settled=[Settled(3.5, 0, 3, {})], primary=2, keepalives=WAITING),
        ),
        "no filter": both(early(AWAY), early(settled=[EPOCH_3], keepalives=WAITING)),
    },
    "watch_keeps_up": {
        "no new epoch": demand(2.5, 3.5, {0, 1}, {0}, set(), {1}),
        "no watch": demand(1.5, 3.5, {0, 1}, {0}, set(), {0}),
        "a loss that nobody chose": watch(1, end=3.5, ending="DATA_LOSS"),
    },
    "restored": {
        "a settled epoch is missing": restore(backup_start=2.5),
        "another value": restore(call(0, 2, (DECIDED, 2, LOST))),
        "an old epoch is open": restore(call(0, 2, (UNDECIDED, 2, NONE))),
        "no leap": restore(first_epoch=1000),
    },
    "refusal_has_cause": {
        "no cause": calls(call(3.6, 4, (REFUSED, 4, NONE), value=(2, 12))),
        "a far epoch": calls(call(3.6, 400, (REFUSED, 400, NONE), value=(2, 12))),
    },
    "recovery_keeps": {
        "too much is given up": adding("losses", recovery(8, 0, 0, 70)),
    },
    "losses_are_owned": {
        "a lost epoch returns": both(
            adding("losses", recovery(8, 0, 2, 70)), calls(call(9, 3, (DECIDED, 3, WON)))
        ),
        "a lost epoch takes a proposal": both(
            adding("losses", recovery(8, 0, 2, 70)),
            calls(call(9, 20, (DECIDED, 20, (2, 12)), value=(2, 12), at_once=True)),
        ),
    },
    "sets_in_order": {
        "two lists of one version": calls(NARROWED, listing(3.0, 1, 0, tenure=(1, 2))),
        "a list from nowhere": calls(listing(3.0, 1, 0, 2)),
        "an old list": calls(NARROWED, listing(3.0, 0, 0, 1, 2)),
        "a version set twice": calls(NARROWED, listing(3.0, 1, 1, 2, tenure=(1, 2))),
    },
    "only_primaries_set": {
        "a deposed primary": calls(listing(3.0, 1, 0, 1, 2, tenure=(0, 1))),
    },
    "stale_copies_gain_nothing": {
        "a failover to one that was left out": both(
            calls(NARROWED),
            calls(call(8.1, 7, (DECIDED, 7, WON)), call(8.1, 8, (DECIDED, 8, FIRST))),
            calls(call(8.1, 6, (DECIDED, 6, WON))),
        ),
        "a value at once for one that was left out": calls(listing(2.5, 1, 1, tenure=(1, 2))),
    },
    "coming_primaries_stay": {
        "a list without one": both(
            calls(*(call(9, epoch, (DECIDED, epoch, WON)) for epoch in (7, 8))),
            calls(listing(4.0, 1, 1, tenure=(1, 2))),
        ),
    },
    "few_accessors": {
        "a ninth accessor": adding("statuses", Status(0, 3.5, [9], [])),
    },
    "status_is_sound": {
        "whole without a vote": adding(
            "statuses", Status(0, 3.5, [1], [GroupStatus({0}, set(), {0}, 3)])
        ),
    },
    "no_crash": {
        "a crash": adding("waits", Wait("no_crash", "act", 9, 9, "a process ended by itself")),
    },
}
# These also break a rule that looks at the same answer from another side.
ALSO = {
    "the seal forgets a Failover": {"not_before_the_tick"},
    "a refused proposal wins": {"refusal_has_cause"},
}


def test_an_honest_record_passes():
    assert broken(honest()) == {}


def test_a_value_decided_at_once_may_outlive_a_recovery():
    record = honest()
    record.losses.append(recovery(8, 0, 3, 70))
    record.calls.append(call(9, 9, (DECIDED, 9, (2, 11))))
    assert broken(record) == {}


def test_a_late_leader_may_decide_a_proposal_before_it_seals():
    record = honest()
    record.calls += [
        call(3.9, 4, (DECIDED, 4, (2, 12)), value=(2, 12), took=0.55),
        call(4.1, 4, (DECIDED, 4, (2, 12))),
        call(4.3, 4, (UNDECIDED, 4, NONE), shard=1),
    ]
    assert broken(record) == {}


def test_keepalives_that_a_slow_recorder_reads_in_a_burst_are_no_wait_for_a_failover():
    record = honest()
    early(AWAY)(record)
    early(settled=[EPOCH_3], keepalives=[3.71 + 0.001 * i for i in range(40)])(record)
    assert broken(record) == {}


def test_a_shard_may_go_away_and_come_back_before_a_tick():
    record = honest()
    ticks = [Settled(4.1, 0, 4, AWAY.values), Settled(8.1, 0, 5, BACK.values)]
    early(AWAY, BACK, AWAY)(record)
    early(BACK, settled=[Settled(3.5, 0, 3, {0: WON}), *ticks], primary=1, keepalives=WAITING)(
        record
    )
    early(settled=[Settled(3.5, 0, 3, {1: FIRST})], primary=0, keepalives=WAITING)(record)
    record.calls += [
        call(3.5, 4, (DECIDED, 4, (2, 0)), value=(0, 12), took=0.05),
        call(3.8, 0, (DECIDED, 5, (1, 0)), early=True),
        call(3.8, 0, (DECIDED, 3, WON)),
        call(3.8, 4, (UNDECIDED, 4, NONE), shard=1),
    ]
    assert broken(record) == {}


@pytest.mark.parametrize("value", [(2, 12), (1, 0)])
def test_a_harmed_server_may_lose_a_shard_by_a_failover_that_no_watcher_heard_of(value):
    record = honest()
    record.harms = [harm(3.5, {1}, 3.9)]
    record.calls.append(call(3.6, 4, (DECIDED, 4, value), value=(2, 12)))
    assert broken(record) == {}


@pytest.mark.parametrize(
    "neighbours_primary, told_at, value, is_kept",
    [
        (1, 3.6, (0, 0), True),
        (0, 3.6, (0, 0), False),  # Another server's failover.
        (1, 8.5, (0, 0), False),  # After the recovery.
        (1, 3.6, (1, 0), False),  # It has not moved.
    ],
)
def test_a_recovery_keeps_a_failover_that_was_told_only_in_part(
    neighbours_primary, told_at, value, is_kept
):
    record = empty()
    record.calls += [
        call(3.2, 3, (DECIDED, 3, (1, 0))),
        call(3.2, 3, (DECIDED, 3, (neighbours_primary, 0)), shard=1),
        call(9, 4, (DECIDED, 4, value)),
    ]
    early(Settled(told_at, 0, 4, {1: (2, 0)}), primary=2)(record)
    record.losses.append(recovery(8, 0, 3, 70))
    assert ("losses_are_owned" not in broken(record)) == is_kept


@pytest.mark.parametrize(
    "verdicts, primaries, is_kept",
    [
        ({(1, 3.5)}, [0], True),
        ({(1, 3.5), (0, 3.6)}, [0, 2], True),
        (set(), [0], False),
        ({(2, 3.5)}, [0], False),  # On another server.
        ({(1, 1.5)}, [0], False),  # A later seal kept that primary.
        ({(1, 8.5)}, [0], False),  # After the recovery.
        ({(1, 3.5)}, [1], False),  # It has not moved.
        ({(1, 3.5)}, [0, 0], False),  # Only a seal carries a value on.
        ({(1, 3.5), (0, 3.6), (2, 3.7)}, [0, 2, 1], False),  # A third hop needs a seal.
    ],
)
def test_a_recovery_keeps_a_failover_that_no_watcher_heard_of(verdicts, primaries, is_kept):
    record = empty()
    record.verdicts = verdicts
    record.calls.append(call(3.2, 3, (DECIDED, 3, (1, 0))))
    record.calls += [call(9, e, (DECIDED, e, (p, 0))) for e, p in enumerate(primaries, 4)]
    record.losses.append(recovery(8, 0, 3, 70))
    assert ("losses_are_owned" not in broken(record)) == is_kept


@pytest.mark.parametrize(
    "harmed, settled_at, names", [(1, 9.5, set()), (2, 9.5, {"proposed"}), (1, 8.5, {"proposed"})]
)
def test_a_group_that_is_behind_renews_a_restarted_server_in_an_epoch_long_due(
    harmed, settled_at, names
):
    record = honest()
    record.harms = [harm(9.0, {harmed}, 9.1)]
    record.streams[0].news.append((settled_at, False, 0, 4, {0: (1, 0)}))
    assert set(broken(record)) == names


def test_a_server_that_hears_of_neither_hop_is_fenced_out():
    """No pod can do this without also breaking the rule for filters."""
    record = honest()
    early(AWAY, BACK)(record)
    silence = [Settled(4.1, 0, 4, {}), Settled(8.1, 0, 5, {})]
    early(settled=[Settled(3.5, 0, 3, {0: WON}), *silence], primary=1)(record)
    assert set(broken(record)) == {"nobody_is_fenced_out", "watch_complete"}


@pytest.mark.parametrize("rule, how", [(rule, how) for rule in DOCTORED for how in DOCTORED[rule]])
def test_a_doctored_record_breaks_its_rule_and_no_other(rule, how):
    record = honest()
    DOCTORED[rule][how](record)
    assert set(broken(record)) == {rule, *ALSO.get(how, ())}


def test_after_a_verdict_a_shard_may_stay_that_could_not_follow():
    record = honest()
    both(neighbours_won(), other_cannot_follow)(record)
    record.verdicts.add((1, 29.9))
    assert broken(record) == {}


def test_a_rival_that_asks_for_the_same_change_is_decided_only_until_the_next():
    record = honest()
    record.calls += [NARROWED, listing(3.0, 1, 1, 2, tenure=(1, 3))]
    assert broken(record) == {}
    record.calls.append(listing(2.7, 2, 1, 2, tenure=(1, 2)))
    assert set(broken(record)) == {"sets_in_order"}
