"""Only a shard's primary adds a copy. An operator says where the copies belong."""

import pytest
import tenure
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually
from local_pod import tenure as run_tenure
from test_new_copies import force, restarting_map
from test_resume import candidates, recover_from_lost_disks

REFUSED = pb.SetCandidatesResponse.REFUSED


@pytest.fixture
def pod(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.cli("shards", "0=0")
    eventually(lambda: pod.settles([0])[0][0] == 0, "server 0 is the primary")
    return pod


def add_by_force(pod):
    return force(pod, 0, candidates(pod, 0).version, [0, 2])


def test_no_operator_adds_a_copy_under_a_daemon_without_serve(pod, client):
    with tenure.Primaries(client, primary=0) as table:
        table.wait_for()
        assert add_by_force(pod) == REFUSED
        pod.cli("shards", "0=0,2")
        assert client.candidates([0]) == [[0]] and client.homes([0]) == [[0, 2]]


def test_a_daemon_without_serve_adds_a_copy_itself(pod):
    assert pod.set_as_primary(0, [0, 2]) == pb.SetCandidatesResponse.DECIDED


def test_a_shard_in_doubt_gains_no_copy_under_its_new_primary(pod):
    pod.becomes_whole()
    recover_from_lost_disks(pod)
    pod.cli("shards", "--total", 210, *restarting_map(pod))
    offer = "propose", 0, 0, "--lost-through", candidates(pod, 0).lost_through
    eventually(lambda: pod.cli(*offer, check=False).returncode == 0, "it has a primary")
    pod.begin_run(0)
    assert candidates(pod, 0).in_doubt and add_by_force(pod) == REFUSED


@pytest.mark.parametrize("has_set", [False, True])
def test_a_shard_in_doubt_gains_no_copy_while_its_last_primary_may_serve(pod, has_set):
    """Daemons 4 and 3 have lost their processes, so nothing tells them of the recovery."""
    pod.cli("shards", "0=4,3")
    eventually(lambda: pod.settles([0])[0][0] == 4, "server 4 is the primary")
    if has_set:
        assert pod.set_as_primary(0, [4, 3]) == pb.SetCandidatesResponse.DECIDED
    else:
        pod.begin_run(4)
    pod.becomes_whole()
    recover_from_lost_disks(pod)
    for server in 3, 4:
        pod.processes[server].kill()
    pod.cli("shards", "--total", 210, *restarting_map(pod))

    refusal = pod.cli("shards", "0=4,3,2", "--force", check=False)
    assert refusal.returncode == 1 and "Leave out --force" in refusal.stderr
    pod.cli("shards", "0=4,3,2")
    assert candidates(pod, 0).in_doubt and candidates(pod, 0).servers == [4, 3]

    eventually(lambda: not pod.status().servers[4].process_up, "it is found dead")
    pod.processes[4].start()
    eventually(lambda: pod.status().servers[4].process_up, "it is back")
    pod.cli("shards", "0=4,3", "--force")
    assert candidates(pod, 0).in_doubt
    pod.cli("resume", 0, "--force", "--confirm")
    eventually(lambda: pod.settles([0])[0][0] == 4, "the shard has a primary again")
    assert pod.set_as_primary(0, [4, 3, 2]) == pb.SetCandidatesResponse.DECIDED


def test_no_list_rests_on_a_drained_server_and_one_whose_daemon_alone_is_dead(make_pod):
    pod = make_pod(min_copies=1, keepalive=True, **SLOW_TO_SUSPECT)
    with tenure.Client.for_dir(pod.dir) as client:
        daemons = [client.keep_alive(server, ttl=3) for server in pod.servers]
        pod.cli("shards", "0=1,2,3", "1=2")
        eventually(lambda: pod.settles([1])[0][0] == 2, "the daemon of server 2 counts")
        daemons.pop(2).leave()
        eventually(lambda: pod.settles([1])[0][0] < 0, "it is known to be dead")
        drain = "server", "drain", "--dir", pod.dir, 1
        eventually(lambda: run_tenure(*drain, check=False).returncode == 0, "server 1 is drained")
        refusal = pod.cli("shards", "0=1,2", check=False)
        assert refusal.returncode == 1 and "drained" in refusal.stderr
        assert candidates(pod, 0).homes == [1, 2, 3]
        for daemon in daemons:
            daemon.leave()
