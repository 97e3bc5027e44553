"""daemon.py FOLDER SERVER LIBRARY: examples/kv on a bad network, with a record of what it hears."""

import functools
import json
import logging
import os
import random
import sys
import threading
import time
from pathlib import Path
from typing import Any

import kvd
import tenure
from lab import Entry, Record

folder, server, library = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
record = Record(folder / "record.jsonl")
run = random.getrandbits(48)
rules: Entry = {}


def follow_rules() -> None:
    global rules
    parent = os.getppid()
    while os.getppid() == parent:
        rules = json.loads((folder / "network.json").read_text())
        time.sleep(0.05)
    os._exit(1)


class Network(kvd.Network):  # type: ignore[misc]
    def send(self, sender: int, to: int, message: bytes) -> None:
        send, present = super().send, rules
        if [sender, to] in present.get("cut", []) or random.random() < present.get("loss", 0):
            return
        if to in self.outboxes and random.random() < present.get("repeat", 0):
            threading.Timer(random.random() * 2, send, [sender, to, message]).start()
        if to in self.outboxes and len(message) > 600:
            # A fill takes a while, so that faults can meet it.
            threading.Timer(random.random() * 0.4, send, [sender, to, message]).start()
        else:
            send(sender, to, message)


class Store(kvd.Store):  # type: ignore[misc]
    """Notes each shard's counter before it is committed, so the record never shows too little."""

    def note(self, shard: int) -> None:
        count = int(self.get(shard, kvd.KEY, "counter") or 0)
        record.add("holds", server=server, shard=shard, count=count)

    def stamps(self) -> Any:
        stamps = list(super().stamps())
        record.add("opened", server=server)
        for shard, _ in stamps:
            self.note(shard)
        return stamps

    def write(self, shard: int, data: bytes) -> Any:
        result = super().write(shard, data)
        if data.startswith(b'["counter"'):
            self.note(shard)
        return result

    def restore(self, shard: int, dump: bytes | None) -> None:
        super().restore(shard, dump)
        record.add("erase" if dump is None else "fill", server=server, shard=shard)
        self.note(shard)


def note_event(event: Any) -> None:
    facts = {name: getattr(event, name) for name in ("shard", "token", "version")}
    kind = tenure.ServeEvent.Kind.Name(event.kind)
    record.add("event", kind=kind, server=server, run=run, set=list(event.servers), **facts)


logging.basicConfig(format="%(created).2f %(message)s")
threading.Thread(target=follow_rules, daemon=True).start()
kvd.Store = Store
tenure.Replica.for_dir = functools.partial(
    tenure.Replica.for_dir, on_event=note_event, library=library, ttl=0.6
)
pod = str(folder / "pod")
addresses = json.loads((folder / "addresses.json").read_text())
kvd.serve(pod, Network(pod, addresses), server, str(folder / f"daemon-{server}/kv.db"))
