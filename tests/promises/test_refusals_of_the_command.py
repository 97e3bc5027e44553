"""Every command tells a script of a refusal, obeys TENURE_DIR, and names a file that is at fault."""

import json
import os
import re
import shutil

import pytest
from local_pod import eventually, tenure

# A call of each command that takes --json.
CALLS = [
    *("status", "doctor", "read 0", "history", "propose 0 1", "watch --epochs 1", "shards 0=1"),
    *("shard show 0", "shard create", "shard delete 0 --born 0", "backup file", "begin"),
    *("shard list", "shard move 0 1"),
    *("vouch 0", "recover", "resume", "rebalance", "restart begin", "restart end"),
    *("server list", "server ok-to-stop 1", "server drain 1", "server undrain 1", "server add"),
    *("server remove 1", "server replace 1", "server zone 1=1", "server weight 1=2"),
    *("server lost-disk 1", "context list", "upgrade"),
]


def helps(*words):
    """The help of every command, by its words."""
    text = tenure(*words, "--help").stdout
    found = {" ".join(words): text}
    for name in re.findall(r"(?m)^  ([a-z][a-z-]+)  +[A-Z]", text.partition("Options:")[2]):
        found |= helps(*words, name)
    return found


def refusal_of(*words, **options):
    done = tenure(*words, "--json", check=False, **options)
    refusal = json.loads(done.stdout)
    assert refusal["exit_code"] == done.returncode != 0, words
    assert refusal["error"] and refusal["error"] in done.stderr, words
    return refusal


@pytest.fixture
def env(tmp_path):
    return os.environ | {"XDG_CONFIG_HOME": str(tmp_path), "XDG_STATE_HOME": str(tmp_path)}


def test_every_command_prints_its_refusal_as_json(pod, env, tmp_path):
    with_json = {name for name, text in helps().items() if re.search(r"--json +Print", text)}
    assert {name for name in with_json if not any(call.startswith(name) for call in CALLS)} == set()
    for call in CALLS:
        assert refusal_of(*call.split(), "--no-such-flag", env=env)["exit_code"] == 2
        if call != "context list":
            assert "say which pod" in refusal_of(*call.split(), env=env, cwd=tmp_path)["error"]

    for words, why in {
        "server drain 0-2": "would lose their majority",
        "server remove 0-2": "would lose its majority",
        "shards 0=99": "99",
        "server drain 1 --token wrong": "the token in --token",
    }.items():
        assert why in refusal_of(*words.split(), "--dir", pod.dir)["error"]


def test_every_command_on_a_pod_names_the_file_of_a_bad_token(pod, env, tmp_path):
    shutil.copy(pod.dir / "pod.json", tmp_path)
    token_file = tmp_path / "admin.token"
    token_file.touch(0o600)
    token_file.write_text("the-token-of-another-pod\n")
    # `begin` has nothing to ask of this pod, and `server add` first wants other flags.
    for call in set(CALLS) - {"context list", "begin", "server add"}:
        error = refusal_of(*call.split(), "--dir", tmp_path, env=env, cwd=tmp_path)["error"]
        assert str(token_file) in error, call

    for text in "", "two words", "one\ntwo", "t\u00f6ken", pod.json["read_token"]:
        token_file.write_text(text)
        assert str(token_file) in refusal_of("server", "drain", 1, "--dir", tmp_path)["error"], text
    token_file.write_text(pod.json["token"])
    tenure("server", "drain", 1, "--dir", tmp_path)

    address = pod.json["servers"][0]["grpc"]
    tenure("context", "set", "old", "--server", address, "--token", "retired", env=env)
    contexts = str(tmp_path / "tenure/contexts.json")
    assert contexts in refusal_of("status", "--context", "old", env=env)["error"]
    assert contexts in tenure("status", "--all", env=env, check=False).stderr
    by_variable = refusal_of("status", "--server", address, env=env | {"TENURE_TOKEN": "retired"})
    assert "the token in TENURE_TOKEN" in by_variable["error"]


def test_a_bad_file_is_named(tmp_path, env):
    pod, other, keys = tmp_path / "pod", tmp_path / "other", tmp_path / "keys"
    small = "--detach", "--tls", "--servers=3", "--replicas=3", "--shards=3"
    try:
        for folder in pod, other:
            tenure("up", "--dir", folder, *small)
        tenure("down", "--dir", other)
        tenure("certificate", "client", "alice", "--dir", pod, "--out", keys)
        tenure("context", "set", "a", "--dir", pod, env=env)
        listed = json.loads((pod / "pod.json").read_text())
        given = tmp_path / "given"
        status = "status", "--dir", pod, "--timeout", 2
        as_alice = *status, "--cert-file", keys / "alice.pem", "--key-file", keys / "alice.key"
        issue = "certificate", "client", "bob", "--dir", pod, "--out", keys
        add = "server", "add", "127.0.0.1:9@0", "--dir", pod, "--out", tmp_path / "new", "--like"

        def is_named(file, text, words):
            before = file.read_bytes() if file.exists() else b""
            file.touch(0o600)
            file.write_text(text)
            done = tenure(*words, check=False, env=env)
            file.write_bytes(before)
            assert done.returncode and str(file) in done.stderr, (text, words, done.stderr)

        for file, words in (
            (pod / "pod.json", status),
            (pod / "ca.pem", status),
            (keys / "alice.pem", as_alice),
            (keys / "alice.key", as_alice),
            (tmp_path / "tenure/contexts.json", ("status", "--context", "a")),
            (pod / "ca.key", issue),
            (pod / "pod.toml", ("fault", "undo", "--dir", pod)),
            (pod / "secrets.toml", ("fault", "undo", "--dir", pod)),
            (pod / "servers/1/server.toml", ("fault", "undo", "--dir", pod)),
            (given, (*add, given)),
            (given, ("shards", "--dir", pod, "--file", given)),
            (given, ("restore", given)),
            (given, ("backup", tmp_path / "backup", "--dir", pod, "--since", given)),
            (given, ("fault", "--dir", pod, "--scenario", given)),
            (given, ("init", given, "--out", tmp_path / "init")),
        ):
            for text in "not what it should be\n", "\0\1\2":
                is_named(file, text, words)

        # These are well formed, and wrong.
        is_named(pod / "ca.pem", (other / "ca.pem").read_text(), status)
        for edit in (
            {"token": "retired"},
            {"token": "two words"},
            {"servers": []},
            {"servers": [{"grpc": "no-port"}]},
            {"pod_id": "0123456789abcdef"},
        ):
            is_named(pod / "pod.json", json.dumps(listed | edit), status)
    finally:
        for folder in pod, other:
            tenure("down", "--dir", folder, "--destroy", check=False)


def test_tenure_dir_stands_in_for_the_dir_of_every_command_on_a_pod(tmp_path, env):
    pod = tmp_path / "pod"
    env["TENURE_DIR"] = str(pod)
    # The others share the flags that choose a pod. Those that make a new one must be told where.
    own = {name for name, text in helps().items() if "--dir" in text and "--context" not in text}
    assert own - {"init", "restore", "bench"} == {
        *("up", "down", "fault", "serve", "keepalive", "context set"),
        *("certificate server", "certificate client", "certificate authority"),
    }
    try:
        tenure("up", "--detach", "--tls", "--servers=3", "--replicas=3", "--shards=3", env=env)
        eventually(lambda: tenure("status", env=env, check=False).returncode == 0, "it answers")
        tenure("fault", "undo", env=env)
        assert "--dir is required" not in tenure("serve", 99, env=env, check=False).stderr
        assert "among the 3" in tenure("keepalive", 99, env=env, check=False).stderr
        tenure("context", "set", "here", env=env)
        assert str(pod) in tenure("context", "list", env=env).stdout
        tenure("certificate", "client", "alice", "--out", tmp_path, env=env)
        tenure("certificate", "server", "127.0.0.1", "--out", tmp_path, env=env)
        (pod / "ca.key").unlink()
        tenure("certificate", "authority", env=env)
        tenure("down", "--destroy", env=env)
        assert not (pod / "pod.json").exists()
    finally:
        tenure("down", "--dir", pod, "--destroy", check=False)
