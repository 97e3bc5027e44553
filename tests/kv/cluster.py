"""The example's daemons and clients on a real pod, with a record of every call."""

import contextlib
import importlib
import itertools
import os
import random
import re
import shutil
import socket
import subprocess
import sys
import threading
import time
import zlib
from collections import defaultdict
from pathlib import Path

import pytest
import tenure
from linearizability import Call, violation
from local_pod import PATIENCE_S, eventually
from local_pod import tenure as tenure_cli
from program import Program

TESTS = Path(__file__).resolve().parents[1]
sys.path.append(str(TESTS / "clients"))
from relay import Relay  # noqa: E402

BUILD = Path(os.environ["TENURE_BUILD"])
SERVERS = range(5)
SHARDS = range(4)
KEYS = [f"key {number}" for number in range(8)]
CLIENTS = 10


def shard_of(key):
    return zlib.crc32(key.encode()) % len(SHARDS)


class Cluster(contextlib.ExitStack):
    """Every way from one daemon to another leads through a relay. Clients reach all directly."""

    def __init__(self, make_pod, folder, library_folder=None):
        super().__init__()
        install = ["cmake", "--install", BUILD, "--component", "serve", "--prefix", folder]
        subprocess.run(install, check=True, stdout=subprocess.DEVNULL)
        self.folder, self.library_folder = folder, library_folder or folder / "lib"
        shutil.copytree(TESTS.parent / "examples/kv", folder / "kv")
        self.pod = make_pod(shards=len(SHARDS), candidates=3, keepalive=True)
        self.client = self.enter_context(tenure.Client.for_dir(self.pod.dir))
        self.addresses = [f"127.0.0.1:{self.reserve_port()}" for _ in SERVERS]
        self.relays = {
            (sender, to): self.enter_context(Relay(self.addresses[to]))
            for sender, to in itertools.permutations(SERVERS, 2)
        }
        self.daemons = [self.start_daemon(server) for server in SERVERS]
        self.reads, self.writes, self.answered = defaultdict(list), defaultdict(list), {}
        self.callback(self.tell_state)
        self.stopping = threading.Event()
        with pytest.MonkeyPatch.context() as patch:
            patch.syspath_prepend(folder / "kv")
            self.example = importlib.import_module("kv")

    def tell_state(self):
        print("the daemons run:", [daemon.running() for daemon in self.daemons])
        print(
            "at the end:", self.client.read(SHARDS), self.client.candidates(SHARDS), self.answered
        )

    def reserve_port(self):
        """Nothing else is given the port while a daemon is down, and the daemon can still take it."""
        holder = self.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return holder.getsockname()[1]

    def start_daemon(self, server):
        ways = [
            self.relays[server, to].address if to != server else self.addresses[to]
            for to in SERVERS
        ]
        disk = self.folder / f"disk-{server}"
        disk.mkdir()
        command = [
            "env",
            "PYTHONFAULTHANDLER=1",
            f"LD_LIBRARY_PATH={self.library_folder}",
            self.folder / "kv/kvd.py",
        ]
        command += [self.pod.dir, str(server), disk / "kv.db", "--addresses", *ways]
        daemon = Program(
            {"pid": None, "command": command, "dir": disk}, self.pod.dir / f"kv-{server}.log"
        )
        daemon.start()
        self.callback(daemon.release)
        return daemon

    def new_client(self):
        return self.example.Client(self.client, self.example.Network(self.pod.dir, self.addresses))

    def call(self, client, key, value=None):
        calls, began = self.reads[key], time.monotonic()
        if value is None:
            calls.append(Call(False, client.get(key), began, time.monotonic()))
            return
        # A write is in the record before any read can see it.
        call = [Call(True, value, began)]
        self.writes[key].append(call)
        client.put(key, value)
        call[0] = call[0]._replace(ended=time.monotonic())
        self.answered[shard_of(key)] = max(began, self.answered.get(shard_of(key), 0))

    def call_in_time(self, *call):
        done = threading.Event()
        threading.Thread(target=lambda: (self.call(*call), done.set()), daemon=True).start()
        assert done.wait(PATIENCE_S), "a call is never answered"

    def start_clients(self):
        def work(number, client):
            draw = random.Random(number)
            for count in itertools.takewhile(
                lambda _: not self.stopping.wait(0.005), itertools.count()
            ):
                # Most keep to one shard, so that a shard that waits holds up no other's clients.
                keys = [
                    key
                    for key in KEYS
                    if number >= 2 * len(SHARDS) or shard_of(key) == number % len(SHARDS)
                ]
                self.call(client, draw.choice(keys), draw.choice([None, f"{number}.{count}"]))

        self.threads = [
            threading.Thread(target=work, args=(number, self.new_client()), daemon=True)
            for number in range(CLIENTS)
        ]
        for thread in self.threads:
            thread.start()
        self.callback(self.stopping.set)

    def stop_clients(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join(PATIENCE_S)
            assert not thread.is_alive(), "a call is never answered"

    def await_writes(self, lost=()):
        """Until each shard has acknowledged a write that began after this call. Meanwhile an
        operator does as each new line of the logs says, and it may ask only about `lost` disks."""
        now, followed = time.monotonic(), 0

        def have_all_answered():
            nonlocal followed
            if lost and len(asked := self.disks_asked_about()) > followed:
                assert {int(one) for line in asked for one in line.split(",")} <= set(lost)
                self.lose_disk(asked[-1])
                followed = len(asked)
            return all(self.answered.get(s, 0) > now for s in SHARDS)

        eventually(have_all_answered, "all shards take writes")

    def await_full_sets(self):
        """A write comes first, since it is what takes a restarted copy out of its set."""
        self.await_writes()
        self.await_homes()

    def await_homes(self):
        eventually(
            lambda: all(len(one) == 3 for one in self.client.candidates(SHARDS)),
            "all sets are full",
        )

    def primary_of(self, shard):
        def known():
            [answer] = self.client.read([shard])
            return answer.value and answer.value.primary >= 0 and [answer.value.primary]

        return eventually(known, "the shard has a primary")[0]

    def log(self):
        """Of all daemons."""
        return "".join(log.read_text() for log in sorted(self.pod.dir.glob("kv-*.log")))

    def await_line(self, pattern):
        return eventually(lambda: re.search(pattern, self.log()), f"a daemon logs {pattern!r}")

    def disks_asked_about(self):
        return re.findall(r"If the disks are lost, `tenure server lost-disk (\S+)`", self.log())

    def lose_disk(self, server):
        return tenure_cli("server", "lost-disk", "--dir", self.pod.dir, server, "--confirm")

    def violations(self):
        """The reads are copied first, so each has its write."""
        reads = {key: list(self.reads[key]) for key in KEYS}
        found = {
            key: violation(reads[key] + [call for [call] in list(self.writes[key])]) for key in KEYS
        }
        return {key: text for key, text in found.items() if text}

    # Each fault lasts for as long as its block.

    @contextlib.contextmanager
    def killed(self, server, *, with_process=False, blank=False):
        programs = [self.daemons[server], *[self.pod.processes[server]] * with_process]
        for program in programs:
            program.kill()
        if blank:
            self.daemons[server].wipe()
        yield
        for program in programs:
            program.start()

    @contextlib.contextmanager
    def paused(self, *programs):
        for program in programs:
            program.pause()
        try:
            yield
        finally:
            for program in programs:
                program.resume()

    @contextlib.contextmanager
    def cut(self, is_cut):
        with contextlib.ExitStack() as cuts:
            for (sender, to), relay in self.relays.items():
                if is_cut(sender, to):
                    cuts.enter_context(relay.cut())
            yield
