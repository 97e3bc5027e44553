"""Promise 2: a reported decision is on a majority of memories, and survives a minority's loss."""

import itertools

import pytest
from traffic import HOT_SHARDS, traffic


def destroy_now(pod, memories):
    """Every process and these memories, stopped before any is killed, and their disks emptied."""
    doomed = [pod.memories[id] for id in memories] + pod.processes
    for program in doomed:
        program.pause()
    for program in doomed:
        program.kill()
        program.wipe()


@pytest.mark.parametrize("at_once", [False, True])
def test_whichever_minority_is_destroyed_with_every_process_right_after_a_report(pod, at_once):
    for minority in list(itertools.combinations(pod.servers, 2))[at_once::2]:
        epoch, value = pod.move(pod.shards, primary=minority[0], at_once=at_once)
        destroy_now(pod, minority)

        pod.processes[0].start()
        assert set(pod.decided(epoch)) == {value}

        pod.restart_dead()
        pod.becomes_whole()


def test_a_report_that_a_lagging_minority_never_saw(pod):
    with traffic(pod):
        for id in (0, 1):
            pod.memories[id].kill()
        epoch, value = pod.move(pod.shards, primary=0)
        # Of the three that hold the decision, one is left.
        destroy_now(pod, (2, 3))
    for program in pod.memories[:2] + pod.processes:
        program.start()
    assert set(pod.decided(epoch)[HOT_SHARDS:]) == {value}
    pod.read_back()
