"""A pod is drained, grown, shrunk and resharded while clients use it."""

import json
import resource
import subprocess
import urllib.request

import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, TENURE, eventually, outcomes_of, tenure
from program import Program
from traffic import traffic


def server(pod, verb, *arguments, **options):
    return tenure("server", verb, "--dir", pod.dir, *arguments, **options)


def follow_programs(pod):
    """The commands have started and stopped some."""
    pod.json = json.loads((pod.dir / "pod.json").read_text())
    for half, programs in ("process", pod.processes), ("memory", pod.memories):
        for i, listed in enumerate(pod.json["servers"]):
            if listed[half]["pid"] and (
                i == len(programs) or programs[i].pid != listed[half]["pid"]
            ):
                programs[i : i + 1] = [Program(listed[half], pod.dir / "restarted.log")]
            programs[i].expected_up = programs[i].running()


def primaries(pod, via=0):
    return [primary for primary, _ in pod.settles(via=via)]


def cells(pod):
    return [group.cell for group in pod.status().groups]


def test_a_rolling_restart_never_stops_a_primary(make_pod):
    pod = make_pod(servers=10, candidates=3, **SLOW_TO_SUSPECT)
    pod.decided(1)
    for victim in pod.servers:
        via = (victim + 1) % len(pod.servers)
        server(pod, "drain", victim)
        assert victim not in {group.leader for group in pod.status(via).groups}
        first = min(pod.read(via=via).epochs)
        pod.processes[victim].kill()
        if victim % 4 == 0:  # The others are back too soon to be missed.
            eventually(lambda: not pod.status(via).servers[victim].process_up, "it is missed")
        pod.processes[victim].wipe()
        pod.processes[victim].start()
        eventually(lambda: pod.status(via).servers[victim].process_up, "it is back")
        for epoch in range(first, pod.epoch_now() + 2):
            assert not {victim, -1} & {primary for primary, _ in pod.decided(epoch, via=via)}
        server(pod, "undrain", victim)


def test_a_drained_server_gains_nothing_until_it_is_undrained(pod):
    server(pod, "drain", 2)
    epoch = pod.epoch_now() + 10
    at_once = pod.propose(epoch, {0: (2, pod.fresh_tag())}, at_once=True)
    assert outcomes_of(at_once) == {pb.OUTCOME_DECIDED} and at_once.primaries[0] != 2
    assert pod.propose(pod.epoch_now() + 10, {0: (2, pod.fresh_tag())}).primaries[0] != 2
    pod.restart_processes()
    for via in pod.servers:  # The command may ask any.
        eventually(lambda: pod.status(via).servers[2].standing == pb.STANDING_DRAINED, "it is told")
    assert "drained" in server(pod, "list").stdout
    server(pod, "undrain", 2)
    pod.move([0], primary=2)


def test_growing_and_shrinking_keep_all_history(make_pod):
    pod = make_pod(servers=8)
    pod.decided(1)
    with traffic(pod):
        server(pod, "add", "--count", 8)
    follow_programs(pod)
    assert sorted(cells(pod)) == [0] * 4 + [1] * 4
    pod.move(pod.shards[50:], primary=12)
    pod.read_back(via=15)

    pod.servers = range(8, 16)
    with traffic(pod):
        server(pod, "remove", "0-7")
    follow_programs(pod)
    assert not any(program.running() for program in pod.processes[:8] + pod.memories[:8])
    pod.read_back(via=8)

    # The last to start knows the pod only as it was when it joined.
    for process in pod.processes[8:]:
        process.kill()
    pod.processes[11].start()
    eventually(lambda: set(primaries(pod, via=11)) == {11}, "the survivor has every shard")
    pod.read_back(via=11)
    pod.down()
    tenure("up", "--dir", pod.dir, "--detach")
    pod.read_back(via=9)


def test_a_lone_process_finds_servers_that_its_first_files_do_not_name(make_pod):
    pod = make_pod()
    pod.decided(1)
    server(pod, "add", "--count", 8)
    follow_programs(pod)
    server(pod, "remove", "0-3")  # Which leaves too few for a group in the cell of server 4.
    follow_programs(pod)
    kept, version = pod.processes[4].dir / "map", pod.status(4).map_version
    # A checksum, and then a map, which begins with its version.
    eventually(lambda: kept.read_bytes()[8] >= version, "it has kept the map")
    for program in pod.processes[4:] + [pod.memories[4]]:
        program.kill()
    pod.processes[4].start()
    eventually(lambda: set(primaries(pod, via=4)) == {4}, "the survivor has every shard")

    pod.processes[4].kill()
    kept.write_bytes(kept.read_bytes()[:-1])
    pod.memories[4].start()
    pod.processes[4].start()
    pod.read_back(via=4)


def test_the_pod_map_outlives_most_of_its_first_memories(make_pod):
    pod = make_pod(servers=8, replace_after_ms=1000)

    def healthy_without(dead):
        status = pod.status(7)
        logs = [status.map_log.voting] + [group.whole for group in status.groups]
        return all(len(log) == 5 and not dead & set(log) for log in logs) and status.map_log

    dead = set()
    for _ in range(3):
        dead.add(victim := min(eventually(lambda: healthy_without(dead), "all is mended").voting))
        pod.processes[victim].kill()
        pod.memories[victim].kill()
    assert not eventually(lambda: healthy_without(dead), "all is mended").spares

    def metrics():
        urls = [f"http://{s['http']}/metrics" for s in pod.json["servers"] if s["id"] not in dead]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return "".join(opener.open(url).read().decode() for url in urls)

    eventually(lambda: "tenure_map_log_voting_memories 5\n" in metrics(), "a metric shows it")
    eventually(lambda: not server(pod, "drain", 7, check=False).returncode, "it can be changed")


def test_a_removal_finishes_though_the_command_and_its_server_die(make_pod):
    pod = make_pod(servers=10)
    leaving = [each.id for each in pod.status().servers if each.cell == 1]
    pod.decided(1)
    request = pb.ChangeRequest(remove=pb.ChangeRequest.Servers(servers=leaving))
    assert pod.call("Change", request).verdict == pb.ChangeResponse.DECIDED
    pod.processes[0].kill()

    def removed():
        return all(pod.status(1).servers[i].standing == pb.STANDING_REMOVED for i in leaving)

    eventually(removed, "they are removed")
    eventually(lambda: not any(pod.processes[i].running() for i in leaving), "their processes stop")
    follow_programs(pod)
    for i in leaving:
        pod.memories[i].kill()
    pod.read_back(via=1)
    pod.settles(via=1)


def test_servers_are_added_from_folders_on_other_machines(make_pod, tmp_path):
    pod = make_pod()
    like = pod.memories[0].command[-1]
    port = int(pod.json["servers"][0]["grpc"].rsplit(":", 1)[1])
    taken = server(
        pod, "add", f"127.0.0.1:{port + 1}@0", "--like", like, "--out", tmp_path, check=False
    )
    assert taken.returncode == 2 and "overlaps server 0" in taken.stderr

    # Beside the others, so that the paths to the files that they share still hold.
    server(pod, "add", f"127.0.0.2:{port}@0", "--like", like, "--out", pod.dir / "servers")
    config = pod.dir / "servers" / "server-5" / "server.toml"
    daemons = [
        subprocess.Popen([TENURE.with_name(name), "--config", config])
        for name in ("tenure-memory", "tenure-server")
    ]
    try:
        # A status may lag, and then does not list it yet.
        eventually(
            lambda: [new.standing for new in pod.status().servers[5:]] == [pb.STANDING_SERVING],
            "it has joined",
        )
        pod.move([0], primary=5)
    finally:
        for daemon in daemons:
            daemon.kill()
            daemon.wait()


def test_replacing_every_server_keeps_all_history(pod):
    def replace(victim):
        done = server(pod, "replace", victim, check=False)
        # It is right to refuse while two others are stalled or behind, and for no other reason.
        assert done.returncode == 0 or "whole memories, and a majority is 3" in done.stderr
        return done.returncode == 0

    pod.move(pod.shards, primary=4)
    for victim in pod.servers:
        eventually(lambda: replace(victim), f"server {victim} is replaced")
    follow_programs(pod)
    pod.read_back()


def test_a_replacement_is_not_finished_until_its_memory_is_refilled(make_pod):
    pod = make_pod(durability="disk", **SLOW_TO_SUSPECT)
    pod.move(pod.shards, primary=4)
    server(pod, "drain", 2)
    # The cut keeps the new memory empty until its disk is full. Then it answers, and stays empty.
    pod.cli("fault", "cut", "--pick=ids:2", "--links=memory")
    log, old_pid = pod.dir / "servers/2/memory.log", pod.memories[2].pid

    def has_started():
        follow_programs(pod)
        return pod.memories[2].pid != old_pid and log.read_text().count("event=started") == 2

    def limit_files(size):
        resource.prlimit(pod.memories[2].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    with subprocess.Popen([TENURE, "server", "replace", "--dir", pod.dir, "2"]) as command:
        eventually(has_started, "the new memory has started")
        limit_files(0)
        pod.cli("fault", "undo")
        eventually(lambda: pod.status().servers[2].disk_failing, "it answers")
        pod.decided(pod.epoch_now() + 60)  # The command waits three timeouts in any case.
        returned_early = command.poll() is not None
        limit_files(resource.RLIM_INFINITY)
    assert not returned_early and command.returncode == 0
    pod.read_back()


def test_a_pod_that_has_lost_some_history_can_still_be_changed(make_pod):
    pod = make_pod(servers=6, shards=12000, **SLOW_TO_SUSPECT)
    epochs = [pod.churn(primary=i % 2) for i in range(12)]
    pod.rot_everywhere(group=0, position=40_000)
    eventually(lambda: "history is lost" in pod.status().groups[0].trouble, "the scrub finds it")
    assert "New epochs are safe" in pod.cli("doctor", check=False).stdout

    first, second = [id for id in pod.status().groups[0].memories if id != 0][:2]
    server(pod, "replace", first)
    server(pod, "remove", second)
    follow_programs(pod)
    assert second not in pod.status().groups[0].memories
    pod.decided(1)
    pod.decided(epochs[-1])


def test_changes_that_would_cost_a_majority_are_refused(pod):
    removal = server(pod, "remove", 4, check=False)
    assert removal.returncode == 1 and "would lose its majority" in removal.stderr
    pod.memories[0].kill()
    pod.memories[1].kill()
    eventually(lambda: all(g.whole_memories == 3 for g in pod.status().groups), "they are missed")
    replacement = server(pod, "replace", 2, check=False)
    assert replacement.returncode == 1 and "2 whole memories" in replacement.stderr
    assert pod.memories[2].running()
    assert pod.status().map_version == 0


def test_shards_are_added_and_their_candidates_set(make_pod, tmp_path):
    pod = make_pod(**SLOW_TO_SUSPECT)
    old, _ = pod.move([0], primary=4)
    file = tmp_path / "candidates"
    file.write_text("# New volumes\n200-249 = 3,1\n\n0 = 2  # Moved\n")
    pod.cli("shards", "--total", 300, "--file", file, "299=0")
    pod.shards = range(300)
    now = primaries(pod)
    assert (now[0], now[299]) == (2, 0) and set(now[200:250]) <= {1, 3} and -1 not in now
    assert pod.decided(old, [250]) == [(-1, 0)]
    assert outcomes_of(pod.propose(pod.epoch_now() + 5, {200: (4, 1)})) == {pb.OUTCOME_REFUSED}

    pod.restart_processes()
    eventually(lambda: pod.status().shards == 300, "the map is found")
    lists = pod.call("GetCandidates", pb.GetCandidatesRequest(shards=[200, 250])).candidates
    assert [list(each.servers) for each in lists] == [[3, 1], []]
    pod.read_back()
    assert pod.cli("shards", "--total", 10, check=False).returncode == 1
    assert pod.cli("shards", "7=x", check=False).returncode == 2


def test_a_fault_picks_added_servers_and_no_removed_one(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    server(pod, "add", "--count", 1)
    eventually(lambda: not server(pod, "remove", 4, check=False).returncode, "it is removed")
    follow_programs(pod)
    for pick, hit in ("all", "servers 0-3,5"), ("ids:5", "server 5"):
        assert hit in pod.cli("fault", "slow", "--pick", pick, "--by-ms=1", "--for-ms=1").stdout
