"""An operator says where copies belong, and storage daemons move them there."""

import contextlib
import json
import subprocess

import pytest
from local_pod import SLOW_TO_SUSPECT, TENURE, eventually
from local_pod import tenure as run_tenure


@pytest.fixture
def pod(make_pod):
    return make_pod(candidates=3, **SLOW_TO_SUSPECT)


@contextlib.contextmanager
def stand_ins(pod, ttl_ms=60_000):
    with contextlib.ExitStack() as daemons:
        for server in pod.servers:
            words = TENURE, "serve", server, "--dir", pod.dir, "--keep-sets"
            daemon = subprocess.Popen([*map(str, words), f"--ttl-ms={ttl_ms}"])
            daemons.enter_context(daemon)
            daemons.callback(daemon.kill)
        yield


def test_daemons_move_every_copy_to_new_homes_and_refill_a_set_that_was_reset(pod, client):
    def versions():
        return [one.version for one in client.candidate_sets(pod.shards).values()]

    pod.cli("shards", "0-199=0,1,2")
    for server in pod.servers:
        pod.begin_run(server)
    pod.cli("shards", "0-199=3,4")
    assert client.candidates(pod.shards) == [[0, 1, 2]] * 200 and versions() == [0] * 200
    with stand_ins(pod):
        eventually(lambda: client.candidates(pod.shards) == [[3, 4]] * 200, "all have moved")
        assert min(versions()) >= 2, "each has added the new homes before it dropped the old"
        eventually(
            lambda: {primary for primary, _ in pod.settles()} == {3}, "so have the primaries"
        )

        token = client.shard(7).token
        # A shrink to a copy that has left the set would give writes up, so it is no shrink.
        refusal = pod.cli("shards", "7=0", "--force", check=False)
        assert refusal.returncode == 1 and "add --reset" in refusal.stderr
        assert client.candidates([7]) == [[3, 4]] and client.shard(7).token == token
        pod.cli("shards", "7=3", "--force", "--reset")
        assert client.shard(7).token > token
        eventually(lambda: client.candidates([7]) == [[3, 4]], "the other home is back")


def test_a_wrong_list_is_refused_whole_with_its_line(pod, client, tmp_path):
    file = tmp_path / "homes.txt"
    drawn = client.homes(pod.shards)
    for line, cause in (
        ("10 = 0, 9", "there is no server 9"),
        ("200 = 0", "there is no shard 200"),
        ("10 = 0 1", "not a list of numbers"),
        ("10 = 1, 1", "names a server twice"),
        ("9 = 2", "shard 9 is given two lists"),
    ):
        file.write_text(f"# Homes\n0-9 = 0, 1, 2\n{line}\n")
        refusal = pod.cli("shards", "--file", file, check=False)
        assert refusal.returncode != 0 and f"{file}:3: " in refusal.stderr
        assert cause in refusal.stderr and client.homes(pod.shards) == drawn

    file.write_text("0-9 = 0, 1, 2\n")
    pod.cli("shards", "--file", file)
    shown = json.loads(run_tenure("shard", "show", "--dir", pod.dir, 9, "--json").stdout)
    assert shown["homes"] == shown["set"] == [0, 1, 2]
