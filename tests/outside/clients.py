"""Bare gRPC calls that write themselves into the record, and the load made of them."""

import asyncio
import importlib
import itertools
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import grpc

from record import Answer, Call, GroupStatus, Listing, Record, Settled, Shape, Status, Watch

PROTO = Path(__file__).resolve().parents[2] / "proto" / "tenure.proto"
DEADLINE_S = 3
KEEPALIVE_MS = 50
HOT_SHARDS = 40  # Half of all traffic, so that calls meet on the same instances.
QUIET_SHARDS = 4  # The last ones. The load proposes nothing for them, so their values last.
# Freeing the last one stops gRPC's poller, which has been seen to hang. See `leave`.
_channels_ever_opened = []


def generate_messages(folder: Path):
    subprocess.run(["protoc", f"-I{PROTO.parent}", f"--python_out={folder}", PROTO], check=True)
    sys.path.insert(0, str(folder))
    return importlib.import_module("tenure_pb2")


def leave(code: int) -> None:
    """Ends the program without freeing anything."""
    sys.stdout.flush()
    os._exit(code)


class Clients:
    def __init__(self, messages, description: dict, deadline_s: float = DEADLINE_S):
        self.messages = messages
        self._deadline_s = deadline_s
        self._metadata = [("authorization", f"Bearer {description['token']}")]
        options = [
            ("grpc.initial_reconnect_backoff_ms", 100),
            ("grpc.enable_http_proxy", 0),
            ("grpc.max_reconnect_backoff_ms", 200),
        ]
        addresses = [server["grpc"] for server in description["servers"]]
        if description["ca_file"]:
            trust = grpc.ssl_channel_credentials(Path(description["ca_file"]).read_bytes())
            self._channels = [grpc.aio.secure_channel(to, trust, options) for to in addresses]
        else:
            self._channels = [grpc.aio.insecure_channel(to, options) for to in addresses]
        _channels_ever_opened.extend(self._channels)
        self._tags = itertools.count(1)
        self._runs: dict[int, int] = {}  # By server: the life of the run that changes its sets.
        self.newest = 0  # The pod's newest epoch, for whoever follows a log that is ahead of time.
        self.reached: dict[int, dict[int, int]] = {}  # By each server's own watch, in each group.

    async def open(self) -> Record:
        status = await self.ask(0, "Status", timeout=60)
        listed = await self.ask(0, "GetCandidates", timeout=60, shards=range(status.shards))
        everyone = set(range(len(status.servers)))
        self._genesis = time.monotonic() - (time.time_ns() - status.genesis_unix_ns) / 1e9
        self.shape = Shape(
            len(everyone),
            status.shards,
            len(status.groups),
            status.replicas,
            status.epoch_ms / 1000,
            [set(shard.servers) or everyone for shard in listed.candidates],
        )
        self.record = Record(self.shape)
        return self.record

    async def close(self) -> None:
        for channel in self._channels:
            await channel.close()

    def now(self) -> float:
        return time.monotonic() - self._genesis

    def epoch(self) -> int:
        """The last that has ticked."""
        return max(int(self.now() / self.shape.epoch_s), self.newest)

    def ask(self, server: int, /, name: str, timeout: float = DEADLINE_S, **fields):
        method = self.messages.DESCRIPTOR.services_by_name["Tenure"].methods_by_name[name]
        request = getattr(self.messages, method.input_type.name)
        response = getattr(self.messages, method.output_type.name)
        channel = self._channels[server]
        bind = channel.unary_stream if name in ("Watch", "KeepAlive") else channel.unary_unary
        call = bind(f"/tenure.v1.Tenure/{name}", request.SerializeToString, response.FromString)
        return call(request(**fields), timeout=timeout, metadata=self._metadata)

    async def read(
        self, server: int, epoch: int, shards: list[int], copies: int = 1, early: bool = False
    ) -> Call:
        call = Call(server, self.now(), epoch, shards, early=early)
        return await self._call(call, copies, early=early)

    async def propose(
        self, server: int, epoch: int, primaries: dict[int, int], at_once: bool, copies: int = 1
    ) -> Call:
        tags = [next(self._tags) for _ in primaries]
        call = Call(
            server, self.now(), epoch, list(primaries), list(zip(primaries.values(), tags)), at_once
        )
        columns = {"primaries": list(primaries.values()) * copies, "tags": tags * copies}
        return await self._call(call, copies, at_once=at_once, **columns)

    async def get_candidates(self, server: int, shard: int) -> Listing | None:
        start = self.now()
        try:
            (got,) = (await self.ask(server, "GetCandidates", shards=[shard])).candidates
        except grpc.RpcError:
            return None
        listing = Listing(shard, start, got.version, tuple(got.servers), known_at=self.now())
        self.record.listings.append(listing)
        return listing

    async def _life_of_run(self, server: int, shard: int) -> int:
        """It begins one if need be, which renews that server's tenures in the shard's group."""
        if server not in self._runs:
            life, groups = random.getrandbits(63), [shard % self.shape.groups]
            watch = self.ask(server, "Watch", primary=server, life=life, groups=groups)
            self._runs[server] = life
            await watch.read()
            watch.cancel()
        return self._runs[server]

    async def set_candidates(self, listing: Listing) -> None:
        """In a run of its primary, and so at that server's process."""
        self.record.listings.append(listing)
        (primary, token), version = listing.tenure, listing.version - 1
        entry = dict(shard=listing.shard, epoch=token, version=version, servers=listing.servers)
        try:
            life = await self._life_of_run(primary, listing.shard)
            got = await self.ask(
                primary, "SetCandidates", primary=primary, life=life, entries=[entry]
            )
            if got.verdicts[0] == got.DECIDED:
                listing.known_at = self.now()
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.DATA_LOSS:  # Its process does not know the run.
                self._runs.pop(primary, None)

    async def status(self, server: int):
        """The StatusResponse, or None."""
        try:
            got = await self.ask(server, "Status")
        except grpc.RpcError:
            return None
        groups = [
            GroupStatus(set(g.memories), set(g.voting), set(g.whole), g.settled_epoch)
            for g in got.groups
        ]
        accessors = [len(s.remote_accessors) for s in got.servers]
        self.record.statuses.append(Status(server, self.now(), accessors, groups))
        self.record.verdicts |= {
            (verdict.server, (verdict.unix_ns - got.genesis_unix_ns) / 1e9)
            for verdict in got.verdicts
        }
        return got

    async def watch(self, watch: Watch, servers: list[int], seconds: float, nap_s: float) -> None:
        """Watches at each server in turn for so long, resuming where the last one left off."""
        self.record.watches.append(watch)
        last: dict[int, int] = {}
        for server in servers:
            if len(last) == len(watch.groups) or watch.from_epoch == 0:
                where = {"resume_after": [last.get(group, 0) for group in watch.groups]}
            elif not last:
                where = {"from_epoch": watch.from_epoch}
            else:
                return  # No request means "resume some groups, and begin others at an epoch".
            await self._stream(watch, last, server, seconds, nap_s, groups=watch.groups, **where)

    async def watch_own(self, server: int) -> None:
        """As a server does: its own shards in every group, at itself, until it is cancelled."""
        groups = list(range(self.shape.groups))
        while True:
            watch, last = Watch(self.now(), 0, groups, server, early=True), {}
            self.record.watches.append(watch)
            self.reached[server] = last
            await self._stream(watch, last, server)
            while watch.endings[-1][1] != "DATA_LOSS":
                await asyncio.sleep(0.1)
                after = [last.get(group, 0) for group in groups]
                await self._stream(watch, last, server, groups=groups, resume_after=after)

    async def watch_closely(self, server: int, primary: int | None) -> None:
        """Every group from the first epoch, with keepalives, until it is cancelled."""
        watch = Watch(self.now(), 1, list(range(self.shape.groups)), primary, early=True)
        self.record.watches.append(watch)
        await self._stream(watch, {}, server, from_epoch=1, keepalive_ms=KEEPALIVE_MS)

    async def _stream(self, watch: Watch, last, server: int, seconds=None, nap_s=0, **where):
        stream = self.ask(
            server,
            "Watch",
            seconds,
            primary=watch.primary,
            early=watch.early,
            onlooker=True,
            **where,
        )
        try:
            await asyncio.sleep(nap_s)
            async for response in stream:
                watch.failovers += map(self._columns, response.failovers)
                watch.settled += map(self._columns, response.settled)
                last.update((got.group, got.epoch) for got in response.settled)
                if "keepalive_ms" in where and not (response.failovers or response.settled):
                    watch.keepalives.append(self.now())
            watch.endings.append((self.now(), "OK"))
        except grpc.RpcError as error:
            watch.endings.append((self.now(), error.code().name))
        finally:
            stream.cancel()

    def _columns(self, got) -> Settled:
        values = dict(zip(got.shards, zip(got.primaries, got.tags)))
        return Settled(self.now(), got.group, got.epoch, values)

    async def _call(self, call: Call, copies: int, **fields) -> Call:
        """Sends each entry so many times, and records each different answer to it once."""
        self.record.calls.append(call)
        name, shards = "Propose" if call.values else "Read", call.shards * copies
        try:
            got = await self.ask(
                call.server, name, self._deadline_s, epoch=call.epoch, shards=shards, **fields
            )
            rows = zip(got.outcomes, got.epochs, zip(got.primaries, got.tags))
            if copies > 1 and len(got.outcomes) == len(shards):
                entries, rows = zip(*set(zip(itertools.cycle(range(len(call.shards))), rows)))
                call.shards = [call.shards[entry] for entry in entries]
                call.values = call.values and [call.values[entry] for entry in entries]
            call.code, call.answers = "OK", [Answer(*row) for row in rows]
        except grpc.RpcError as error:
            call.code = error.code().name
        call.end = self.now()
        return call


class Load:
    """Clients that know of no fault, and call any server, be it dead, paused or cut off."""

    def __init__(self, clients: Clients, rng: random.Random, own_watchers: int):
        self._clients, self._shape, self._rng = clients, clients.shape, rng
        self._own_watchers = min(own_watchers, self._shape.servers)
        self._tasks: set[asyncio.Task] = set()
        self._errors: list[BaseException] = []

    def start(self) -> None:
        for period_s, action in (
            (0.03, self._contend),
            (0.008, self._read),
            (0.02, self._recall),
            (0.4, self._watch),
            (1.5, self._watch_everything),
            (0.1, lambda: self._clients.status(self._server())),
        ):
            self.repeat(period_s, action)
        for server in self._rng.sample(range(self._shape.servers), self._own_watchers):
            self._spawn(self._clients.watch_own(server))

    def repeat(self, period_s: float, action) -> None:
        self._spawn(self._repeat(period_s, action))

    async def stop(self) -> None:
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            await asyncio.wait(self._tasks)
        if self._errors:
            raise self._errors[0]

    def _spawn(self, coroutine) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._reap)

    def _reap(self, task: asyncio.Task) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and task.exception():
            self._errors.append(task.exception())

    async def _repeat(self, period_s: float, action) -> None:
        while True:
            await asyncio.sleep(self._rng.uniform(0, 2 * period_s))
            self._spawn(action())

    def _server(self) -> int:
        return self._rng.randrange(self._shape.servers)

    def _shards(self) -> list[int]:
        among = self._rng.choice((min(HOT_SHARDS, self._shape.shards), self._shape.shards))
        return self._rng.sample(range(among), self._rng.randint(1, min(among, 24)))

    def _primary(self, shard: int) -> int:
        if self._rng.random() < 0.05:
            return self._server()  # Perhaps no candidate.
        return self._rng.choice(sorted(self._shape.candidates[shard]))

    async def _contend(self) -> None:
        ahead = self._rng.choice((-3, 0, 1, 1, 1, 1, 1, 2, 2, 5, 20, 63, 66, 200))
        epoch = max(1, self._clients.epoch() + ahead)
        shards = [s for s in self._shards() if s < self._shape.shards - QUIET_SHARDS] or [0]

        async def rival() -> None:
            primaries = {shard: self._primary(shard) for shard in shards}
            await self._clients.propose(self._server(), epoch, primaries, self._rng.random() < 0.4)
            await self._clients.read(self._server(), epoch, shards)

        await asyncio.gather(*(rival() for _ in range(self._rng.randint(1, 3))))

    async def _read(self) -> None:
        now = self._clients.epoch()
        near = max(1, now + self._rng.randint(-4, 3))
        epoch = self._rng.choice((0, 0, near, near, self._rng.randint(1, now + 70)))
        early = self._rng.random() < 0.5
        await self._clients.read(self._server(), epoch, self._shards(), early=early)

    async def _recall(self) -> None:
        """An old instance alone, and then perhaps again, with its neighbours in the group."""
        rng, shard = self._rng, self._shards()[0]
        epoch = max(1, self._clients.epoch() - rng.randrange(rng.choice((30, 300, 3000))))
        await self._clients.read(self._server(), epoch, [shard])
        if rng.random() < 0.3:
            shards = rng.choices(self._shape.shards_of(shard % self._shape.groups), k=8)
            await self._clients.read(self._server(), epoch, [*shards, shard])

    async def _watch_everything(self) -> None:
        """So that most failovers are heard of."""
        watch = Watch(self._clients.now(), 0, list(range(self._shape.groups)), early=True)
        await self._clients.watch(watch, [self._server(), self._server()], 1, 0)

    async def _watch(self) -> None:
        rng, now = self._rng, self._clients.epoch()
        watch = Watch(
            self._clients.now(),
            rng.choice((0, 0, now + 3, rng.randint(max(1, now - 200), now + 1))),
            rng.sample(range(self._shape.groups), min(3, self._shape.groups)),
            rng.choice((None, None, self._server())),
            early=rng.random() < 0.7,
        )
        await self._clients.watch(
            watch,
            [self._server() for _ in range(4)],
            rng.uniform(0.3, 1.5),
            rng.choice((0, 0, 0.2)),
        )
