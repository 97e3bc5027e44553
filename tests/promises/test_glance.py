"""What `status` and `doctor` say of one pod and of many, and what bad input gets."""

import json
import os
import re
from collections import Counter

import grpc
import pytest
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually, tenure


def doctor(pod, *flags):
    return pod.cli("doctor", *flags, check=False).stdout


def test_primaries_and_shards_without_one_are_counted(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.cli("shards", "0-29=4")

    def counts_agree():
        held = Counter(pod.read().primaries)
        status = pod.status()
        without = sum(group.shards_without_primary for group in status.groups)
        counts = [server.primaries for server in status.servers]
        return [*counts, without] == [held[server] for server in (*pod.servers, -1)] and held

    held = eventually(counts_agree, "the counts are those of a read")
    assert held[4] >= 30 and held[-1] == 0
    assert re.search(rf"^4 .*:\d+ +{held[4]} +up", pod.cli("status", "--servers").stdout, re.M)

    pod.processes[4].kill()
    eventually(lambda: (counts_agree() or Counter())[-1] == 30, "thirty have no primary")
    assert "170 have a primary, 30 have none" in pod.cli("status").stdout
    assert doctor(pod).startswith("critical  30 of 200 shards have no primary")
    pod.processes[4].start()
    eventually(lambda: doctor(pod).startswith("All is well"), "they are placed again")


def test_after_a_power_cut_doctor_gives_one_vouch_and_nothing_to_spare(make_pod):
    pod = make_pod(servers=10, durability="disk")
    pod.becomes_whole()
    pod.cut_power()
    for server in set(pod.servers) - {0, 1, 5, 6}:
        pod.memories[server].start()
        pod.processes[server].start()

    def all_wait():
        status = pod.status(via=2)
        return all(log.awaiting_vouch for log in (*status.groups, status.map_log))

    eventually(all_wait, "the groups of both cells and the pod map wait")
    said = eventually(lambda: "pod map's log waits" in (s := doctor(pod)) and s, "doctor says so")
    [servers] = re.findall(r"tenure vouch ([\d,-]*)", said)
    assert "nothing to spare" in said and "can lose" not in said
    assert json.loads(doctor(pod, "--json"))["processes_to_spare"] == 0
    pod.cli("vouch", servers, "--confirm")
    pod.settles(via=2)


def test_doctor_spares_no_memory_of_a_group_that_refuses_with_all_of_them_up(make_pod):
    pod = make_pod(durability="memory")
    pod.cut_power()
    pod.restart_dead()
    eventually(lambda: all(group.needs_recovery for group in pod.status().groups), "they refuse")
    report = json.loads(doctor(pod, "--json"))
    assert report["processes_to_spare"] == 0
    assert all(group["memories_to_spare"] <= 0 for group in report["groups"])


def test_forty_contexts_get_a_line_each_and_the_dead_hide_none(make_pod, tmp_path):
    env = os.environ | {"XDG_CONFIG_HOME": str(tmp_path)}
    pods = [make_pod(servers=3, racks=3, replicas=3, **SLOW_TO_SUSPECT) for _ in range(3)]
    assert tenure("status", "--all", env=env, check=False).returncode == 2
    names = [f"pod-{number:02}" for number in range(40)]
    for number, name in enumerate(names):
        tenure("context", "set", name, "--dir", pods[number % 3].dir, env=env)
    eventually(
        lambda: tenure("doctor", "--all", env=env, check=False).returncode == 0, "all is well"
    )
    assert list(json.loads(tenure("status", "--all", "--json", env=env).stdout)) == names

    pods[1].processes[2].kill()
    pods[2].down()
    eventually(lambda: not pods[1].status().servers[2].process_up, "the process is missed")
    for command, well, ailing in (
        ("status", r"\d+ +3 of 3 +[\d.]+ +3 of 3 +3 of 3 +- +0 ", r"\d+ .* 2 of 3 +3 of 3 +- +0 "),
        ("doctor", "well", "warning +server 2: the process is down"),
    ):
        done = tenure(command, "--all", "--timeout", 5, env=env, check=False)
        assert done.returncode == 1
        lines = done.stdout.splitlines()[1:41]
        for number, (name, line) in enumerate(zip(names, lines, strict=True)):
            assert re.match(f"{name} +{(well, ailing, 'no answer')[number % 3]}", line)


def test_a_dead_pod_is_given_up_once_the_others_have_answered(make_pod, tmp_path):
    env = os.environ | {"XDG_CONFIG_HOME": str(tmp_path)}
    for name in "live", "dead":
        pod = make_pod(servers=3, racks=3, replicas=3, **SLOW_TO_SUSPECT)
        tenure("context", "set", name, "--dir", pod.dir, env=env)
    pod.down()
    for command in "status", "doctor":
        report = json.loads(tenure(command, "--all", "--json", env=env, check=False).stdout)
        assert "error" not in report["live"]
        assert "--timeout waits longer" in report["dead"]["error"]


def test_a_command_that_changes_a_pod_names_it_first(pod, tmp_path):
    env = os.environ | {"XDG_CONFIG_HOME": str(tmp_path)}
    tenure("context", "set", "east", "--dir", pod.dir, env=env)
    tenure("context", "use", "east", env=env)
    name = f"Pod east ({pod.shape.pod_id}), in {pod.dir}\n"
    for words in "propose 7 3", "server drain 4", "shards 1=2", "vouch 0", "recover", "rebalance":
        assert tenure(*words.split(), env=env, check=False).stderr.startswith(name)
    assert tenure("read", 7, env=env).stderr == ""


def test_bad_input_gets_a_clear_error_and_changes_nothing(pod):
    for words, error in {
        "read 7 --epoch -1": "not a whole number",
        "read 7 --epoch 99999999999999999999": "too large",
        "read 7 --epoch 0x10": "not a whole number",
        "recover --confirm --after-epoch -1": "not a whole number",
        "propose 7 3 --tag -1": "not a whole number",
        "shards --total -1": "not a whole number",
        "shards 1=3,3,3": "names a server twice",
        "shards 1,017=1,2": "comma within a number",
        "shards 150,100-159,199=1,2": "comma within a number",
        "propose 1,017 3": "comma within a number",
        "resume 1,017": "comma within a number",
        "history --from 3": "requires SHARD",
        "status --all": "excludes",
    }.items():
        done = pod.cli(*words.split(), check=False)
        assert done.returncode == 2 and error in done.stderr, words
    twice = pb.ChangeRequest(shards={"candidates": [{"shard": 1, "servers": [3, 3]}]})
    with pytest.raises(grpc.RpcError, match="name server 3 twice"):
        pod.call("Change", twice)
    assert pod.status().map_version == pod.shape.map_version
    pod.decided(10, [7])
    assert json.loads(pod.cli("read", 7, "--epoch", "010", "--json").stdout)[0]["epoch"] == 10
