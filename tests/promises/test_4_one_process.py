"""Promise 4: with a majority of its memories up, an instance decides even with one process alive."""

import pytest
import tenure_pb2 as pb
from local_pod import eventually
from program import Program
from traffic import traffic

THREE_CELLS = {"servers": 18, "racks": 6, "shards": 1000}


def holds_everything(pod, survivor):
    def alone():
        return {primary for primary, _ in pod.settles(via=survivor)} == {survivor}

    eventually(alone, f"server {survivor} is every shard's primary")
    pod.move(pod.shards, primary=survivor, via=survivor)
    assert max(len(server.remote_accessors) for server in pod.status(survivor).servers) <= 8


def leaders_are_home(pod):
    status = pod.status()
    return all(g.leader >= 0 and status.servers[g.leader].cell == g.cell for g in status.groups)


def test_a_ping_names_the_groups_that_a_server_rescues(make_pod):
    """By that a client finds the one server that can answer, among many that are not ready."""
    pod = make_pod(servers=10)
    pod.settles()
    status = pod.status()
    others = {id for id, group in enumerate(status.groups) if group.cell != status.servers[0].cell}
    assert others
    for process in pod.processes[1:]:
        process.kill()
    eventually(lambda: set(pod.call("Ping", pb.PingRequest()).rescued_groups) == others, "it does")


@pytest.mark.parametrize(
    "harm, undo", [(Program.kill, Program.start), (Program.pause, Program.resume)]
)
def test_any_one_process_settles_every_shard_and_hands_them_back(make_pod, harm, undo):
    pod = make_pod(**THREE_CELLS)
    with traffic(pod):
        for survivor in (17, 0, 7):
            others = [pod.processes[id] for id in pod.servers if id != survivor]
            for process in others:
                harm(process)
            holds_everything(pod, survivor)
            for process in others:
                undo(process)
            eventually(lambda: leaders_are_home(pod), "each cell leads its own groups")
    pod.read_back()


@pytest.mark.parametrize("harm", [Program.kill, Program.pause])
def test_the_one_process_may_have_just_started_with_an_empty_disk(make_pod, harm):
    pod = make_pod(**THREE_CELLS)
    pod.move(pod.shards, primary=3)
    for process in pod.processes:
        harm(process)
    pod.processes[11].release()
    pod.processes[11].wipe()
    pod.processes[11].start()
    holds_everything(pod, 11)
    pod.read_back(via=11)


@pytest.mark.parametrize("harm", [Program.kill, Program.pause])
def test_one_process_and_a_bare_majority_of_memories_are_enough(pod, harm):
    with traffic(pod):
        pod.move(pod.shards, primary=0)
        for program in pod.processes[:4] + pod.memories[3:]:
            harm(program)
        holds_everything(pod, 4)
    pod.read_back(via=4)


def test_a_shard_whose_candidates_are_all_dead_has_no_primary(make_pod):
    pod = make_pod(candidates=2)
    response = pod.call("GetCandidates", pb.GetCandidatesRequest(shards=pod.shards))
    expected = [0 if 0 in entry.servers else -1 for entry in response.candidates]
    for process in pod.processes[1:]:
        process.kill()
    eventually(lambda: [primary for primary, _ in pod.settles()] == expected, "only 0 holds shards")
