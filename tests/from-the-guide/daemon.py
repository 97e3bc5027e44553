"""A replicated storage daemon that follows docs/data-path-rules.md step by step.

A shard holds the number of its writes and the name of the last. A write returns both, so a lost
write or a second primary shows as two writes with one number. A copy is a record in a file, which
all runs of a server share. The daemon logs every event and request of its stream.
"""

import asyncio
import contextlib
import fcntl
import itertools
import json
import os
import signal
import struct
import sys
import time

from links import LINKS, Ended

SERVERS = 5
RECORD = struct.Struct("7Q")  # born, fence, a version of three parts, writes, last write
PATIENCE_S = 0.4


def homes(shard):
    return [(shard + step) % SERVERS for step in range(3)]


class Wire(asyncio.DatagramProtocol):
    """Calls over loopback. A call that is not answered in time gives None."""

    def __init__(self, handle=None):
        self.handle, self.waiting, self.ids = handle, {}, itertools.count()

    async def open(self):
        loop = asyncio.get_running_loop()
        self.socket, _ = await loop.create_datagram_endpoint(lambda: self, ("127.0.0.1", 0))
        return self.socket.get_extra_info("sockname")[1]

    def datagram_received(self, data, sender):
        number, is_answer, body = json.loads(data)
        if not is_answer:
            asyncio.create_task(self.answer(number, body, sender))
        elif number in self.waiting and not self.waiting[number].done():
            self.waiting[number].set_result(body)

    async def answer(self, number, body, sender):
        self.socket.sendto(json.dumps([number, True, await self.handle(*body)]).encode(), sender)

    async def call(self, port, *body, limit_s=PATIENCE_S):
        number = f"{os.getpid()}.{next(self.ids)}"
        self.waiting[number] = asyncio.get_running_loop().create_future()
        self.socket.sendto(json.dumps([number, False, body]).encode(), ("127.0.0.1", port))
        try:
            return await asyncio.wait_for(self.waiting[number], limit_s)
        except asyncio.TimeoutError:
            return None
        finally:
            del self.waiting[number]


class Disk:
    def __init__(self, path):
        self.fd = os.open(path, os.O_RDWR | os.O_CREAT)

    def obey(self, shard, born, token, state):
        """Raises the fence, stores `state` if it is newer, and returns what the copy holds."""
        at = shard * RECORD.size
        try:
            fcntl.lockf(self.fd, fcntl.LOCK_EX | fcntl.LOCK_NB, RECORD.size, at)
        except OSError:
            return None
        try:
            record = os.pread(self.fd, RECORD.size, at).ljust(RECORD.size, b"\0")
            kept_born, fence, *kept = RECORD.unpack(record)
            if token < fence:
                return None
            kept = max(kept if kept_born == born else [0] * 5, state or [])
            os.pwrite(self.fd, RECORD.pack(born, token, *kept), at)
            return kept
        finally:
            fcntl.lockf(self.fd, fcntl.LOCK_UN, RECORD.size, at)


class Tenure:
    def __init__(self, daemon, event):
        self.daemon, self.shard, self.token = daemon, event["shard"], event["token"]
        self.born, self.version, self.servers = event["born"], event["version"], event["servers"]
        self.joining, self.silent, self.answers = set(), set(), {}
        self.state, self.is_over, self.turn = None, False, asyncio.Lock()
        self.task = asyncio.create_task(self.keep())

    def take_set(self, event):
        if event["version"] > self.version:
            self.joining = set()
        self.version, self.servers = event["version"], event["servers"]
        if event["kind"] != "CHANGED":
            self.answers[event["id"]] = event["kind"]

    async def show(self, servers, state=None):
        body = ("copy", self.shard, self.daemon.server, self.born, self.token, state)
        ports = {server: port for server in servers if (port := self.daemon.port_of(server))}
        got = await asyncio.gather(*(self.daemon.wire.call(port, *body) for port in ports.values()))
        return {server: held for server, held in zip(ports, got) if held}

    async def change(self, version, servers):
        servers = [server for server in homes(self.shard) if server in servers]
        asked = dict(shard=self.shard, token=self.token, version=version, servers=servers)
        began = time.monotonic()
        number = self.daemon.link.change_set(**asked)
        self.daemon.log(kind="change", id=number, born=self.born, began=began, **asked)
        while number not in self.answers and not self.is_over:
            await asyncio.sleep(0.01)
        return self.answers.pop(number, None) == "DECIDED"

    async def take_over(self):
        version = self.version
        held = await self.show(self.servers)
        if held:
            newest = max(held.values())
            if await self.change(version, [each for each in held if held[each] == newest]):
                self.state = newest

    async def store(self, write=None):
        """Stores the state, with a write or without, on every copy that may be named next."""
        _, _, count, writes, last = self.state
        self.state = [self.token, self.version, count + 1, writes + bool(write), write or last]
        held = await self.show({*self.servers, *self.joining}, self.state)
        self.silent = {*self.servers, *self.joining} - set(held)
        if not self.silent:
            return dict(born=self.born, token=self.token, writes=self.state[3], before=last)
        return None

    async def mend_set(self):
        version, staying = self.version, set(self.servers) - self.silent
        if staying and staying != set(self.servers):
            await self.change(version, staying)
            return
        away = set(homes(self.shard)) - set(self.servers) - self.daemon.dead
        if away and (back := await self.show(away)):
            async with self.turn:
                held = await self.show(back, self.state)
                version, servers = self.version, {*self.servers, *held}
                self.joining |= set(held)
                self.silent -= set(held)
            await self.change(version, servers)

    async def keep(self):
        while not self.is_over:
            await (self.mend_set() if self.state else self.take_over())
            await asyncio.sleep(0.1)

    async def release(self):
        async with self.turn:
            self.is_over = True
            self.daemon.log(kind="release", shard=self.shard, token=self.token)
            self.daemon.link.release(self.shard, self.token)


class Daemon:
    def __init__(self, folder, server):
        self.server, self.tenures, self.dead = server, {}, set()
        self.slow_until = self.cut_until = 0
        self.disk, self.wire = Disk(f"{folder}/disk-{server}"), Wire(self.handle)
        self.ports = os.open(f"{folder}/ports", os.O_RDWR | os.O_CREAT)
        self.record = open(f"{folder}/run-{os.getpid()}.jsonl", "w", buffering=1)

    def log(self, **fields):
        self.record.write(json.dumps(dict(fields, at=time.monotonic(), me=self.server)) + "\n")

    def is_cut_from(self, server):
        return server != self.server and time.monotonic() < self.cut_until

    def port_of(self, server):
        if self.is_cut_from(server):
            return 0
        return int.from_bytes(os.pread(self.ports, 2, 2 * server), "little")

    async def handle(self, kind, shard, *rest):
        if kind == "copy":
            return None if self.is_cut_from(rest[0]) else self.disk.obey(shard, *rest[1:])
        tenure = self.tenures.get(shard)
        if tenure and tenure.state:
            async with tenure.turn:
                return None if tenure.is_over else await tenure.store(*rest)
        return None

    def drop(self, server):
        self.log(kind="out_of_sync", server=server)
        self.link.out_of_sync(server)

    def take(self, event):
        self.log(**event)
        kind, shard = event["kind"], event["shard"]
        if kind in ("GAINED", "LOST", "LOST_ALL"):
            for each in list(self.tenures) if kind == "LOST_ALL" else {shard} & set(self.tenures):
                self.tenures.pop(each).is_over = True
        if kind == "GAINED":
            self.tenures[shard] = Tenure(self, event)
            for server in self.dead & set(event["servers"]):
                self.drop(server)
        elif kind in ("CHANGED", "DECIDED", "REFUSED"):
            self.tenures[shard].take_set(event)
        elif kind == "RELEASE":
            asyncio.create_task(self.tenures[shard].release())
        elif kind == "DEAD":
            self.dead.add(event["server"])
            self.drop(event["server"])
        elif kind == "ALIVE":
            self.dead.discard(event["server"])

    def slow_down(self):
        self.slow_until = time.monotonic() + 4

    def cut_off(self):
        self.cut_until = time.monotonic() + 3

    def leave(self):
        self.link.leave()
        os._exit(0)

    async def serve(self, open_link):
        port = await self.wire.open()
        os.pwrite(self.ports, port.to_bytes(2, "little"), 2 * self.server)
        self.log(kind="start", port=port)
        self.link, loop, readable = open_link(), asyncio.get_running_loop(), asyncio.Event()
        loop.add_signal_handler(signal.SIGUSR1, self.slow_down)
        loop.add_signal_handler(signal.SIGUSR2, self.cut_off)
        loop.add_signal_handler(signal.SIGTERM, self.leave)
        print(port, flush=True)
        if self.link.fd:
            loop.add_reader(self.link.fd, readable.set)
        parent = os.getppid()
        try:
            while os.getppid() == parent:
                while event := self.link.next():
                    self.take(event)
                    if time.monotonic() < self.slow_until:
                        await asyncio.sleep(0.2)
                readable.clear()
                with contextlib.suppress(asyncio.TimeoutError):
                    await asyncio.wait_for(readable.wait(), None if self.link.fd else 0.01)
        except Ended as why:
            self.log(kind="ended", reason=str(why))
        os._exit(0)


def main(folder, language, address, server, ttl_ms):
    options = (f"{folder}/serve.so", address, os.environ["TENURE_TOKEN"], int(server), int(ttl_ms))
    asyncio.run(Daemon(folder, int(server)).serve(lambda: LINKS[language](*options)))


if __name__ == "__main__":
    main(*sys.argv[1:])
