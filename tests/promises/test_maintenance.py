"""No server is drained that the pod cannot spare, and one that reboots keeps its places."""

import json
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, TENURE, eventually, tenure
from test_changes import follow_programs, server


def keep(pod, shard, servers):
    [listed] = pod.call("GetCandidates", pb.GetCandidatesRequest(shards=[shard])).candidates
    entry = dict(shard=shard, servers=servers, version=listed.version)
    answer = pod.call("SetCandidates", pb.SetCandidatesRequest(force=True, entries=[entry]))
    assert answer.verdicts == [pb.SetCandidatesResponse.DECIDED]


def restart(pod, verb, *arguments, **options):
    return tenure("restart", verb, "--dir", pod.dir, *arguments, **options)


def drained(pod):
    return {s.id for s in pod.status().servers if s.standing == pb.STANDING_DRAINED}


def total_of(pod, metric):
    total = 0
    for listed in pod.json["servers"]:
        headers = {"Authorization": f"Bearer {pod.json['token']}"}
        request = urllib.request.Request(f"http://{listed['http']}/metrics", headers=headers)
        lines = urllib.request.urlopen(request).read().decode().splitlines()
        total += sum(float(line.split()[-1]) for line in lines if line.startswith(metric))
    return total


def test_all_servers_that_rivals_have_drained_can_be_stopped(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()

    def drains(id):
        def answer():
            done = server(pod, "drain", id, check=False)
            return (done.returncode == 0 or "is drained" in done.stderr) and done

        return eventually(answer, "the drain ends, or is refused for a rival").returncode == 0

    with ThreadPoolExecutor(4) as pool:
        winners = {id for id, won in zip(range(1, 5), pool.map(drains, range(1, 5))) if won}
    assert 0 < len(winners) <= 2 and drained(pod) == winners
    for id in winners:
        pod.processes[id].kill()
        pod.memories[id].kill()
    pod.settles()


def test_ok_to_stop_counts_those_that_are_down_or_drained_and_changes_nothing(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    eventually(lambda: not server(pod, "ok-to-stop", 3, 4, check=False).returncode, "two may stop")
    assert server(pod, "ok-to-stop", "2-4", check=False).returncode == 1
    assert not drained(pod)
    server(pod, "drain", 2)
    pod.memories[3].kill()

    def is_refused():
        done = server(pod, "ok-to-stop", 4, "--json", check=False)
        answer = json.loads(done.stdout)
        assert done.returncode == (0 if answer["ok"] else 1)
        return "majority. Server 2 is drained, 3 is down" in answer["reason"]

    eventually(is_refused, "a third may not")
    assert "refused" in server(pod, "drain", 4, check=False).stderr and drained(pod) == {2}
    server(pod, "drain", 4, "--force")
    assert server(pod, "drain", 4, "--wait", 0, check=False).returncode == 1
    pod.memories[3].start()
    server(pod, "drain", 4)


@pytest.mark.parametrize("servers, replicas, racks", [(3, 3, 3), (8, 5, 4)])
def test_a_young_pod_is_rebooted_rack_by_rack_and_its_dead_server_replaced_with_no_refusal(
    make_pod, servers, replicas, racks
):
    pod = make_pod(servers=servers, replicas=replicas, racks=racks, **SLOW_TO_SUSPECT)
    for rack in range(racks):
        ids = [each["id"] for each in pod.json["servers"] if each["rack"] == rack]
        programs = [half[id] for half in (pod.memories, pod.processes) for id in ids]
        server(pod, "drain", *ids)
        for program in programs:
            program.kill()
        for program in programs:
            program.start()
        server(pod, "undrain", *ids)
    pod.processes[2].kill()
    pod.memories[2].kill()
    eventually(lambda: not pod.status().servers[2].memory_up, "it is missed")
    server(pod, "replace", 2)
    follow_programs(pod)
    pod.becomes_whole()


def test_a_memory_is_kept_for_the_time_given_and_until_it_is_back(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    for bad in "30", "-1m", "200h", "soon":
        assert server(pod, "drain", 2, f"--for={bad}", check=False).returncode == 2

    def is_kept_for(minutes):
        def agrees():
            return minutes - 10 < pod.status().servers[2].memory_kept_ms / 60_000 <= minutes

        eventually(agrees, f"it is kept for {minutes} minutes")

    server(pod, "drain", 2)
    is_kept_for(15)
    server(pod, "drain", 2, "--for", "1h30m")
    server(pod, "drain", 2)
    is_kept_for(90)
    pod.memories[2].kill()
    for id in pod.servers:
        eventually(lambda: not pod.status(id).servers[2].memory_up, "it is missed")
    assert server(pod, "undrain", 2, "--wait", 1, check=False).returncode == 1
    eventually(lambda: not drained(pod), "it is undrained")
    is_kept_for(90)
    pod.memories[2].start()
    server(pod, "undrain", 2)
    is_kept_for(1)


def test_short_sets_are_counted_and_an_undrain_waits_for_its_own(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    pod.cli("shards", "7=1,2,3", "8=1,4")
    server(pod, "drain", 3)
    keep(pod, 7, [1, 2])
    keep(pod, 8, [1])
    eventually(lambda: total_of(pod, "tenure_group_short_sets") == 2, "both are counted")
    eventually(lambda: total_of(pod, "tenure_group_sets_with_one_copy") == 1, "one is at risk")

    def complaint():
        done = server(pod, "undrain", 3, "--wait-in-sync", "--wait", 8, check=False)
        assert done.returncode == 1
        return done.stderr

    eventually(lambda: "1 sets of copies in sync lack server 3" in complaint(), "it says why")
    assert pod.set_as_primary(7, [1, 2, 3]) == pb.SetCandidatesResponse.DECIDED
    server(pod, "undrain", 3, "--wait-in-sync")


def test_an_undrain_waits_for_the_copy_of_a_shard_without_homes(make_pod):
    pod = make_pod(min_copies=1, **SLOW_TO_SUSPECT)
    pod.becomes_whole()
    pod.move([7], primary=1)
    assert pod.set_as_primary(7, [1, 2, 3]) == pb.SetCandidatesResponse.DECIDED
    server(pod, "drain", 3)
    assert pod.set_as_primary(7, [1, 2]) == pb.SetCandidatesResponse.DECIDED
    assert server(pod, "undrain", 3, "--wait-in-sync", "--wait", 3, check=False).returncode == 1
    eventually(lambda: "short" in pod.cli("doctor", check=False).stdout, "doctor warns")
    assert pod.set_as_primary(7, [1, 2, 3]) == pb.SetCandidatesResponse.DECIDED
    server(pod, "undrain", 3, "--wait-in-sync")


def test_an_announced_restart_of_every_daemon_moves_no_shard(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    keep(pod, 7, [1, 2, 3])
    pod.move([7], primary=3)
    assert restart(pod, "begin", "--for", "1h", check=False).returncode == 2
    restart(pod, "begin", "--for", "10m")
    first = pod.epoch_now() + 3
    before = [primary for primary, _ in pod.decided(first)]
    assert "no shard fails over" in pod.cli("status").stdout
    pod.kill_everything()
    for program in pod.memories + pod.processes[:3]:
        program.start()
    late = {3, 4} & set(before)

    def awaited():
        return {s.id for s in pod.status().servers if s.awaited_in_restart}

    eventually(lambda: awaited() == late, "shards wait for the servers that are late")
    assert restart(pod, "end", "--wait", 1, check=False).returncode == 1
    pod.restart_dead()
    restart(pod, "end")
    last = pod.epoch_now() - 1
    eventually(lambda: pod.status().restart_left_ms == 0, "shards fail over again")
    for epoch in range(first, last):
        assert [primary for primary, _ in pod.decided(epoch)] == before


def test_history_tells_of_a_drain(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    keep(pod, 7, [1, 2])

    def is_told():
        eventually(
            lambda: pod.cli("rebalance", "--confirm") and pod.settles([7]) == [(1, 0)], "home"
        )
        server(pod, "drain", 1, "--force")
        server(pod, "undrain", 1)
        pod.cli("rebalance", "--confirm")
        pod.settles()
        history = pod.cli("history", 7).stdout
        return "server 1 was drained at" in history and "server 1 was undrained at" in history

    eventually(is_told, "both moves are explained")


def test_only_its_owner_repeats_a_drain(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()

    def rival(*words):
        command = [TENURE, "server", "drain", "--dir", pod.dir, *words]
        in_own_shell = ["sh", "-c", '"$@"; exit', "sh", *command]
        return subprocess.run(in_own_shell, capture_output=True, text=True)

    eventually(lambda: not server(pod, "drain", 2, check=False).returncode, "it is drained")
    refusal = rival("1-2")
    assert refusal.returncode == 1 and "server 2 is drained already" in refusal.stderr
    assert drained(pod) == {2}
    server(pod, "drain", 2)
    assert rival("2", "--owner", refusal.stderr.split('"')[-2]).returncode == 0
    server(pod, "undrain", 2)
    assert rival("2").returncode == 0
