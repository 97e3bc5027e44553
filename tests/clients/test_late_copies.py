"""No set gains a copy that is blank, or that some primary still writes without."""

import pytest
import tenure
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually
from test_added_copies import REFUSED
from test_new_copies import force, replace
from test_resume import candidates

Event = tenure.ServeEvent


@pytest.fixture
def pod(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.cli("shards", "0=0,1", "1=1")
    pod.move([0], primary=0)
    return pod


def next_of(link, shard, *kinds):
    while event := link.next_event(PATIENCE_S):
        if event.shard == shard and event.kind in kinds:
            return event
    raise AssertionError(f"shard {shard} has had no event of {kinds}")


def change(link, tenure_event, servers):
    link.change_set(tenure_event.shard, tenure_event.token, tenure_event.version, servers)
    return next_of(link, tenure_event.shard, Event.DECIDED, Event.REFUSED)


def add_by_force(pod):
    return force(pod, 0, candidates(pod, 0).version, [0, 1, 2])


def test_a_daemon_that_repeats_a_refused_change_adds_no_blank_machine(pod, client):
    with client.serve(0, ttl=60) as link:
        last = change(link, next_of(link, 0, Event.GAINED), [0, 1])
        replace(pod, 3)
        for _ in range(3):
            last = change(link, last, [0, 1, 3])
            assert last.kind == Event.REFUSED and candidates(pod, 0).servers == [0, 1]
        assert "RELEASE" in last.reason
        link.release(0, last.token)
        anew = next_of(link, 0, Event.GAINED)
        assert anew.token > last.token
        assert change(link, change(link, anew, [0, 1]), [0, 1, 3]).kind == Event.DECIDED


def test_no_copy_is_added_under_a_table_whose_keep_alive_has_left(pod, client):
    with tenure.Primaries(client, primary=0) as table:
        table.wait_for()
        alive = client.keep_alive(0, ttl=60)
        eventually(lambda: alive.error is None, "it has been heard")
        alive.leave()
        assert table.last_known(0).token and add_by_force(pod) == REFUSED


def test_no_copy_is_added_under_a_successor_whose_daemon_has_left(pod, client):
    pod.begin_run(0)
    pod.move([0], primary=1)
    with client.serve(1, ttl=60) as link:
        next_of(link, 0, Event.GAINED)
    assert add_by_force(pod) == REFUSED


def test_no_copy_is_added_under_a_successor_that_has_no_daemon_yet(pod, client):
    pod.begin_run(0)
    pod.move([0], primary=1)
    assert add_by_force(pod) == REFUSED
    pod.cli("shards", "0=0,1,2")
    assert candidates(pod, 0).servers == [0, 1]
