"""The installed replica library and its Python binding, against real pods."""

import copy
import functools
import json
import os
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import grpc
import pytest
import tenure
from local_pod import PATIENCE_S, eventually
from local_pod import tenure as tenure_command
from program import Program

SHARDS = range(6)


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    build = Path(os.environ["TENURE_BUILD"])
    if "TENURE_SANITIZE:STRING=\n" not in (build / "CMakeCache.txt").read_text():
        pytest.skip("Python cannot load a library that needs a sanitizer")
    folder = tmp_path_factory.mktemp("installed")
    subprocess.run(
        ["cmake", "--install", build, "--component", "serve", "--prefix", folder], check=True
    )
    return folder


class Lists:
    """Each shard is a list. A write appends a text, unless a repeat has, and a read returns all."""

    def __init__(self, disk):
        self.disk = disk
        self.shards = copy.deepcopy(disk)

    def of(self, shard):
        return self.shards.setdefault(shard, {"stamp": None, "list": []})

    def stamps(self):
        return [(shard, kept["stamp"]) for shard, kept in self.shards.items() if kept["stamp"]]

    def set_stamp(self, shard, stamp):
        self.of(shard)["stamp"] = stamp

    def write(self, shard, data):
        if data.decode() not in self.of(shard)["list"]:
            self.of(shard)["list"].append(data.decode())
        return self.dump(shard)

    def read(self, shard, query):
        return self.dump(shard)

    def dump(self, shard):
        return json.dumps(self.of(shard)["list"]).encode()

    def restore(self, shard, dump):
        self.of(shard)["list"] = json.loads(dump or "[]")

    def commit(self):
        self.disk.update(copy.deepcopy(self.shards))


class Daemons:
    def __init__(self, pod, library):
        self.pod, self.library = pod, library
        self.disks = {server: {} for server in range(len(pod.json["servers"]))}
        self.running = {}
        self.expected = {shard: [] for shard in SHARDS}
        self.post = ThreadPoolExecutor(1)

    def start(self, server, others=()):
        def deliver(to, message):
            if receiver := self.running.get(to):
                receiver[0].receive(server, message)

        def send(to, message):
            self.post.submit(deliver, to, message)

        # Unless it is given others, it must learn of them before its own process dies.
        options = {"library": self.library, "other_addresses": others}
        store = Lists(self.disks[server])
        replica = tenure.Replica.for_dir(self.pod.dir, server, store, send, **options)
        thread = threading.Thread(target=replica.run)
        self.running[server] = replica, thread
        thread.start()

    def stop(self, server):
        replica, thread = self.running.pop(server)
        assert thread.is_alive()
        replica.close()
        thread.join(PATIENCE_S)

    def stop_all(self):
        for server in list(self.running):
            self.stop(server)

    def call(self, name, shard, data):
        def try_each():
            for replica, *_ in self.running.values():
                try:
                    return [json.loads(getattr(replica, name)(shard, data).result(PATIENCE_S))]
                except tenure.Error as error:
                    assert error.code != grpc.StatusCode.RESOURCE_EXHAUSTED

        return eventually(try_each, f"shard {shard} takes a {name}")[0]

    def use_every_shard(self):
        for shard, expected in self.expected.items():
            assert self.call("read", shard, b"") == expected
            expected.append(f"write {len(expected)}")
            assert self.call("write", shard, expected[-1].encode()) == expected

    def await_copies(self):
        """Until each shard's set is its homes, which have its data, and no other server has any."""

        def are_at_home():
            with tenure.Client.for_dir(self.pod.dir) as client:
                sets, homes = client.candidates(SHARDS), client.homes(SHARDS)
            return list(map(sorted, sets)) == list(map(sorted, homes)) and all(
                disk.get(shard, {"list": []})["list"]
                == (self.expected[shard] if server in homes[shard] else [])
                for shard in SHARDS
                for server, disk in self.disks.items()
            )

        eventually(are_at_home, "every copy is at home")


@pytest.fixture
def daemons(make_pod, installed):
    pod = make_pod(shards=len(SHARDS), candidates=3)
    daemons = Daemons(pod, installed / "lib/libtenure-replica.so")
    for server in daemons.disks:
        daemons.start(server)
    try:
        daemons.use_every_shard()
        daemons.await_copies()
        yield daemons
    finally:
        daemons.stop_all()


def test_shards_outlast_a_server_whose_copies_are_filled_when_it_returns_blank(daemons):
    daemons.stop(1)
    daemons.pod.processes[1].kill()
    daemons.use_every_shard()
    daemons.disks[1].clear()
    daemons.pod.restart_dead()
    daemons.start(1)
    daemons.use_every_shard()
    daemons.await_copies()


def test_a_message_that_is_damaged_or_misdelivered_is_dropped_and_logged(daemons, caplog):
    dice, deliver = random.Random(1), {}
    wrong = []

    def damaging(server, sender, message):
        place = dice.randrange(len(message))
        flipped = bytes([message[place] ^ 1 << dice.randrange(8)])
        third = next(other for other in deliver if other not in (server, sender))
        deliver[server](sender, message[:place] + flipped + message[place + 1 :])
        deliver[server](third, message)
        deliver[third](sender, message)
        wrong.extend(3 * [message])
        deliver[server](sender, message)

    for server, (replica, _) in daemons.running.items():
        deliver[server] = replica.receive
    for server, (replica, _) in daemons.running.items():
        replica.receive = functools.partial(damaging, server)
    while len(wrong) < 1500:
        daemons.use_every_shard()
    for server, (replica, _) in daemons.running.items():
        replica.receive = deliver[server]

    def dropped():
        return sum("is dropped, since it is damaged" in line for line in caplog.messages)

    eventually(lambda: dropped() == len(wrong), "each is logged")
    daemons.await_copies()


def test_copies_follow_the_homes(daemons):
    daemons.pod.cli("shards", f"0-{SHARDS[-1]}=3,4")
    daemons.use_every_shard()
    daemons.await_copies()


def test_shards_whose_members_have_no_process_get_interim_primaries(daemons):
    daemons.pod.cli("shards", f"0-{SHARDS[-1]}=0,1,2")
    daemons.await_copies()
    for server in 0, 1, 2:
        daemons.pod.processes[server].kill()
    daemons.stop(0)
    daemons.use_every_shard()
    with tenure.Client.for_dir(daemons.pod.dir) as client:
        assert all(0 not in members for members in client.candidates(SHARDS))


def test_daemons_that_start_without_their_processes_claim_shards_through_others_over_tls(
    installed, tmp_path
):
    shape = "--servers=5", "--racks=5", f"--shards={len(SHARDS)}", "--durability=memory"
    tenure_command("up", "--dir", tmp_path, "--detach", "--tls", *shape)
    pod = SimpleNamespace(dir=tmp_path, json=json.loads((tmp_path / "pod.json").read_text()))
    daemons = Daemons(pod, installed / "lib/libtenure-replica.so")
    try:
        tenure_command("shards", "--dir", tmp_path, f"0-{SHARDS[-1]}=0,1,2")
        homes, others = pod.json["servers"][:3], [one["grpc"] for one in pod.json["servers"]]
        # The pod takes no claim of a shard that has never had a daemon.
        for server in daemons.disks:
            daemons.start(server)
        daemons.use_every_shard()
        daemons.stop_all()
        for home in homes:
            Program(home["process"], None).kill()
        for server in daemons.disks:
            daemons.start(server, others)
        daemons.use_every_shard()
    finally:
        daemons.stop_all()
        tenure_command("down", "--dir", tmp_path)


def test_a_restored_pod_goes_on_from_the_newest_copies_with_no_operator(daemons, restore, tmp_path):
    daemons.pod.cli("shards", f"0-{SHARDS[-1]}=0,1")
    daemons.await_copies()
    daemons.pod.cli("backup", tmp_path / "backup")
    daemons.pod.cli("shards", f"0-{SHARDS[-1]}=2,3")
    daemons.await_copies()
    daemons.use_every_shard()
    daemons.stop_all()
    daemons.pod, _ = restore(daemons.pod)
    try:
        for server in daemons.disks:
            daemons.start(server)
        daemons.use_every_shard()
        daemons.await_copies()
    finally:
        daemons.stop_all()


def test_a_c_program_needs_only_the_installed_library_to_keep_a_shard(
    installed, make_pod, tmp_path
):
    (tmp_path / "main.c").write_text(
        """#include <poll.h>
        #include <string.h>
        #include <tenure/replica.h>
        int main(int count, char** words) {
          struct tenure_replica_options options = {.pod = {.address = "nowhere"}};
          struct tenure_replica* replica = tenure_replica_open(&options);
          struct tenure_action action;
          if (tenure_replica_next(replica, &action) != -1) return 1;
          if (!strstr(tenure_replica_error(replica), "host:port")) return 2;
          tenure_replica_close(replica);

          options.pod = (struct tenure_options){.address = words[1], .ttl_ms = 60000};
          options.pod.token = words[count - 1];
          replica = tenure_replica_open(&options);
          if (!tenure_replica_receive(replica, 1, "x", 1)) return 3;
          for (;;) {
            int got;
            tenure_replica_write(replica, 7, 0, "x", 1);
            while ((got = tenure_replica_next(replica, &action)) > 0) {
              if (action.kind >= TENURE_DO_WRITE)
                tenure_replica_finish(replica, action.id, "done", 4, true);
              if (action.kind != TENURE_DO_ANSWER || action.outcome != TENURE_DONE) continue;
              got = action.id == 7 && action.size == 4 && !memcmp(action.data, "done", 4);
              tenure_replica_close(replica);
              return got ? 0 : 4;
            }
            if (got < 0) return 5;
            poll(&(struct pollfd){.fd = tenure_replica_fd(replica), .events = POLLIN}, 1, -1);
          }
        }
        """
    )
    script = """cc -std=c99 -pedantic -Wall -Wextra -Werror main.c \
        $(pkg-config --cflags --libs tenure-replica)"""
    found = os.environ | {"PKG_CONFIG_PATH": str(installed / "lib/pkgconfig")}
    subprocess.run(script, shell=True, check=True, cwd=tmp_path, env=found)
    pod = make_pod(shards=1)
    pod.cli("shards", "0=0")
    command = [tmp_path / "a.out", pod.json["servers"][0]["grpc"], pod.json["token"]]
    subprocess.run(command, check=True, timeout=PATIENCE_S)
