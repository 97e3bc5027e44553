#!/usr/bin/python3
"""The daemon of a replicated key-value store on SQLite. README.md says how to run it."""

import argparse
import contextlib
import hashlib
import hmac
import itertools
import json
import queue
import socket
import sqlite3
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TextIO

import tenure

KEY, WRITER, STAMP = range(3)  # The kinds of rows.
LONGEST_CALL_S = 10  # Its client has given up by then, and each open call holds a descriptor.


class Store:
    """This server's copies of its shards. The library decides what is done to them, and when."""

    def __init__(self, file: str) -> None:
        # Only the thread of Replica.run uses it, but that need not be this one.
        self.db = sqlite3.connect(file, check_same_thread=False)
        self.db.executescript(
            """PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
            CREATE TABLE IF NOT EXISTS rows (shard, kind, key, value, PRIMARY KEY (shard, kind, key));
            CREATE TABLE IF NOT EXISTS spared (time, shard, key, value)"""
        )

    def get(self, *row: object) -> Any:
        query = "SELECT value FROM rows WHERE shard = ? AND kind = ? AND key = ?"
        return (self.db.execute(query, row).fetchone() or [None])[0]

    def put(self, *row: object) -> None:
        self.db.execute("REPLACE INTO rows VALUES (?, ?, ?, ?)", row)

    def write(self, shard: int, data: bytes) -> bytes:
        """A client repeats a write until it is answered, so a late try must change nothing."""
        key, value, writer, number = json.loads(data)
        if number > (self.get(shard, WRITER, writer) or 0):
            self.put(shard, WRITER, writer, number)
            self.put(shard, KEY, key, value)
        return b"null"

    def read(self, shard: int, query: bytes) -> bytes:
        return json.dumps(self.get(shard, KEY, query.decode())).encode()

    def stamps(self) -> Iterable[tuple[int, bytes]]:
        return self.db.execute("SELECT shard, value FROM rows WHERE kind = ?", [STAMP])

    def set_stamp(self, shard: int, stamp: bytes) -> None:
        self.put(shard, STAMP, "", stamp)

    def dump(self, shard: int) -> bytes:
        query = "SELECT * FROM rows WHERE shard = ? AND kind != ?"
        return json.dumps(self.db.execute(query, [shard, STAMP]).fetchall()).encode()

    def set_aside(self, shard: int) -> None:
        query = "SELECT datetime(), shard, key, value FROM rows WHERE shard = ? AND kind = ?"
        self.db.execute(f"INSERT INTO spared {query}", [shard, KEY])
        print(
            f"shard {shard} may have given up writes, so its old keys are in `spared`", flush=True
        )

    def restore(self, shard: int, dump: bytes | None) -> None:
        self.db.execute("DELETE FROM rows WHERE shard = ? AND kind != ?", [shard, STAMP])
        for row in json.loads(dump or "[]"):
            self.put(*row)

    def commit(self) -> None:
        self.db.commit()


class Network:
    """A connection to a daemon carries a secret, and then one JSON list on each line."""

    def __init__(self, pod_dir: str, addresses: list[str] | None = None) -> None:
        pod = json.loads(Path(pod_dir, "pod.json").read_bytes())
        self.secret = hashlib.sha256(f"kv {pod['token']}".encode()).hexdigest() + "\n"
        usual = [f"{one['grpc'].rpartition(':')[0]}:{7400 + one['id']}" for one in pod["servers"]]
        self.addresses = [
            (host, int(port)) for host, port in (one.rsplit(":", 1) for one in addresses or usual)
        ]
        self.outboxes: dict[int, queue.Queue[bytes]] = {}

    def connect(self, server: int) -> TextIO:
        with socket.create_connection(self.addresses[server], timeout=2) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sendall(self.secret.encode())
            return connection.makefile("rw", encoding="utf-8")

    def send(self, sender: int, to: int, message: bytes) -> None:
        """It never waits, and may lose the message. The library makes up for that."""

        def carry(outbox: queue.Queue[bytes]) -> None:
            while True:
                first = outbox.get()
                with contextlib.suppress(OSError), self.connect(to) as line:
                    for data in itertools.chain([first], iter(outbox.get, None)):
                        print(json.dumps(["message", sender, data.hex()]), file=line, flush=True)

        if to not in self.outboxes:
            self.outboxes[to] = queue.Queue(1000)
            threading.Thread(target=carry, args=[self.outboxes[to]], daemon=True).start()
        with contextlib.suppress(queue.Full):
            self.outboxes[to].put_nowait(message)


def serve(pod_dir: str, network: Network, server: int, file: str) -> None:
    """The storage daemon of one server."""

    def call(kind: str, shard: int, *words: Any) -> Any:
        """Returns the answer's future. The last word may be the shard's `born`."""
        if kind == "get":
            return replica.read(shard, str(words[0]).encode(), *words[1:2])
        key, value, writer, number = words[:4]
        # A write that made the store fail would do so at every copy, so check it here.
        write = [str(key), str(value), str(writer), int(number) % 2**63]
        return replica.write(shard, json.dumps(write, ensure_ascii=False).encode(), *words[4:5])

    def talk(connection: socket.socket) -> None:
        """It hangs up at a call that is malformed, refused or overdue."""
        malformed = ValueError, TypeError, IndexError, OverflowError
        with contextlib.suppress(OSError, tenure.Error, *malformed), connection:
            with connection.makefile("rb") as lines:
                if not hmac.compare_digest(lines.readline(100), network.secret.encode()):
                    return
                for kind, where, *words in (json.loads(one) for one in lines if one[-1:] == b"\n"):
                    if kind == "message":
                        replica.receive(where, bytes.fromhex(words[0]))
                    else:
                        connection.sendall(call(kind, where, *words).result(LONGEST_CALL_S) + b"\n")

    def listen(listener: socket.socket) -> None:
        while True:
            try:
                threading.Thread(target=talk, args=[listener.accept()[0]], daemon=True).start()
            except (OSError, RuntimeError):  # No descriptor or thread is free until a call ends.
                time.sleep(0.1)

    def send(to: int, message: bytes) -> None:
        network.send(server, to, message)

    replica = tenure.Replica.for_dir(pod_dir, server, Store(file), send)
    listener = socket.create_server(network.addresses[server])
    threading.Thread(target=listen, args=[listener], daemon=True).start()
    replica.run()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pod", help="the folder that has pod.json")
    parser.add_argument("server", type=int)
    parser.add_argument("file", help="this server's database")
    parser.add_argument("--addresses", nargs="+", help="host:port of each server's daemon, by id")
    args = parser.parse_args()
    serve(args.pod, Network(args.pod, args.addresses), args.server, args.file)
