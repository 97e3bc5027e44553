"""A pod from `tenure init`, in racks and zones, with the key-value example on its servers."""
import contextlib
import hashlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import time

from clients_common import BUILD, ROOT
from harness import say, tenure, until
from site_common import Site
from user_client import LIBRARY_PATH
from user_pods import must

MOST_SERVERS = 64


def reserve_ports(count):
    """So many in a row, below those that `tenure up` and the kernel hand out.

    The socket on the port before them keeps other scripts away.
    """
    while True:
        first, holder = random.randrange(1100, 7000 - count, count + 4) + 4, socket.socket()
        with contextlib.suppress(OSError), contextlib.ExitStack() as sockets:
            holder.bind(("127.0.0.1", first - 1))
            for port in range(first, first + count):
                sockets.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first, holder


class Store(Site):
    """Server `id` stands in `racks[id]`. Its data is in the folder `disk(id)`."""

    def __init__(self, racks, shards, homes=None, zones=None, without_storage=(), **settings):
        usual = dict(shards=shards, candidates=3, keepalive=True, tls=False, failback_after_ms=0)
        super().__init__(("127.0.0.1",) * len(racks), begins=False, **usual | settings)
        self.racks, self.zones, self.homes = list(racks), zones, homes
        self.shards, self.without_storage = list(range(shards)), without_storage
        self.acknowledged, self.known, self.numbers = {}, {}, itertools.count(1)

    def __enter__(self):
        try:
            first, self.holder = reserve_ports(5 * MOST_SERVERS)
            self.kv_ports = list(range(first, first + MOST_SERVERS))
            self.spare_ports = list(range(first + MOST_SERVERS, first + 5 * MOST_SERVERS, 4))
            self.ports = [self.spare_ports.pop(0) for _ in self.ids]
            zone = lambda id: f", zone = {self.zones[id]}" if self.zones else ""
            servers = "".join(
                f'{{ address = "127.0.0.1:{self.ports[id]}", rack = {self.racks[id]}{zone(id)} }},\n'
                for id in self.ids
            )
            settings = "".join(
                f"{key} = {json.dumps(value)}\n" for key, value in self.settings.items()
            )
            open(f"{self.top}/plan.toml", "w").write(f"servers = [\n{servers}]\n[pod]\n{settings}")
            must(tenure("init", f"{self.top}/plan.toml", "--out", self.dir))
            self.info, self.ids = json.load(open(f"{self.dir}/pod.json")), list(self.ids)
            self.secret = hashlib.sha256(f"kv {self.info['token']}".encode()).hexdigest() + "\n"
            for id in self.ids:
                self.edit(id, "server.toml", r'ram_dir = ".*"', f'ram_dir = "{self.ram}/{id}"')
            self.begin()
            if self.homes:
                must(self.run("shards", *self.homes))
            self.start_storage([id for id in self.ids if id not in self.without_storage])
            assert self.is_full(60), "the store does not begin"
        except BaseException:
            self.__exit__()
            raise
        return self

    def disk(self, id):
        return f"{self.top}/disk-{id}"

    def start_storage(self, ids):
        env = os.environ | {
            "PYTHONPATH": LIBRARY_PATH,
            "LD_LIBRARY_PATH": f"{BUILD}/clients/replica",
        }
        addresses = [f"127.0.0.1:{port}" for port in self.kv_ports]
        for id in ids:
            os.makedirs(self.disk(id), exist_ok=True)
            daemon = "/usr/bin/python3", "-B", f"{ROOT}/examples/kv/kvd.py"
            words = self.dir, id, f"{self.disk(id)}/kv.db", "--addresses", *addresses
            self.spawn((id, "storage"), [*daemon, *words], env=env)

    def kill_storage(self, ids):
        self.stop(ids, ["storage"], signal.SIGKILL)

    def lose_disk(self, ids):
        for id in ids:
            assert (id, "storage") not in self.daemons
            shutil.rmtree(self.disk(id))

    def switch_off(self, ids):
        self.stop(ids, ["storage", "server", "memory"], signal.SIGKILL)
        for id in ids:
            shutil.rmtree(f"{self.ram}/{id}", ignore_errors=True)

    def switch_on(self, ids):
        self.start(ids)
        self.start_storage(ids)

    def table(self):
        """What `tenure shard list` says, by shard."""
        rows = map(json.loads, self.run("shard list", "--json", "--timeout", 5).stdout.splitlines())
        return {row["shard"]: row for row in rows if "shard" in row}

    def sets(self):
        return {shard: sorted(row["set"]) for shard, row in self.table().items()}

    def is_full(self, seconds):
        def look():
            table = self.table()
            return all(
                shard in table
                and table[shard]["primary"] >= 0
                and table[shard]["version"] > 0
                and not table[shard]["short"]
                and sorted(table[shard]["set"]) == sorted(table[shard]["homes"])
                for shard in self.shards
            )

        return until(look, seconds, 0.3)

    def call(self, words, seconds):
        """A list of the answer, or None. Any daemon but the primary's hangs up."""
        end, shard = time.monotonic() + seconds, words[1]
        while time.monotonic() < end:
            for id in [self.known.pop(shard)] if shard in self.known else list(self.ids):
                with contextlib.suppress(OSError, KeyError), socket.create_connection(
                    ("127.0.0.1", self.kv_ports[id]), 2
                ) as connection:
                    connection.sendall((self.secret + json.dumps(words) + "\n").encode())
                    if (line := connection.makefile().readline()).endswith("\n"):
                        self.known[shard] = id
                        return [json.loads(line)]
            time.sleep(0.05)

    def put(self, shard, seconds=20):
        """Writes a key of its own, and notes it once that is acknowledged."""
        number = next(self.numbers)
        if is_done := self.call(
            ["put", shard, f"key-{number}", f"value-{number}", f"writer-{number}", 1], seconds
        ):
            self.acknowledged[shard, f"key-{number}"] = f"value-{number}"
        return bool(is_done)

    def write(self, times=3, shards=None):
        for shard in list(shards or self.shards) * times:
            assert self.put(shard), f"shard {shard} takes no write"

    def read_back(self, seconds=15):
        """The acknowledged keys that read as something else, and the shards that do not answer."""
        lost, silent, end = [], set(), time.monotonic() + seconds
        for (shard, key), value in list(self.acknowledged.items()):
            if shard in silent or shard not in self.shards:
                continue
            answer = self.call(["get", shard, key], max(end - time.monotonic(), 2))
            if answer is None:
                silent.add(shard)
            elif answer != [value]:
                lost.append((shard, key))
        say(
            f"of {len(self.acknowledged)} acknowledged writes {len(lost)} read as missing; shards that do not answer: {sorted(silent)}"
        )
        return lost, sorted(silent)

    def advice(self, shard):
        """The last line about the shard in the log of its primary's daemon."""
        primary = self.table().get(shard, {}).get("primary", -1)
        lines = self.log(primary, "storage").splitlines() if primary >= 0 else []
        return next((line for line in reversed(lines) if re.search(rf"shard {shard}\b", line)), "")
