"""An audit of its own, for a pod with `keepalive`: storage daemons hang, leave and restart."""

import asyncio
from collections import Counter

import grpc

from pod import processes
from record import DECIDED, NOBODY
from stage import PATIENCE_S, Stage

FLAGS = ["--keepalive", "--failback-after-ms=300"]
TTL_MS = 1000


class Daemons:
    """Each request goes over a stream of its own, since the end of one is no death."""

    def __init__(self, s: Stage):
        self.s = s
        self.lives: dict[int, int] = {}
        self.hung: set[int] = set()

    def start(self, servers) -> None:
        self.lives |= {server: self.s.rng.getrandbits(64) for server in servers}
        self.hung -= set(servers)

    async def call(self, server: int, leaving: bool = False) -> None:
        fields = {"ttl_ms": TTL_MS, "server": server, "life": self.lives[server]}
        try:
            async for _ in self.s.clients.ask(server, "KeepAlive", 0.5, leaving=leaving, **fields):
                pass
        except grpc.RpcError:
            pass
        except UnboundLocalError:  # grpc.aio raises it for a cancellation just as a call ends well.
            raise asyncio.CancelledError from None

    async def run(self, server: int) -> None:
        while True:
            if server in self.lives and server not in self.hung:
                await self.call(server)
            await asyncio.sleep(TTL_MS / 8000)

    def harm(self, count: int) -> set[int]:
        victims = set(self.s.some(self.s.pod.servers, count))
        self.s.harm(victims, self.s.clients.now())
        return victims


async def daemons(s: Stage) -> None:
    d = Daemons(s)
    async with s.meanwhile(*map(d.run, s.pod.servers)):
        await cold_start(s, d)
        for act in s.rng.sample(ACTS, len(ACTS)):
            s.announce(act.__name__)
            await act(s, d)
            await s.heal()
        s.harm(s.pod.servers, s.clients.now())
        await s.sweep()


async def in_force(s: Stage) -> dict[int, int]:
    """Each shard's primary."""
    while True:
        call = await s.clients.read(s.some(s.pod.live(), 1)[0], 0, list(range(s.record.shards)))
        if call.answers and all(answer.outcome == DECIDED for answer in call.answers):
            return {shard: answer.value[0] for shard, answer in zip(call.shards, call.answers)}
        await asyncio.sleep(0.05)


async def cold_start(s: Stage, d: Daemons) -> None:
    first, *others = s.some(s.pod.servers, len(s.pod.servers))
    s.harm(s.pod.servers, 0)
    d.start([first])
    await asyncio.sleep(1)
    held = Counter((await in_force(s)).values())
    # A client may choose any primary at once.
    if held[NOBODY] < s.record.shards * (1 - 2 / len(s.pod.servers)):
        raise s.stuck(
            "cold_start_is_shared", f"before the others had called, the primaries were {held}"
        )
    d.start(others)
    await s.heal()


async def most_hang(s: Stage, d: Daemons) -> None:
    d.hung = d.harm(len(s.pod.servers) // 2 + 1)
    await s.demand(without_daemon=d.hung)
    d.hung = set()


async def most_leave(s: Stage, d: Daemons) -> None:
    d.hung = d.harm(len(s.pod.servers) - 1)
    await asyncio.sleep(TTL_MS / 4000)  # A request that is on its way would take that back.
    await asyncio.gather(*(d.call(server, leaving=True) for server in d.hung))
    await s.demand(without_daemon=d.hung)
    d.start(d.hung)


async def only_servers_without_daemons_can_lead(s: Stage, d: Daemons) -> None:
    d.hung = d.harm(2)
    await s.do(s.pod.kill, processes(set(s.pod.servers) - d.hung))
    await s.demand(without_daemon=d.hung)
    d.hung = set()
    await s.demand()


async def one_restarts(s: Stage, d: Daemons) -> None:
    """It is never late, and yet its shards get a new epoch."""
    (server,) = d.harm(1)
    since = s.clients.now()
    async with s.meanwhile(s.clients.watch_closely(server, server)):
        await s.demand()
        d.start([server])
        deadline = s.clients.now() + PATIENCE_S
        while not any(
            value == (server, 0)
            for stream in s.record.streams
            for time, is_failover, _, _, values in stream.news
            if is_failover and time > since
            for value in values.values()
        ):
            if s.clients.now() > deadline:
                raise s.stuck(
                    "restart_renews", f"the new run of daemon {server} was given no new token"
                )
            await asyncio.sleep(0.05)


ACTS = [most_hang, most_leave, only_servers_without_daemons_can_lead, one_restarts]
