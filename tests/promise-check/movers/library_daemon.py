"""One run of a storage daemon on the replica library. It has the data, the calls and the notes of daemon.py."""
import asyncio
import json
import logging
import os
import sys
import traceback
from contextlib import suppress
from pathlib import Path
import tenure
from wire import Peers, digest, listen, noter, notes_in

SET_FIELDS = "version", "lost_through", "in_doubt", "born", "is_new"
work, options = Path(sys.argv[1]), json.loads(sys.argv[2])
server, held = options["server"], {}
note = noter(work / f"runs/{server}-{os.getpid()}")


class Store:
    """Each line of the disk is one commit."""

    def __init__(self, path):
        self.data, self.stamp_of, self.steps = {}, {}, []
        for commit in notes_in(path) if path.exists() else ():
            for step in commit["steps"]:
                self.apply(*step)
        self.note = noter(path)

    def apply(self, kind, shard, value):
        if kind == "write":
            self.data.setdefault(shard, []).append(value)
        elif kind == "stamp":
            self.stamp_of[shard] = value
        else:
            self.data[shard] = list(value)

    def do(self, *step):
        self.steps.append(step)
        self.apply(*step)

    def stamps(self):
        return [(shard, bytes.fromhex(stamp)) for shard, stamp in self.stamp_of.items()]

    def set_stamp(self, shard, stamp):
        self.do("stamp", shard, stamp.hex())

    def write(self, shard, data):
        self.do("write", shard, int(data))
        return self.read(shard, b"")

    def read(self, shard, query):
        writes = self.data.get(shard, [])
        answer = dict(writes=writes) if query else dict(count=len(writes), digest=digest(writes))
        return json.dumps(answer).encode()

    def dump(self, shard):
        return json.dumps(self.data.get(shard, [])).encode()

    def restore(self, shard, dump):
        self.do("restore", shard, json.loads(dump or "[]"))

    def commit(self):
        if self.steps:
            self.note("commit", steps=self.steps)
        self.steps = []


def note_event(event):
    kind = tenure.ServeEvent.Kind.Name(event.kind)
    fields = {name: getattr(event, name) for name in ("shard", "token", "server", *SET_FIELDS)}
    note(kind, servers=list(event.servers), homes=list(event.homes), **fields)
    if kind == "LOST_ALL":
        held.clear()
    elif kind == "LOST":
        held.pop(event.shard)
    elif kind not in ("DEAD", "ALIVE"):
        row = [event.shard, event.token, list(event.servers), list(event.homes)]
        held[event.shard] = row + [fields[name] for name in SET_FIELDS]


async def main():
    loop, peers = asyncio.get_running_loop(), Peers(work)

    def send(to, message):
        call = peers.call(to, op="message", sender=server, message=message.hex())
        asyncio.run_coroutine_threadsafe(call, loop)

    async def result_of(future):
        with suppress(tenure.Error, asyncio.TimeoutError):
            return json.loads(
                await asyncio.wait_for(asyncio.shield(asyncio.wrap_future(future)), 2)
            )

    def answer(op, shard=None, write=None, sender=None, message=None):
        if op == "message":
            return replica.receive(sender, bytes.fromhex(message))
        if op == "state":
            return dict(held=list(held.values()), unanswered=[])
        if write is not None:
            return result_of(replica.write(shard, b"%d" % write))
        return result_of(replica.read(shard, b"all" * (op == "all_writes")))

    async def end_with_parent():
        while os.getppid() != 1:
            await asyncio.sleep(1)
        os._exit(1)

    store = Store(work / f"{server}.disk")
    chosen = {name: options[name] for name in ("ttl", "min_copies", "library")}
    replica = tenure.Replica.for_dir(
        work / "pod", server, store, send, on_event=note_event, **chosen
    )
    async with await listen(work / f"{server}.sock", answer):
        await asyncio.gather(end_with_parent(), asyncio.to_thread(replica.run))


note("begin", server=server, library="replica", keeps_sets=True)
logging.basicConfig(filename=work / f"{server}.log", format="%(asctime)s %(name)s %(message)s")
try:
    asyncio.new_event_loop().run_until_complete(main())
except tenure.Error as error:
    note("ended", text=str(error))
except Exception:
    note("bug", text=traceback.format_exc())
os._exit(1)
