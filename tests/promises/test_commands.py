"""The commands of `tenure` that talk to a pod."""

import json
import os
import re
import stat
import subprocess
from pathlib import Path

from local_pod import TENURE, eventually, tenure


def as_json(pod, *arguments, **options):
    return json.loads(pod.cli(*arguments, "--json", **options).stdout)


def propose(pod, *arguments):
    def wins():
        done = pod.cli("propose", *arguments, "--json", check=False)
        return done.returncode == 0 and json.loads(done.stdout)

    return eventually(wins, "the proposal wins")


def test_a_proposal_shows_in_read_watch_and_history(pod):
    [decided] = propose(pod, 7, 3, "--tag", 42)
    epoch = decided["epoch"]
    assert decided == {"shard": 7, "epoch": epoch, "outcome": "decided", "primary": 3, "tag": 42}

    assert as_json(pod, "read", 7, "--epoch", epoch) == [decided]
    table = [
        line.split() for line in pod.cli("read", "7,0-1", "--epoch", epoch).stdout.splitlines()
    ]
    assert [row[0] for row in table] == ["SHARD", "7", "0", "1"]
    assert table[1] == ["7", str(epoch), "decided", "3", "42"]

    change = pod.cli("watch", 7, "--from-epoch", epoch, "--epochs", 1).stdout
    assert change.splitlines()[1].split() == [str(epoch), "7", "3", "42"]
    summary = pod.cli("watch", "--from-epoch", 1, "--epochs", 3).stdout.splitlines()
    assert [line.split()[:2] for line in summary[1:]] == [["1", "5/5"], ["2", "5/5"], ["3", "5/5"]]
    lines = pod.cli("watch", "--groups", 2, "--from-epoch", epoch, "--epochs", 2, "--json").stdout
    assert [json.loads(line)["epoch"] for line in lines.splitlines()] == [epoch, epoch + 1]

    history = as_json(pod, "history", 7, "--to", epoch)
    assert history[0]["first_epoch"] == 1
    assert [history[-1][key] for key in ("first_epoch", "primary", "tag")] == [epoch, 3, 42]


def test_exit_codes_tell_a_refusal_from_bad_input(pod, tmp_path):
    def code(*arguments):
        done = pod.cli(*arguments, check=False)
        assert done.stderr
        return done.returncode

    assert code("propose", 7, 3, "--epoch", 1, "--tag", 9) == 1
    assert code("read", 0, "--token", "wrong") == 1
    assert code("read", 200) == code("read", "5-1") == code("propose", 0, 99) == 2
    assert code("watch", "--groups", 5) == code("history", 200) == code("read") == 2
    assert tenure("status", "--dir", tmp_path, check=False).returncode == 2
    assert "no command 'staus'" in tenure("staus", check=False).stderr
    pod.down()
    assert code("status", "--timeout", 0.2) == 1


def test_status_and_doctor_name_what_is_down(pod):
    eventually(lambda: pod.cli("doctor", check=False).returncode == 0, "all is well")
    for program in pod.processes[:4]:
        program.pause()
    pod.memories[1].kill()

    def noticed():
        report = as_json(pod, "doctor", check=False)
        text = " ".join(finding["what"] for finding in report["findings"])
        return (
            "servers 0-3: the process is down" in text
            and "server 1: the memory host is down" in text
            and {group["memories_to_spare"] for group in report["groups"]} == {1}
        )

    eventually(noticed, "the doctor has noticed")
    assert [s["process_up"] for s in as_json(pod, "status")["servers"]] == [False] * 4 + [True]
    assert "1 of 5 up" in pod.cli("status").stdout


def test_contexts_name_pods(make_pod, tmp_path):
    east, west = make_pod(shards=10), make_pod(shards=20)
    env = os.environ | {"XDG_CONFIG_HOME": str(tmp_path)}

    def shards(*flags):
        return json.loads(tenure("status", "--json", *flags, env=env).stdout)["shards"]

    assert tenure("status", check=False, env=env).returncode == 2
    address, token = west.json["servers"][0]["grpc"], west.json["token"]
    tenure("context", "set", "east", "--dir", east.dir, env=env)
    tenure("context", "set", "west", "--server", address, "--token", token, env=env)
    assert (shards("--context", "east"), shards("--context", "west")) == (10, 20)
    unaimed = tenure("server", "drain", 1, check=False, env=env)
    assert unaimed.returncode == 2 and "`tenure context use NAME`" in unaimed.stderr
    tenure("context", "use", "east", env=env)
    assert shards() == 10
    tenure("context", "use", "--none", env=env)
    assert tenure("status", check=False, env=env).returncode == 2
    assert tenure("context", "use", check=False, env=env).returncode == 2
    tenure("context", "use", "west", env=env)
    assert (shards(), shards("--dir", east.dir)) == (20, 10)

    assert token not in tenure("context", "list", "--json", env=env).stdout
    assert stat.S_IMODE((tmp_path / "tenure/contexts.json").stat().st_mode) == 0o600
    tenure("context", "remove", "west", env=env)
    assert tenure("status", check=False, env=env).returncode == 2

    (tmp_path / "tenure/contexts.json").write_text('{"version": 2}')
    assert "is of version 2" in tenure("context", "list", check=False, env=env).stderr


def test_commands_speak_tls_to_a_pod_that_asks_for_it(tmp_path):
    tenure("up", "--dir", tmp_path, "--detach", "--tls", "--servers=5", "--shards=10")
    try:
        assert "decided" in tenure("read", 0, "--dir", tmp_path).stdout
        pod = json.loads((tmp_path / "pod.json").read_text())
        in_clear = ["--server", pod["servers"][0]["grpc"], "--token", pod["token"], "--timeout=0.5"]
        assert tenure("read", 0, *in_clear, check=False).returncode == 1

        def complaint(*flags):
            done = tenure("read", 0, *in_clear[:-1], "--timeout=2", *flags, check=False)
            (line,) = done.stderr.splitlines()
            return line

        assert "give its ca.pem" in complaint()
        assert "holds no certificate" in complaint("--ca-file", tmp_path / "pod.json")
        other = tmp_path / "other"
        tenure("init", Path(__file__).parents[2] / "deploy/plan.toml", "--out", other)
        assert "this pod's ca.pem" in complaint("--ca-file", other / "ca.pem")
    finally:
        tenure("down", "--dir", tmp_path)


def test_recover_does_not_say_that_all_is_well_with_groups_that_it_cannot_judge(pod):
    for memory in pod.memories[:3]:
        memory.kill()
    eventually(lambda: all(g.leader == -1 for g in pod.status().groups), "no group has a leader")
    done = pod.cli("recover", "--confirm", check=False)
    assert (done.returncode, done.stdout) == (1, "") and "groups 0-4 have no leader" in done.stderr


def test_recover_acts_only_on_the_words_that_it_asks_for(make_pod):
    pod = make_pod(servers=3, replicas=3)
    for memory in pod.memories[:2]:
        memory.kill()
        memory.wipe()
    pod.restart_dead()

    def refusing():
        return all(group.needs_recovery for group in pod.status().groups)

    def answer(words):
        keyboard, terminal = os.openpty()
        os.write(keyboard, words + b"\n")
        try:
            return pod.cli(
                "recover", "--map-is-newest", 3, "--after-epoch", 0, stdin=terminal, check=False
            )
        finally:
            os.close(keyboard)
            os.close(terminal)

    eventually(refusing, "every group refuses")
    declined = answer(b"yes")
    assert declined.returncode == 1 and "unavailable for ever" in declined.stdout
    assert refusing()
    agreed = answer(b"lose these epochs")
    assert agreed.returncode == 0
    given_up = re.findall(r"to (\d+) are unavailable for ever", agreed.stdout)
    assert len(given_up) == len(pod.groups)
    pod.decided(max(map(int, given_up)) + 1)


def test_output_that_cannot_be_written_is_a_failure_and_no_crash(pod):
    for command in ["status"], ["status", "--json"], ["read", f"0-{len(pod.shards) - 1}", "--json"]:
        with open("/dev/full", "w") as full:
            done = subprocess.run(
                [TENURE, *command, "--dir", pod.dir], stdout=full, stderr=subprocess.PIPE
            )
        assert done.returncode == 1 and done.stderr, command


def test_a_file_whose_keys_nest_without_end_is_bad_input(tmp_path):
    (tmp_path / "deep.toml").write_text(".".join("a" * 200_000) + " = 1")
    for command in ["init", "--out", tmp_path / "pod"], ["bench"]:
        assert tenure(*command, tmp_path / "deep.toml", check=False).returncode == 2


def test_a_script_can_tell_a_silent_pod_from_a_refusal(pod):
    def code_of(*words):
        done = pod.cli(*words, "--json", check=False)
        assert done.returncode == 1
        code = json.loads(done.stderr.splitlines()[-1])["grpc_code"]
        assert not done.stdout if code in (4, 14) else json.loads(done.stdout)["grpc_code"] == code
        return code

    assert code_of("status", "--token", "wrong") == 16
    pod.down()
    assert code_of("status", "--timeout", 1) in (4, 14)
    assert code_of("shards", "1=2", "--timeout", 1) in (4, 14)
