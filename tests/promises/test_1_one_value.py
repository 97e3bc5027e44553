"""Promise 1: each instance decides at most one value, and some process proposed it."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import tenure_pb2 as pb
from local_pod import eventually, outcomes_of, values_of
from traffic import HOT_SHARDS, traffic


@pytest.mark.parametrize("at_once", [False, True])
def test_rivals_through_different_servers_all_hear_of_one_winner(pod, at_once):
    def race(epoch):
        rivals = [(server, pod.fresh_tag()) for server in pod.servers]

        def propose(value):
            return pod.propose(epoch, dict.fromkeys(pod.shards, value), value[0], at_once)

        with ThreadPoolExecutor(len(rivals)) as pool:
            heard = list(pool.map(propose, rivals))
        if any(outcomes_of(answers) != {pb.OUTCOME_DECIDED} for answers in heard):
            return False
        assert all(values_of(answers) == values_of(heard[0]) for answers in heard)
        return set(values_of(heard[0])) <= set(rivals)

    pod.in_time(race)


def test_a_late_proposal_hears_the_old_decision(pod):
    epoch, value = pod.move([3], primary=2)
    assert values_of(pod.propose(epoch, {3: (4, pod.fresh_tag())}, via=1)) == [value]
    assert values_of(pod.propose(epoch, {3: (4, pod.fresh_tag())}, at_once=True)) == [value]


def test_a_value_decided_at_once_outlasts_its_primary_and_the_seal(pod):
    epoch, value = pod.move([3], primary=4, at_once=True)
    pod.processes[4].kill()
    pod.decided(epoch)
    assert pod.decided(epoch, [3]) == [value]


def test_only_candidates_and_near_epochs_are_accepted(make_pod):
    pod = make_pod(candidates=2)
    response = pod.call("GetCandidates", pb.GetCandidatesRequest(shards=pod.shards))
    candidates = [set(entry.servers) for entry in response.candidates]
    assert {len(servers) for servers in candidates} == {2}

    outsider = min(set(pod.servers) - candidates[0])
    near, far = pod.epoch_now() + 3, pod.epoch_now() + 10_000
    assert pod.propose(near, {0: (outsider, 1)}).outcomes == [pb.OUTCOME_REFUSED]
    assert pod.propose(far, {0: (min(candidates[0]), 1)}).outcomes == [pb.OUTCOME_UNAVAILABLE]
    for (primary, tag), allowed in zip(pod.decided(near), candidates):
        assert primary in allowed | {-1} and tag == 0


def test_leaders_that_wake_up_deposed_decide_nothing_else(pod):
    def leader_other_than(old, via):
        leader = pod.status(via).groups[0].leader
        return leader not in (-1, old) and [leader]

    with traffic(pod):
        for _ in range(5):
            [leader] = eventually(lambda: leader_other_than(-1, 0), "there is a leader")
            other = (leader + 1) % len(pod.servers)
            pod.processes[leader].pause()
            eventually(lambda: leader_other_than(leader, other), "another process leads")
            epoch, value = pod.move(pod.shards, primary=other, via=other)
            pod.processes[leader].resume()
            assert set(pod.decided(epoch, via=leader)[HOT_SHARDS:]) == {value}
    pod.restart_processes()
    pod.read_back()
