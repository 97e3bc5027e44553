"""The two examples under load. Every write has a value of its own, and each key is a register."""

import contextlib
import functools
import itertools
import json
import os
import random
import socket
import sqlite3
import sys
import threading
import time
from pathlib import Path
from typing import Any

import kvd
import nbd
from clients import Clients
from lab import PATIENCE_S, Lab, Program, now
from tenure import tenure_pb2 as pb

BLOCK, BLOCKS = 4096, 256


class Store:
    """A pod without storage daemons."""

    def __init__(self, lab: Lab, clients: Clients, library: str = "") -> None:
        self.lab, self.clients, self.record, self.library = lab, clients, lab.record, library
        network = "127.{}.{}".format(*random.SystemRandom().choices(range(1, 255), k=2))
        self.addresses = [f"{network}.{server + 1}:10900" for server in range(120)]
        (lab.folder / "addresses.json").write_text(json.dumps(self.addresses))
        self.written: dict[int, float] = {}  # When each shard's last answered write began.
        self.keys: set[tuple[int, str]] = set()
        self.values = itertools.count(1)
        # The last quarter is written only at the start, since idle shards take other paths.
        self.busy: list[int] = []
        self.set_network()

    def set_network(self, **rules: object) -> None:
        new = self.lab.folder / f"network-{threading.get_ident()}"
        new.write_text(json.dumps(rules))
        os.replace(new, self.lab.folder / "network.json")

    def command(self, server: int) -> list[object]:
        return []

    def start_daemon(self, server: int) -> None:
        if command := self.command(server):
            folder = self.lab.folder / f"daemon-{server}"
            folder.mkdir(exist_ok=True)
            self.lab.daemons[server] = Program(command, folder, folder.with_suffix(".log"))
            self.lab.daemons[server].start()

    def start(self) -> None:
        pass

    def read_back(self) -> None:
        pass

    def stay_with(self, server: int, shard: int, seconds: float) -> None:
        time.sleep(seconds)

    def in_threads(self, works: list[Any]) -> None:
        threads = [threading.Thread(target=work, daemon=True) for work in works]
        deadline = now() + PATIENCE_S
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(max(0, deadline - now()))
        if any(thread.is_alive() for thread in threads):
            raise TimeoutError("every shard answers")


class KeyValues(Store):
    def command(self, server: int) -> list[object]:
        daemon = Path(__file__).parent / "daemon.py"
        return [sys.executable, daemon, self.lab.folder, server, self.lab.kit / self.library]

    def ask(self, shard: int, words: list[object], last: dict[int, int]) -> list[Any]:
        """Often asks the daemon that answered last, which may have been deposed since."""
        for attempt in range(3):
            members = self.clients.listed.get(shard, {}).get("set") or self.lab.servers()
            sticks = shard in last and not attempt
            server = last[shard] if sticks else random.choice(members)
            with contextlib.suppress(OSError), self.network.connect(server) as line:
                print(json.dumps([words[0], shard, *words[1:]]), file=line, flush=True)
                if (answer := line.readline()).endswith("\n"):
                    last[shard] = server
                    return [json.loads(answer), server]
            if sticks:
                del last[shard]
            time.sleep(0.02)
        return []

    def put(self, shard: int, key: str, last: dict[int, int], is_patient: bool = True) -> None:
        t0, value = now(), next(self.values)
        self.keys.add((shard, key))
        self.record.add("writing", shard=shard, key=key, value=value)
        words = ["put", key, str(value), f"{threading.get_ident()}", value]
        while not self.ask(shard, words, last):
            if not is_patient or self.clients.is_stopping:
                return
        self.record.add("written", t0=t0, shard=shard, key=key, value=value)
        self.written[shard] = t0

    def get(self, shard: int, key: str, last: dict[int, int]) -> bool:
        t0 = now()
        if got := self.ask(shard, ["get", key], last):
            value = int(got[0] or 0)
            self.record.add("got", t0=t0, shard=shard, key=key, value=value, server=got[1])
        return bool(got)

    def stay_with(self, server: int, shard: int, seconds: float) -> None:
        """Once the shard has failed over, one client writes, and another asks that server."""
        end = now() + seconds
        while now() < end:
            answer = self.clients.call("GetShard", pb.GetShardRequest(shard=shard), timeout_s=0.2)
            if answer and answer.primary not in (server, -1):
                self.put(shard, "register", {shard: answer.primary}, False)
                self.get(shard, "register", {shard: server})
                self.put(shard, "late", {shard: server}, False)
                self.get(shard, "register", {shard: server})
                return

    def start(self) -> None:
        self.network = kvd.Network(str(self.lab.dir), self.addresses)
        shards = self.clients.shards
        self.in_threads([functools.partial(self.put, shard, "counter", {}) for shard in shards])
        self.busy = shards[: len(shards) * 3 // 4]

        def work(last: dict[int, int]) -> None:
            shard = random.choice(self.busy[:4] if random.random() < 0.5 else self.busy)
            dice = random.random()
            if random.random() < 0.2:
                last.pop(shard, None)
            if dice < 0.1:
                self.put(shard, f"once-{next(self.values)}", last, False)
            elif dice < 0.4:
                self.put(shard, "register", last, False)
            else:
                self.get(shard, random.choice(["register", "counter"]), last)

        for shard in self.busy:
            self.clients.repeat(functools.partial(self.put, shard, "counter", {}), 0.1)
        for _ in range(12):
            self.clients.repeat(functools.partial(work, {}), 0.02)

    def read_back(self) -> None:
        def work(shard: int) -> None:
            last: dict[int, int] = {}
            for key in [key for one, key in self.keys if one == shard]:
                while not self.get(shard, key, last):
                    pass

        self.in_threads([functools.partial(work, shard) for shard in self.clients.shards])
        sets = self.clients.all_sets()
        for daemon in self.lab.daemons.values():
            daemon.kill()
        for shard, one in sets.items():
            for server in one["set"]:
                with contextlib.closing(
                    sqlite3.connect(self.lab.daemons[server].folder / "kv.db")
                ) as disk:
                    query = "SELECT key, value FROM rows WHERE shard = ? AND kind = ?"
                    rows = {key: int(value) for key, value in disk.execute(query, [shard, kvd.KEY])}
                self.record.add("disk", server=server, shard=shard, rows=rows)


class Volumes(Store):
    """One writer for each volume, and readers at the other of two gateways."""

    def command(self, server: int) -> list[object]:
        self.config = self.lab.folder / "volumes.json"
        if not self.config.exists():
            volumes = [{"bytes": BLOCK * BLOCKS} for _ in self.clients.shards]
            config = {"pod": str(self.lab.dir / "pod.json"), "volumes": volumes}
            times = {"keepalive_ttl_ms": 300, "copy_timeout_ms": 300}
            self.config.write_text(json.dumps(config | times | {"daemons": self.addresses[:40]}))
        folder = self.lab.folder / f"daemon-{server}"
        return [self.lab.kit / "block-daemon", self.config, server, folder]

    def connect(self, volume: int, gateway: int) -> Any:
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///{volume}?socket={self.lab.folder}/{gateway}.socket")
        return handle

    def put(self, volume: int, block: int, handles: dict[int, Any]) -> None:
        t0, value, key = now(), next(self.values), str(block)
        self.keys.add((volume, key))
        try:
            if volume not in handles:
                handles[volume] = self.connect(volume, 0)
            self.record.add("writing", shard=volume, key=key, value=value)
            handles[volume].pwrite(value.to_bytes(8) * (BLOCK // 8), block * BLOCK)
        except nbd.Error as error:
            self.record.add("broken", rule="no I/O error", text=f"write {volume}: {error}")
            handles.clear()
            time.sleep(1)
            return
        self.record.add("written", t0=t0, shard=volume, key=key, value=value)
        self.written[volume] = t0

    def get(self, volume: int, block: int, handles: dict[int, Any]) -> None:
        t0 = now()
        try:
            if volume not in handles:
                handles[volume] = self.connect(volume, 1)
            data = bytes(handles[volume].pread(BLOCK, block * BLOCK))
        except nbd.Error as error:
            self.record.add("broken", rule="no I/O error", text=f"read {volume}: {error}")
            handles.clear()
            time.sleep(1)
            return
        value = int.from_bytes(data[:8]) if data == data[:8] * (BLOCK // 8) else -1
        self.record.add("got", t0=t0, shard=volume, key=str(block), value=value)

    def start(self) -> None:
        self.record.add("reads_lone_writes")
        for gateway in 0, 1:
            path, plugin = self.lab.folder / f"{gateway}.socket", self.lab.kit / "block-gateway.so"
            command = ["nbdkit", "--exit-with-parent", "--unix", path, plugin, self.config]
            self.lab.others.append(Program(command, path, path.with_suffix(".log")))
            self.lab.others[-1].start()
            with socket.socket(socket.AF_UNIX) as probe:
                while probe.connect_ex(str(path)) and self.lab.others[-1].is_running():
                    time.sleep(0.05)
        volumes = self.clients.shards
        self.in_threads([functools.partial(self.put, volume, 0, {}) for volume in volumes])
        self.busy = volumes[: len(volumes) * 3 // 4]

        def work(method: Any, volume: int, handles: dict[int, Any]) -> None:
            method(volume, random.randrange(random.choice([2, BLOCKS])), handles)

        for volume in self.busy:
            for method in self.put, self.get:
                self.clients.repeat(functools.partial(work, method, volume, {}), 0.02)

    def read_back(self) -> None:
        def work(volume: int) -> None:
            handles: dict[int, Any] = {}
            for block in range(BLOCKS):
                self.get(volume, block, handles)

        self.in_threads([functools.partial(work, volume) for volume in self.clients.shards])
        sets = self.clients.all_sets()
        for daemon in self.lab.daemons.values():
            daemon.kill()
        for volume, one in sets.items():
            for server in one["set"]:
                data = (self.lab.daemons[server].folder / f"volume-{volume}").read_bytes()[BLOCK:]
                rows = {str(n): int.from_bytes(data[n * BLOCK :][:8]) for n in range(BLOCKS)}
                self.record.add("disk", server=server, shard=volume, rows=rows)
