"""The example's daemons on a real pod, with two shards that a test writes and reads by hand."""

import contextlib
import hashlib
import itertools
import json
import os
import socket
from pathlib import Path

from local_pod import eventually, tenure
from program import Program

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/kv"
LIBRARY = Path(os.environ["TENURE_BUILD"]) / "clients/replica"
SHARDS = (0, 1)
A, B, C = HOMES = (4, 5, 6)


class SmallStore(contextlib.ExitStack):
    """Both shards have the homes A, B and C, and begin with A as their primary and a few writes."""

    def __init__(self, make_pod, folder, keepalive=True, **flags):
        super().__init__()
        usual = {
            "servers": 8,
            "racks": 8,
            "shards": len(SHARDS),
            "candidates": 3,
            "timeout_ms": 400,
        }
        self.pod = make_pod(**usual | flags, keepalive=keepalive)
        self.pod.cli("shards", f"0-1={A},{B},{C}")
        self.addresses = [f"127.0.0.1:{self.reserve_port()}" for _ in self.pod.servers]
        self.daemons = [self.new_daemon(folder, server) for server in self.pod.servers]
        self.secret = hashlib.sha256(f"kv {self.pod.json['token']}".encode()).hexdigest()
        self.acknowledged, self.numbers = [], itertools.count(1)
        self.start(*self.pod.servers)
        self.await_full_sets()

        def is_first_home_primary():
            self.pod.cli("rebalance", "--confirm", check=False)
            return all(row["primary"] == A for row in self.rows())

        eventually(is_first_home_primary, "the shards are at their first home")
        self.write()
        self.await_full_sets()

    def reserve_port(self):
        holder = self.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return holder.getsockname()[1]

    def new_daemon(self, folder, server):
        disk = folder / f"disk-{server}"
        disk.mkdir()
        command = [
            "env",
            f"LD_LIBRARY_PATH={LIBRARY}",
            "/usr/bin/python3",
            "-B",
            EXAMPLE / "kvd.py",
        ]
        command += [self.pod.dir, str(server), disk / "kv.db", "--addresses", *self.addresses]
        entry = {"pid": None, "command": command, "dir": disk}
        daemon = Program(entry, self.pod.dir / f"kv-{server}.log")
        self.callback(daemon.release)
        return daemon

    def start(self, *servers):
        for server in servers:
            self.daemons[server].start()

    def kill(self, *servers, blank=False):
        """Their storage daemons."""
        for server in servers:
            self.daemons[server].pause()
        for server in servers:
            self.daemons[server].release()
            if blank:
                self.daemons[server].wipe()

    def switch_off(self, server):
        for program in self.daemons[server], self.pod.processes[server], self.pod.memories[server]:
            program.release()
        eventually(lambda: not self.pod.status().servers[server].memory_up, "it is missed")

    def switch_on(self, server):
        for program in self.pod.memories[server], self.pod.processes[server], self.daemons[server]:
            program.start()

    def server(self, *words, check=True):
        """Runs `tenure server`."""
        return tenure("server", *words, "--dir", self.pod.dir, check=check)

    def refusal(self, *words):
        done = self.server(*words, check=False)
        assert done.returncode == 1, done.stdout + done.stderr
        return done.stderr

    def give_up(self, command, server, *flags):
        """Replaces or removes the server, whose disk then goes."""
        for program in self.pod.processes[server], self.pod.memories[server]:
            program.expected_up = False  # The command stops them.
        done = self.server(command, server, *flags)
        self.kill(server, blank=True)
        if command == "replace":
            self.start(server)
        return done

    def rows(self, *flags):
        lines = tenure(
            "shard", "list", "--dir", self.pod.dir, "--json", *flags, check=False
        ).stdout.splitlines()
        return [row for row in map(json.loads, lines) if "shard" in row]

    def await_sets(self, *members):
        def are_there():
            return [sorted(row["set"]) for row in self.rows()] == [sorted(members)] * len(SHARDS)

        eventually(are_there, f"the sets are {members}")

    def await_full_sets(self):
        def is_full(row):
            return row["version"] > 0 and sorted(row["set"]) == sorted(row["homes"])

        def are_full():
            full = [row for row in self.rows() if is_full(row) and not row["short"]]
            servers = self.pod.status().servers
            return len(full) == len(SHARDS) and not any(s.missing_from_sets for s in servers)

        eventually(are_full, "every home is a confirmed copy")

    def call(self, *words):
        def ask_all():
            for host, _, port in (address.partition(":") for address in self.addresses):
                with contextlib.suppress(OSError), socket.create_connection(
                    (host, port), 5
                ) as peer:
                    peer.sendall(f"{self.secret}\n{json.dumps(words)}\n".encode())
                    if (answer := peer.makefile().readline()).endswith("\n"):
                        return [json.loads(answer)]
            return None

        return eventually(ask_all, f"{words} is answered")[0]

    def write(self):
        for shard in SHARDS * 2:
            key = f"key {next(self.numbers)}"
            self.call("put", shard, key, f"value of {key}", f"writer of {key}", 1)
            self.acknowledged.append((shard, key))

    def read_back(self):
        for shard, key in self.acknowledged:
            assert self.call("get", shard, key) == f"value of {key}"

    def reset_to(self, server):
        self.pod.cli("shards", f"0-1={server}", "--force", "--reset", "--daemons-stopped")

    def shrink_to_a(self):
        """B leaves the sets last, so it has every write. C has missed some."""
        self.kill(C)
        self.write()
        self.kill(B)
        self.await_sets(A)

    def assert_disk_may_not_go(self, server, flags=((), ("--force",))):
        """Neither while the server is up, nor while it is down. Afterwards it is up again."""

        def try_all():
            before = self.rows()
            for command, more in itertools.product(("replace", "remove"), flags):
                said = self.refusal(command, server, *more)
                assert "nothing has changed" in said and "shards 0-1 would have no copy" in said
            assert [row["set"] for row in self.rows()] == [row["set"] for row in before]

        eventually(lambda: len(self.rows("--short")) == len(SHARDS), "the shards are short")
        try_all()
        self.switch_off(server)
        try_all()
        self.switch_on(server)
