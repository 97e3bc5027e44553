"""The power is cut, and some machines never come back."""

import json
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations

import pytest
import tenure_pb2 as pb
from local_pod import eventually, outcomes_of
from traffic import traffic


def cut_power_under_load(pod):
    """Returns the memories of group 0. Something is decided at once, ahead of its tick."""
    pod.move(pod.shards[50:], primary=4)
    members = list(pod.status().groups[0].memories)
    with traffic(pod):
        pod.move(pod.shards[50:], primary=3, at_once=True)
        pod.cut_power()
    return members


def start_all_but(pod, dead):
    """Returns a server that has started."""
    back = [server for server in pod.servers if server not in dead]
    for server in back:
        pod.memories[server].start()
        pod.processes[server].start()
    return back[0]


def map_goes_on(pod, server):
    request = pb.ChangeRequest(drain=pb.ChangeRequest.Servers(servers=[]))
    eventually(
        lambda: pod.call("Change", request, server).verdict == pb.ChangeResponse.DECIDED,
        "the pod map takes a change",
    )


def test_one_server_that_stays_dead_costs_only_the_wait(make_pod):
    pod = make_pod(servers=5, racks=5, durability="disk", rollbacks=1, replace_after_ms=2000)
    via = start_all_but(pod, cut_power_under_load(pod)[:1])
    pod.read_back(via)
    pod.move(pod.shards, primary=via, via=via)
    map_goes_on(pod, via)
    # A false alarm may have changed the leader, and then only the log has it.
    logs = "".join(log.read_text() for log in pod.dir.rglob("*.log"))
    assert all(f"event=resumed_on_trust group={group} " in logs for group in pod.groups)


def test_with_no_rollbacks_a_bare_majority_resumes_at_once(make_pod):
    pod = make_pod(servers=5, racks=5, durability="disk", rollbacks=0, replace_after_ms=3_600_000)
    via = start_all_but(pod, cut_power_under_load(pod)[:2])
    pod.read_back(via)
    map_goes_on(pod, via)


@pytest.mark.parametrize("lost", ["machines", "disks"])
def test_a_bare_majority_resumes_on_a_vouch_and_recover_offers_it(make_pod, lost):
    pod = make_pod(servers=5, racks=5, durability="disk", replace_after_ms=100)
    members = cut_power_under_load(pod)
    heirs = sorted(members[2:])
    if lost == "disks":
        for server in members[:2]:
            pod.memories[server].wipe()
    via = start_all_but(pod, members[:2] if lost == "machines" else [])

    def all_wait():
        return all(group.awaiting_vouch == heirs for group in pod.status(via).groups)

    eventually(all_wait, "every group asks for a vouch")
    assert outcomes_of(pod.read(via=via)) == {pb.OUTCOME_UNAVAILABLE}
    eventually(lambda: "tenure vouch" in pod.cli("doctor", check=False).stdout, "doctor says so")

    def offers_vouch():
        done = pod.cli("recover", "--confirm", "0", check=False)
        assert done.returncode == 1 and "recovered. It is known" not in done.stdout
        return "tenure vouch" in done.stderr

    eventually(offers_vouch, "recover offers it")
    servers = ",".join(map(str, heirs))
    assert pod.cli("vouch", servers, check=False).returncode == 1

    # The word for an earlier incarnation is worth nothing.
    earlier = pb.VouchRequest()
    for server in heirs:
        earlier.memories.add(server=server, incarnation=pod.shape.servers[server].incarnation)
    pod.call("Vouch", earlier, via)
    assert outcomes_of(pod.read(via=via)) == {pb.OUTCOME_UNAVAILABLE}

    def resumes():
        done = pod.cli("vouch", servers, "--confirm", "--json", check=False)
        return done.returncode == 0 and not json.loads(done.stdout)["waiting"]

    eventually(resumes, "every group resumes")
    pod.read_back(via)
    pod.move(pod.shards, primary=via, via=via)
    map_goes_on(pod, via)


def leave_only_the_map_waiting(pod):
    """Returns a server that runs, and those for which the pod map's log asks a vouch."""
    map_replicas = eventually(lambda: list(pod.status().map_log.memories), "the map's log is found")
    groups = [set(group.memories) for group in pod.status().groups]
    dead = next(
        two for two in combinations(map_replicas, 2) if not any(set(two) < g for g in groups)
    )
    pod.cut_power()
    via = start_all_but(pod, dead)
    pod.settles(via=via)
    heirs = sorted(set(map_replicas) - set(dead))
    eventually(lambda: pod.status(via).map_log.awaiting_vouch == heirs, "the map asks for a vouch")
    return via, heirs


def test_a_pod_map_that_asks_for_no_vouch_any_more_is_not_said_to_have_resumed(make_pod):
    pod = make_pod(servers=16, durability="disk", rollbacks=1, replace_after_ms=100)
    _, heirs = leave_only_the_map_waiting(pod)

    def has_begun():
        return any("method=Vouch" in log.read_text() for log in pod.dir.rglob("*.log"))

    with ThreadPoolExecutor() as pool:
        too_few = pool.submit(pod.cli, "vouch", str(heirs[0]), "--confirm", "--json", check=False)
        eventually(has_begun, "the vouch is given")
        pod.memories[heirs[-1]].kill()
    assert too_few.result().returncode == 1
    assert json.loads(too_few.result().stdout)["map_waiting"]


@pytest.mark.parametrize("reporter", ["lives", "dies"])
def test_the_pod_map_takes_a_vouch_though_no_group_needs_one(make_pod, reporter):
    pod = make_pod(servers=16, durability="disk", rollbacks=1, replace_after_ms=100)
    via, heirs = leave_only_the_map_waiting(pod)
    if reporter == "dies":  # Its successor says nothing of the map at first.
        pod.processes[via].kill()
        via = max(pod.servers)
        pod.settles(via=via)

    done = pod.cli("vouch", ",".join(map(str, heirs)), "--confirm")
    assert "the pod map" in done.stdout
    map_goes_on(pod, via)


def test_the_pod_map_takes_a_vouch_though_a_memory_was_late_for_its_last_report(make_pod):
    pod = make_pod(servers=16, durability="disk", rollbacks=1, replace_after_ms=100)
    via, heirs = leave_only_the_map_waiting(pod)
    pod.memories[heirs[-1]].pause()
    eventually(lambda: not pod.status(via).map_log.awaiting_vouch, "the map asks no more")
    pod.memories[heirs[-1]].resume()
    eventually(lambda: pod.status(via).servers[heirs[-1]].memory_up, "the memory is back")

    assert "the pod map" in pod.cli("vouch", ",".join(map(str, heirs)), "--confirm").stdout
    map_goes_on(pod, via)


@pytest.mark.parametrize("reboots", [True, False])
def test_a_pod_that_has_lost_every_disk_goes_on_only_on_the_operators_word(make_pod, reboots):
    pod = make_pod(durability="disk")
    pod.becomes_whole()
    pod.cut_power() if reboots else pod.kill_everything()
    for memory in pod.memories:
        memory.wipe()
    pod.restart_dead()
    eventually(lambda: all(g.needs_recovery for g in pod.status().groups), "every group refuses")
    recover = "recover", "--confirm", "--after-epoch", 0
    eventually(lambda: "--map-is-newest" in pod.cli(*recover, check=False).stdout, "it is refused")
    recover += "--map-is-newest", len(pod.servers)
    if reboots:  # No machine has run on, to show that the clocks are not behind.

        def is_asked_for_an_epoch():
            done = pod.cli(*recover, check=False)
            assert done.returncode != 0 and "recovered. It is known" not in done.stdout
            return "at least 1" in done.stdout

        eventually(is_asked_for_an_epoch, "0 is refused")
        recover = *recover[:3], pod.epoch_now(), *recover[4:]
    eventually(lambda: pod.cli(*recover, check=False).returncode == 0, "it is done")
    pod.cli("resume", "--confirm")
    pod.move(pod.shards, primary=1)
