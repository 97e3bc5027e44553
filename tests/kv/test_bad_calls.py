"""No client's call, and no number of them, ends a daemon of the example or leaves it deaf."""

import contextlib
import json
import os
import resource
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from calls import ask, dial, get, log_of, put
from cluster import SERVERS, Cluster
from local_pod import PATIENCE_S, eventually


@pytest.fixture
def cluster(make_pod, tmp_path):
    with Cluster(make_pod, tmp_path) as cluster:
        put(cluster, 0, "colour", "blue")
        yield cluster
        assert all(daemon.running() for daemon in cluster.daemons)
        assert "Traceback" not in log_of(cluster)


def test_a_malformed_call_is_refused(cluster):
    malformed = [
        ["get", 0.0, "colour"],
        ["get", "0", "colour"],
        ["get", 1 << 32, "colour"],
        ["get", 0, "colour", 0.0],
        ["get", 0, "colour", -1],
        ["get", 0],
        ["put", 0, "colour", "\udcff", "writer", 1],
        ["put", 0, "colour", "red", "writer", float("inf")],
        ["message", 0.5, "00"],
    ]
    assert not any(ask(cluster, server, *words) for words in malformed for server in SERVERS)
    assert get(cluster, 0, "colour") == "blue"


def test_calls_that_are_sent_together_are_all_answered(cluster):
    calls = [
        ["put", 0, "shape", "round", "writer", 1],
        ["get", 0, "shape"],
        ["get", 0, "colour"],
    ]

    def answers():
        with contextlib.suppress(OSError), dial(cluster, cluster.primary_of(0)) as connection:
            connection.sendall("".join(json.dumps(call) + "\n" for call in calls).encode())
            lines = connection.makefile()
            return [lines.readline() for _ in calls]

    eventually(lambda: answers() == ["null\n", '"round"\n', '"blue"\n'], "all are answered")


def test_a_daemon_that_has_run_out_of_descriptors_accepts_again(cluster):
    server = cluster.primary_of(0)
    pid, limit = cluster.daemons[server].pid, 128
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
    with contextlib.ExitStack() as crowd:
        for _ in range(limit):
            crowd.enter_context(dial(cluster, server))
        eventually(lambda: len(os.listdir(f"/proc/{pid}/fd")) == limit, "it has none left")

    def accepts():
        with contextlib.suppress(TimeoutError), dial(cluster, server) as connection:
            connection.sendall(b"no call\n")
            return connection.recv(1) == b""

    eventually(accepts, "it hangs up at a malformed call")
    assert get(cluster, 0, "colour") == "blue"


def test_the_client_refuses_a_value_that_is_not_text(cluster):
    command = [sys.executable, cluster.folder / "kv/kv.py", cluster.pod.dir, "key", b"\xff"]
    command += ["--addresses", *cluster.addresses]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2 and "UTF-8" in done.stderr


def test_the_store_may_run_on_another_thread_than_made_it(cluster, tmp_path):
    store = sys.modules["kvd"].Store(tmp_path / "kv.db")
    with ThreadPoolExecutor() as other:
        assert other.submit(lambda: list(store.stamps())).result() == []
