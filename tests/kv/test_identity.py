"""Disks, daemons and calls of another pod, machine or shard do not pass for this one's.

stored/0.6.0.tar.xz has the files of servers 0 to 2, which were the homes of all four shards and ran
the programs of 9247dd15. Each "key n" was set to "old n". Then the daemon of server 1 was killed,
and each was set to "new n".
"""

import contextlib
import json
import re
import shutil
import sqlite3
import struct
import subprocess
from pathlib import Path

import pytest
from calls import ask, ask_all, get, log_of, put
from cluster import KEYS, SHARDS, Cluster, shard_of
from local_pod import TENURE, eventually, tenure
from tenure import Client

HOMES = [0, 1, 2]


@pytest.fixture
def cluster(make_pod, tmp_path):
    with Cluster(make_pod, tmp_path) as cluster:
        cluster.pod.cli("shards", f"0-{SHARDS[-1]}=0,1,2")
        await_sets(cluster, SHARDS, HOMES)
        yield cluster


def await_sets(cluster, shards, servers):
    def are_there():
        return all(sorted(one) == servers for one in cluster.client.candidates(shards))

    eventually(are_there, f"the sets are {servers}")


def shard_command(cluster, *words):
    return tenure("shard", *words, "--dir", cluster.pod.dir, "--json").stdout


def create(cluster, shard, homes, *more):
    return json.loads(shard_command(cluster, "create", shard, "--homes", homes, *more))["born"]


def kill_all(cluster):
    for daemon in cluster.daemons:
        daemon.kill()


def start_all(cluster):
    for daemon in cluster.daemons:
        daemon.start()


@contextlib.contextmanager
def database(cluster, server):
    with contextlib.closing(sqlite3.connect(cluster.daemons[server].dir / "kv.db")) as db, db:
        yield db


def stamps_of(cluster, server):
    with database(cluster, server) as db:
        return dict(db.execute("SELECT shard, value FROM rows WHERE kind = 2"))


def test_a_daemon_on_another_pods_disk_ends_and_overwrites_nothing(cluster, make_pod, tmp_path):
    put(cluster, 0, "colour", "blue")
    (tmp_path / "other").mkdir()
    with Cluster(make_pod, tmp_path / "other") as other:
        put(other, 0, "colour", "red")
        stranger = other.daemons[other.primary_of(0)].dir
    kill_all(cluster)
    victim = cluster.daemons[2]
    shutil.rmtree(victim.dir)
    shutil.copytree(stranger, victim.dir)
    start_all(cluster)
    eventually(lambda: not victim.running(), "the daemon ends")
    assert "the disk belongs to another pod" in log_of(cluster)

    victim.release()
    victim.wipe()
    victim.start()
    advice = re.compile("shard 0 waits.*Servers 2 have no copy.*server lost-disk")
    eventually(lambda: advice.search(log_of(cluster)), "the shard waits for that disk")
    tenure("server", "lost-disk", 2, "--confirm", "--dir", cluster.pod.dir)
    assert get(cluster, 0, "colour") == "blue"


def test_a_deleted_shards_primary_answers_nothing_for_the_next(cluster):
    put(cluster, 0, "colour", "blue")
    for server in HOMES:
        cluster.pod.processes[server].kill()
    assert get(cluster, 0, "colour") == "blue"
    shard_command(cluster, "delete", 0, "--born", 0)
    born = create(cluster, 0, "3,4")
    eventually(lambda: any(ask(cluster, one, "get", 0, "colour") for one in (3, 4)), "it serves")
    assert not any(ask(cluster, server, "get", 0, "colour") for server in HOMES)
    assert not ask_all(cluster, "get", 0, "colour", 0)
    eventually(lambda: ask_all(cluster, "get", 0, "colour", born) == [None], "it is empty")


def test_a_restore_keeps_its_own_copies_and_those_of_a_lost_shard(restore, cluster, tmp_path):
    put(cluster, 0, "owner", "first")
    put(cluster, 1, "owner", "neighbour")
    cluster.pod.cli("backup", tmp_path / "backup")
    shard_command(cluster, "delete", 0, "--born", 0)
    born = create(cluster, 0, "0,1,2")
    eventually(lambda: ask_all(cluster, "put", 0, "owner", "second", "a", 1, born), "it is written")
    kill_all(cluster)
    old_folder, (cluster.pod, _) = cluster.pod.dir, restore(cluster.pod)
    cluster.client = Client.for_dir(cluster.pod.dir)
    for daemon in cluster.daemons:
        daemon.command[daemon.command.index(old_folder)] = cluster.pod.dir
    start_all(cluster)
    assert get(cluster, 1, "owner") == "neighbour"
    eventually(lambda: "another shard that has had the number 0" in log_of(cluster), "it says so")
    assert not ask_all(cluster, "get", 0, "owner")

    lost_through = json.loads(shard_command(cluster, "show", 0))["lost_through"]
    shard_command(cluster, "delete", 0, "--born", 0)
    born = create(cluster, 0, "0,1,2", "--lost-through", lost_through)
    assert not ask_all(cluster, "get", 0, "owner")
    kill_all(cluster)
    for server in HOMES:
        if stamp := stamps_of(cluster, server).get(0):
            with database(cluster, server) as db:
                adopted = struct.pack("Q", born) + stamp[8:]
                db.execute("UPDATE rows SET value = ? WHERE kind = 2 AND shard = 0", [adopted])
    start_all(cluster)
    assert get(cluster, 0, "owner") == "second"


def test_a_replaced_machines_daemon_ends_and_is_refused_if_it_starts_again(cluster, start_machine):
    put(cluster, 0, "colour", "blue")
    pod, old = cluster.pod, cluster.daemons[2]
    tenure("server", "drain", 2, "--dir", pod.dir)
    address = pod.json["servers"][2]["grpc"].replace("127.0.0.1", "127.0.0.2")
    like = "--like", pod.memories[0].command[-1], "--out", pod.dir / "servers"
    tenure("server", "replace", 2, "--address", address, *like, "--dir", pod.dir)
    eventually(lambda: not old.running(), "the old machine's daemon ends")
    assert "server 2 has been replaced" in log_of(cluster)
    for program in old, pod.processes[2], pod.memories[2]:
        program.release()

    old.start()
    start_machine(pod.dir / "servers/server-2")
    tenure("server", "undrain", 2, "--dir", pod.dir)
    eventually(lambda: "calls itself server 2 is refused" in log_of(cluster), "it is refused")
    put(cluster, 0, "colour", "green")
    assert not any(2 in one for one in cluster.client.candidates(SHARDS))

    old.kill()
    old.wipe()
    pod.json["servers"][2]["grpc"] = address
    (cluster.folder / "pod.json").write_text(json.dumps(pod.json))
    old.command[old.command.index(pod.dir)] = cluster.folder
    old.start()
    await_sets(cluster, SHARDS, HOMES)
    assert get(cluster, 0, "colour") == "green"


def test_a_new_machines_daemon_serves_without_its_process_and_the_old_ones_does_not(cluster):
    put(cluster, 0, "colour", "blue")
    pod, daemon = cluster.pod, cluster.daemons[2]
    tenure("server", "drain", 2, "--dir", pod.dir)
    address = pod.json["servers"][2]["grpc"].replace("127.0.0.1", "127.0.0.2")
    like = "--like", pod.memories[0].command[-1], "--out", pod.dir / "servers"
    tenure("server", "replace", 2, "--address", address, *like, "--dir", pod.dir)
    eventually(lambda: not daemon.running(), "the old machine's daemon ends")
    for program in daemon, pod.processes[2], pod.memories[2]:
        program.release()
    pod.json["servers"][2]["grpc"] = address
    (cluster.folder / "pod.json").write_text(json.dumps(pod.json))
    place = daemon.command.index(pod.dir)

    def start(name):
        config = pod.dir / "servers/server-2/server.toml"
        program = subprocess.Popen([TENURE.with_name(name), "--config", config])
        cluster.callback(program.wait)
        cluster.callback(program.kill)
        return program

    start("tenure-memory")
    process = start("tenure-server")
    daemon.wipe()
    daemon.command[place] = cluster.folder
    daemon.start()
    tenure("server", "undrain", 2, "--dir", pod.dir)
    await_sets(cluster, SHARDS, HOMES)
    put(cluster, 0, "colour", "green")
    process.kill()
    process.wait()

    # Each daemon forgets what it has heard, and none serves until all three have compared copies.
    kill_all(cluster)
    start_all(cluster)
    assert get(cluster, 0, "colour") == "green"
    await_sets(cluster, SHARDS, HOMES)
    cluster.daemons[1].kill()
    put(cluster, 0, "colour", "red")

    # A daemon with the old machine's pod.json calls from the same host, and is still refused.
    def refusals():
        return log_of(cluster).count("calls itself server 2 is refused")

    daemon.kill()
    cluster.daemons[0].kill()
    before = refusals()
    daemon.command[place] = pod.dir
    for one in cluster.daemons[:3]:
        one.start()
    eventually(lambda: refusals() > before + 2, "it is refused again and again")
    assert not ask(cluster, 2, "get", 0, "colour")


def test_the_files_of_an_earlier_release_open_whole_and_get_their_marks(cluster):
    kill_all(cluster)
    for daemon in cluster.daemons:
        daemon.wipe()
    packed = Path(__file__).with_name("stored") / "0.6.0.tar.xz"
    subprocess.run(["tar", "--extract", "--file", packed, "-C", cluster.folder], check=True)

    def fields(server):
        return [struct.unpack("4Q", stamp) for stamp in stamps_of(cluster, server).values()]

    stored = [stamp for server in HOMES for stamp in fields(server)]
    assert len(stored) == 12 and all(version < 1 << 24 for _, version, *_ in stored)
    cluster.pod.decided(max(token for token, *_ in stored) + 1)  # As the pod beside them had.
    start_all(cluster)
    for key in KEYS:
        assert get(cluster, shard_of(key), key) == key.replace("key", "new")
    await_sets(cluster, SHARDS, HOMES)
    kill_all(cluster)
    marks = {f"{version >> 40:06x}" for server in HOMES for _, version, *_ in fields(server)}
    assert marks == {cluster.pod.json["pod_id"][:6]}
