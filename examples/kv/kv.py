#!/usr/bin/python3
"""The client of the key-value store. It prints a key's value, or sets it."""

import argparse
import contextlib
import itertools
import json
import secrets
import time
import zlib

import tenure
from kvd import Network


class Client:
    """One thread may use it. A call returns only once some primary has answered."""

    def __init__(self, pod: tenure.Client, network: Network) -> None:
        self.pod, self.network, self.shards = pod, network, pod.ping().shards
        self.name, self.numbers = secrets.token_hex(8), itertools.count(1)
        self.primaries: dict[int, int] = {}  # Who last answered for each shard.
        self.births: dict[int, int] = {}  # Each shard's `born`, as the pod last gave it.

    def get(self, key: str) -> str | None:
        return self.call("get", key)

    def put(self, key: str, value: str) -> None:
        self.call("put", key, value, self.name, next(self.numbers))

    def call(self, kind: str, key: str, *more: object) -> str | None:
        """It raises UnicodeEncodeError for a key or a value that is not text."""
        json.dumps([key, *more], ensure_ascii=False).encode()
        shard = zlib.crc32(key.encode()) % self.shards
        while True:
            known = self.primaries.pop(shard, None)
            # The primary is among the shard's candidates. Any other daemon hangs up at once.
            for server in self.look_up(shard) if known is None else [known]:
                words = [kind, shard, key, *more, self.births.get(shard)]
                with contextlib.suppress(OSError), self.network.connect(server) as line:
                    print(json.dumps(words), file=line, flush=True)
                    if (answer := line.readline()).endswith("\n"):
                        self.primaries[shard] = server
                        value: str | None = json.loads(answer)
                        return value
            time.sleep(0.02)

    def look_up(self, shard: int) -> list[int]:
        if (found := self.pod.shard(shard)) is None:
            return []
        self.births[shard] = found.born
        return list(found.candidates.servers)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pod", help="the folder that has pod.json")
    parser.add_argument("key")
    parser.add_argument("value", nargs="?")
    parser.add_argument("--addresses", nargs="+", help="host:port of each server's daemon, by id")
    args = parser.parse_args()
    with tenure.Client.for_dir(args.pod) as pod:
        client = Client(pod, Network(args.pod, args.addresses))
        try:
            if args.value is None:
                print(client.get(args.key) or "")
            else:
                client.put(args.key, args.value)
        except UnicodeEncodeError:
            parser.error("keys and values must be text in UTF-8")
