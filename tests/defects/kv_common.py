"""The key-value example, unchanged, beside a local pod."""
import contextlib
import hashlib
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time

from clients_common import BUILD, ROOT
from harness import Pod, say, tenure, until
from user_client import LIBRARY_PATH
from user_pods import must

EXAMPLE = f"{ROOT}/examples/kv"
ENV = os.environ | {
    "PYTHONPATH": f"{LIBRARY_PATH}:{EXAMPLE}",
    "LD_LIBRARY_PATH": f"{BUILD}/clients/replica",
    "PYTHONDONTWRITEBYTECODE": "1",
}
SILENT = object()  # No daemon gave an answer.


def thread(target, *args):
    started = threading.Thread(target=target, args=args, daemon=True)
    started.start()
    return started


def slow_store(restore_s):
    """kvd.py with a store that is as slow to restore a shard as if that were large, and with a ttl to suit."""
    return (
        "-c",
        f"""
import functools, sys, time, kvd, tenure
tenure.Replica.for_dir = functools.partial(tenure.Replica.for_dir, ttl=20)

def restore(self, shard, dump, plain=kvd.Store.restore):
    plain(self, shard, dump)
    if dump is not None:
        time.sleep({restore_s})
        print("restored", flush=True)

kvd.Store.restore = restore
pod, server, file, _, *addresses = sys.argv[1:]
kvd.serve(pod, kvd.Network(pod, addresses), int(server), file)
""",
    )


class Kv(Pod):
    """`homes` are those of every shard. `daemon` is a program that takes the arguments of kvd.py."""

    def __init__(self, *flags, servers=5, shards=1, homes="0,1,2", daemon=(f"{EXAMPLE}/kvd.py",)):
        shape = f"--servers {servers} --racks {servers} --shards {shards} --candidates 3"
        usual = "--keepalive --durability memory --heartbeat-ms 50 --timeout-ms 400"
        super().__init__(*shape.split(), *usual.split(), *flags)
        self.shards, self.homes, self.daemon = shards, homes, daemon
        self.daemons, self.holders = {}, []

    def __enter__(self):
        super().__enter__()
        try:
            self.ports = [self.reserve_port() for _ in self.ids]
            if self.homes:
                assert self.run("shards", f"0-{self.shards - 1}={self.homes}").returncode == 0
        except BaseException:
            self.__exit__()
            raise
        return self

    @property
    def secret(self):
        return hashlib.sha256(f"kv {self.info['token']}".encode()).hexdigest() + "\n"

    def restore(self, backup):
        """The pod's own disks are lost, and the store's are not. No daemon runs afterwards."""
        epoch = self.now(self.status()) + 100
        self.kill_daemons(self.ids)
        must(self.run("down", "--destroy"))
        must(tenure("restore", backup, "--after-epoch", epoch, "--dir", self.dir))
        must(self.run("up", "--detach"))
        self.pids = {}
        self.reload()

    def reserve_port(self):
        holder = socket.socket()
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        self.holders.append(holder)
        return holder.getsockname()[1]

    def folder(self, id):
        return f"{self.top}/disk-{id}"

    def log(self, id):
        return open(f"{self.top}/daemon-{id}.log").read()

    def start_daemons(self, ids):
        for id in ids:
            os.makedirs(self.folder(id), exist_ok=True)
            ways = [f"127.0.0.1:{port}" for port in self.ports]
            command = [
                "/usr/bin/python3",
                *self.daemon,
                self.dir,
                str(id),
                f"{self.folder(id)}/kv.db",
                "--addresses",
                *ways,
            ]
            log = open(f"{self.top}/daemon-{id}.log", "ab")
            self.daemons[id] = subprocess.Popen(
                command, env=ENV, stdout=log, stderr=log, stdin=subprocess.DEVNULL
            )
            self.children.append(self.daemons[id])
        for id in ids:
            assert until(lambda: self.listens(id), 30, 0.05), self.log(id)

    def listens(self, id):
        with contextlib.suppress(OSError), socket.create_connection(
            ("127.0.0.1", self.ports[id]), 1
        ):
            return True

    def kill_daemons(self, ids):
        for id in ids:
            self.daemons[id].kill()
        for id in ids:
            self.daemons[id].wait()

    def snapshot(self, id):
        """As of one moment, like a snapshot of the volume."""
        self.daemons[id].send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        shutil.copytree(self.folder(id), f"{self.folder(id)}.snapshot")
        self.daemons[id].send_signal(signal.SIGCONT)

    def roll_back(self, id):
        """Its daemon must be down."""
        shutil.rmtree(self.folder(id))
        os.rename(f"{self.folder(id)}.snapshot", self.folder(id))

    def shard(self, number=0):
        return until(lambda: self.json("shard show", number), 10)

    def await_set(self, servers, number=0, seconds=30):
        return until(
            lambda: (row := self.shard(number))
            and sorted(row["set"]) == sorted(servers)
            and row["version"] > 0
            and row["primary"] in servers,
            seconds,
        )

    def ask(self, server, kind, key, *more, seconds=2, shard=0):
        """One try of kv.py at one daemon."""
        with contextlib.suppress(OSError), socket.create_connection(
            ("127.0.0.1", self.ports[server]), seconds
        ) as connection:
            connection.sendall(f"{self.secret}{json.dumps([kind, shard, key, *more])}\n".encode())
            if (answer := connection.makefile().readline()).endswith("\n"):
                return json.loads(answer)
        return SILENT

    def call(self, shard, *words, seconds):
        """Asks the shard's primary until it answers."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            primary = self.shard(shard)["primary"]
            if primary >= 0 and (answer := self.ask(primary, *words, shard=shard)) is not SILENT:
                return answer
            time.sleep(0.2)
        return SILENT

    def client(self, *words, seconds):
        command = [
            "/usr/bin/python3",
            f"{EXAMPLE}/kv.py",
            self.dir,
            *words,
            "--addresses",
            *(f"127.0.0.1:{port}" for port in self.ports),
        ]
        try:
            done = subprocess.run(command, env=ENV, capture_output=True, text=True, timeout=seconds)
        except subprocess.TimeoutExpired:
            say(f"$ kv.py pod {' '.join(words)}   -> no answer in {seconds} s")
            return SILENT
        assert done.returncode == 0, done.stderr
        say(f"$ kv.py pod {' '.join(words)}   -> {done.stdout.strip()!r}")
        return done.stdout.strip()

    def get(self, key, seconds=20):
        return self.client(key, seconds=seconds)

    def put(self, key, value, seconds=30):
        return self.client(key, value, seconds=seconds) is not SILENT

    def begin(self, ids=None):
        """Starts the daemons, and waits until shard 0 is on all its homes, and at the first."""
        self.start_daemons(self.ids if ids is None else ids)
        homes = self.shard()["homes"]
        assert self.await_set(homes), self.shard()
        self.move(homes[0])

    def move(self, server, number=0):
        def is_there():
            row = self.shard(number)
            if row["primary"] != server:
                self.run("propose", number, server)
            return row["primary"] == server and sorted(row["set"]) == sorted(row["homes"])

        assert until(is_there, 30, 0.3), self.shard(number)

    def tell(self, number=0):
        row = self.shard(number)
        say(
            f"shard {number}: primary {row['primary']}, set {row['set']} of version {row['version']}, homes {row['homes']}"
        )
        return row
