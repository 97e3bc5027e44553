"""A change gives up no last copy, and one that is refused or misdirected changes nothing."""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import grpc
import pytest
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, TENURE, eventually, tenure
from test_changes import follow_programs, server
from test_going_home import candidates


def keep(pod, shard, servers):
    entry = dict(shard=shard, servers=servers)
    answer = pod.call("SetCandidates", pb.SetCandidatesRequest(force=True, entries=[entry]))
    assert answer.verdicts == [pb.SetCandidatesResponse.DECIDED]


def test_a_drain_outlasts_a_value_that_was_decided_at_once(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.decided(1)
    epoch, _ = pod.move([7], primary=3, at_once=True)
    server(pod, "drain", 3)
    now = pod.read(shards=[7])
    assert now.epochs[0] > epoch and now.primaries[0] != 3


def test_a_drain_waits_for_no_candidate_whose_storage_daemon_is_gone(make_pod):
    pod = make_pod(keepalive="true", **SLOW_TO_SUSPECT)
    for id in pod.servers:
        request = pb.KeepAliveRequest(server=id, life=1, ttl_ms=60_000, leaving=id == 4)
        next(pod.call("KeepAlive", iter([request]), via=id))
    keep(pod, 7, [3, 4])
    pod.move([7], primary=3)
    assert "1 shards stay" in server(pod, "drain", 3, "--force", "--wait", 30).stdout


def test_a_drain_waits_while_the_other_copy_is_on_a_server_that_is_joining(make_pod):
    pod = make_pod(min_copies=1, **SLOW_TO_SUSPECT)
    port = int(pod.json["servers"][0]["grpc"].rsplit(":", 1)[1])
    folders = "--like", pod.memories[0].command[-1], "--out", pod.dir / "servers"
    server(pod, "add", f"127.0.0.2:{port}@0", f"127.0.0.3:{port}@1", *folders)
    daemons = []

    def start(id):
        config = pod.dir / f"servers/server-{id}/server.toml"
        for name in "tenure-memory", "tenure-server":
            daemons.append(subprocess.Popen([TENURE.with_name(name), "--config", config]))

    def refusal():
        done = server(pod, "drain", 3, "--wait", 5, check=False)
        assert done.returncode != 0
        return done.stderr

    try:
        start(5)
        eventually(lambda: any(new.process_up for new in pod.status().servers[5:]), "it runs")
        tenure("shards", "7=3,5", "--dir", pod.dir)
        eventually(lambda: pod.read(shards=[7]).primaries[0] == 3, "server 3 has the shard")
        eventually(lambda: "1 shards cannot move" in refusal(), "the drain names the shard")
        start(6)
        server(pod, "drain", 3, "--wait", 60)
        assert pod.read(shards=[7]).primaries[0] == 5
    finally:
        for daemon in daemons:
            daemon.kill()
            daemon.wait()


def test_a_check_waits_for_daemons_that_call_seldom(make_pod):
    pod = make_pod(min_copies=1, keepalive="true", **SLOW_TO_SUSPECT)

    def call_as_daemons():
        for id in pod.servers:
            request = pb.KeepAliveRequest(server=id, life=1, ttl_ms=60_000)
            next(pod.call("KeepAlive", iter([request]), via=id))

    def may_stop(timeout):
        return pod.call("Change", pb.ChangeRequest(ok_to_stop=dict(servers=[3])), timeout=timeout)

    call_as_daemons()
    pod.becomes_whole()
    keep(pod, 7, [3, 4])
    call_as_daemons()
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(may_stop, 120)
        assert not wait([answer], timeout=8).done, "no daemon has called since"
        call_as_daemons()
        assert answer.result().verdict == pb.ChangeResponse.DECIDED, answer.result().reason


def test_a_caller_that_could_not_read_the_map_replaces_nobody(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    request = pb.ChangeRequest(replace=dict(server=3), made_on_map=pod.status().map_version)
    as_release_3 = [("grpc.primary_user_agent", "grpc-c++/1.51.1")]
    with grpc.insecure_channel(pod.json["servers"][0]["grpc"], as_release_3) as channel:
        change = channel.unary_unary("/tenure.v1.Tenure/Change")
        token = [("authorization", f"Bearer {pod.json['token']}")]
        with pytest.raises(grpc.RpcError, match="the release that the pod runs"):
            change(request.SerializeToString(), metadata=token)
        request.reads_format = 5  # As 0.6.0 does, which cannot read the map's last field.
        with pytest.raises(grpc.RpcError, match="reads_format to 6"):
            change(request.SerializeToString(), metadata=token)
        nobody = pb.ChangeRequest(
            replace=dict(server=99), made_on_map=request.made_on_map, reads_format=6
        )
        answer = pb.ChangeResponse.FromString(change(nobody.SerializeToString(), metadata=token))
        assert answer.verdict == answer.REFUSED and "server 99" in answer.reason
    assert not pod.status().servers[3].awaits_swap
    eventually(lambda: not server(pod, "replace", 3, check=False).returncode, "this release can")
    follow_programs(pod)


def test_a_replacement_takes_a_last_copy_only_of_a_lost_disk_and_leaves_the_other_sets(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.decided(1)
    keep(pod, 7, [3])
    keep(pod, 8, [3, 1])
    lost = "--disk-is-lost", "--confirm"

    def is_refused():
        done = server(pod, "replace", 3, "--force", check=False)
        assert done.returncode == 1
        return "shard 7 would have no copy" in done.stderr and " ".join(lost) in done.stderr

    eventually(is_refused, "the last copy's server may not be replaced")
    assert pod.memories[3].running() and candidates(pod, 8) == [3, 1]
    eventually(lambda: not server(pod, "replace", 3, *lost, check=False).returncode, "it is")
    follow_programs(pod)
    assert (candidates(pod, 7), candidates(pod, 8)) == ([3], [1])
    assert pod.settles([7, 8]) == [(3, 0), (1, 0)]


def test_a_forced_replacement_leaves_every_set_and_ends_no_doubt(make_pod, restore, tmp_path):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.decided(1)
    keep(pod, 7, [3, 1])
    pod.cli("backup", tmp_path / "backup")
    restored, _ = restore(pod)
    restored.settles()
    restored.cli("shards", "8=3,1", "--force")
    restored.cli("resume", 8, "--force", "--confirm")
    eventually(
        lambda: not server(
            restored, "replace", 3, "--disk-is-lost", "--confirm", check=False
        ).returncode,
        "it is",
    )
    follow_programs(restored)
    assert (candidates(restored, 7), candidates(restored, 8)) == ([1], [1])
    listed = restored.call("GetCandidates", pb.GetCandidatesRequest(shards=[7, 8])).candidates
    assert [each.in_doubt for each in listed] == [True, False]


def test_a_command_that_is_refused_has_changed_nothing(make_pod, tmp_path):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.decided(1)
    keep(pod, 7, [3, 1])
    before = pod.status().map_version
    for words, code, error in (
        (["shards", "--force", "--reset", "7=2", "8000=1"], 1, "there is no shard 8000"),
        (["shards", "--force", "--reset", "7=2", "--total", 10], 1, "none can be taken away"),
        (["shards", "1=1", "1=2"], 2, "two lists"),
        (["shards", "--total", 310, "--file", tmp_path], 2, "cannot read"),
        (["shards", "--total", 310, "--file", ""], 2, "empty"),
        (["propose", 9, ""], 2, "not a whole number"),
        (["propose", 9, "0x1"], 2, "not a whole number"),
    ):
        done = pod.cli(*words, check=False)
        assert done.returncode == code and error in done.stderr, words
    assert server(pod, "replace", 2, "--address", "", check=False).returncode == 2
    assert "empty" in tenure("server", "drain", 2, "--dir", "", check=False).stderr
    assert candidates(pod, 7) == [3, 1] and pod.status().map_version == before


def test_one_pods_files_and_map_are_of_no_use_in_another(make_pod, tmp_path):
    ours, theirs = make_pod(**SLOW_TO_SUSPECT), make_pod(**SLOW_TO_SUSPECT)
    like = theirs.memories[0].command[-1]
    for words in ["add", "127.0.0.2:7100@0"], ["replace", 2, "--address", "127.0.0.2:7100"]:
        done = server(ours, *words, "--like", like, "--out", tmp_path / "new", check=False)
        assert done.returncode == 2 and theirs.status().pod_id in done.stderr
    elsewhere = "--server", ours.json["servers"][0]["grpc"], "--token", ours.json["token"]
    done = server(theirs, "replace", 2, *elsewhere, check=False)
    assert done.returncode != 0 and theirs.memories[2].running()
    assert ours.status().map_version == 0 and not (tmp_path / "new").exists()

    folders = [pod.dir / "servers/server-5" for pod in (ours, theirs)]
    for pod in ours, theirs:
        like = pod.memories[0].command[-1]
        server(pod, "add", "127.0.0.2:7100@0", "--like", like, "--out", pod.dir / "servers")
    shutil.copy(folders[0] / "map", folders[1] / "map")
    check = [TENURE.with_name("tenure-server"), "--config", folders[1] / "server.toml", "--check"]
    done = subprocess.run(check, capture_output=True, text=True)
    assert done.returncode != 0 and "not this server's" in done.stderr


def test_a_try_that_names_an_old_map_undoes_nothing_and_the_library_names_one(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    made_on = pod.status().map_version
    server(pod, "drain", 2)
    server(pod, "undrain", 2)

    def has_logged_the_map():
        return any(
            "made_on_map" in log.read_text() for log in pod.dir.glob("servers/*/process.log")
        )

    eventually(has_logged_the_map, "the commands' calls are logged")
    late = pod.call("Change", pb.ChangeRequest(drain={"servers": [2]}, made_on_map=made_on))
    assert late.verdict == pb.ChangeResponse.UNAVAILABLE and late.overtaken
    assert pod.status().servers[2].standing == pb.STANDING_SERVING
    again = pb.ChangeRequest(drain={"servers": [2]}, made_on_map=late.map_version)
    assert pod.call("Change", again).verdict == pb.ChangeResponse.DECIDED


def test_an_undrain_waits_until_the_memory_is_back_too(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    server(pod, "drain", 2)
    pod.memories[2].kill()
    eventually(lambda: not pod.status().servers[2].memory_up, "it is missed")

    def complaint():
        done = server(pod, "undrain", 2, "--wait", 1, check=False)
        assert done.returncode == 1
        return done.stderr

    eventually(lambda: "memory 2 is down" in complaint(), "it says what it waits for")
    pod.memories[2].start()
    server(pod, "undrain", 2)


def test_an_undrain_that_calls_off_a_replacement_waits_for_no_dead_server(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.decided(1)
    pod.processes[2].kill()
    pod.memories[2].kill()
    eventually(lambda: not pod.status().servers[2].process_up, "it is missed")
    replace = pb.ChangeRequest(replace={"server": 2, "only_prepare": True})
    eventually(lambda: pod.call("Change", replace).verdict == pb.ChangeResponse.DECIDED, "it goes")
    for id in set(pod.servers) - {2}:
        eventually(lambda: pod.status(id).servers[2].awaits_swap, "all have the map")
    assert "Still down: server 2" in server(pod, "undrain", 2, "--wait", 60).stdout
    eventually(lambda: not pod.status().servers[2].awaits_swap, "it is called off")


def test_an_undrain_is_not_misled_by_a_status_that_lags(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    server(pod, "drain", 2)
    pod.memories[2].stop()
    assert server(pod, "undrain", 2, "--wait", 10, check=False).returncode == 1


def test_nor_if_the_processes_stall_and_so_miss_the_memory_late(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    server(pod, "drain", 2)
    pod.memories[2].pause()
    with ThreadPoolExecutor() as pool:
        undrain = pool.submit(server, pod, "undrain", 2, "--wait", 20, check=False)
        eventually(lambda: pod.status().servers[2].standing == pb.STANDING_SERVING, "it is decided")
        wait([undrain], timeout=1)
        for process in pod.processes:
            process.pause()
        wait([undrain], timeout=7)
        for process in pod.processes:
            process.resume()
    assert undrain.result().returncode == 1 and "memory 2" in undrain.result().stderr
