"""What the acts stand on: the pod, its placement, and the ways to wait for it."""

import asyncio
import random
from contextlib import asynccontextmanager, contextmanager
from math import inf
from pathlib import Path

from clients import Clients
from pod import Pod, processes
from record import DECIDED, Demand, Harm, Sweep, Wait, Window

PATIENCE_S = 45  # Not a speed limit: a pod that takes this long has stopped.
SWEEPERS = 8
NEWS_S = 0.6  # A status may lag, so only one about an epoch this long after a fault is believed.


class Stuck(Exception):
    """The pod did not do what it must. The record says what, and further faults would blur it."""


class Stage:
    def __init__(self, pod: Pod, clients: Clients, rng: random.Random, durability: str):
        self.pod, self.clients, self.rng, self.durability = pod, clients, rng, durability
        self.record, self.label = clients.record, "start"
        self.minority = self.record.replicas // 2
        # Its memories lie in several cells, so a minority of each can be a majority of them.
        self.map_may_be_lost = False
        self.backup: tuple[Path, float, int] | None = None  # File, start, and an epoch beyond it.

    def announce(self, act: str) -> None:
        self.label = act
        print(f"{self.clients.now():8.3f} s  {act}", flush=True)

    def harm(self, servers, begin: float) -> Harm:
        """The pod has reason to take these servers for dead, from then until it is healed."""
        self.record.harms.append(Harm("any", "server", frozenset(servers), begin))
        return self.record.harms[-1]

    def stuck(self, rule: str, lack: str) -> Stuck:
        """Notes that something never came which this rule promises."""
        now = self.clients.now()
        self.record.waits.append(Wait(rule, self.label, now, now, lack))
        return Stuck()

    async def do(self, method, *arguments) -> None:
        """Calls a method of the pod, while the load goes on."""
        start = self.clients.now()
        await asyncio.to_thread(method, *arguments)
        # Whom `tenure fault` has hit, or set apart, is not known here.
        spared = set() if method == self.pod.fault else set(self.pod.live())
        if harmed := set(self.pod.servers) - spared:
            self.harm(harmed, start)
        if self.record.skews and self.pod.killed.issuperset(processes(self.pod.servers)):
            for skew in (skew for skew in self.record.skews if not skew.ahead_s):
                skew.end = min(skew.end, self.clients.now())

    async def command(self, method, *arguments, repeat: bool = False, rule: str = "changes_finish"):
        """Calls a method of the pod that must succeed: at once, or else when it is repeated."""
        deadline = self.clients.now() + PATIENCE_S
        while True:
            try:
                return await asyncio.to_thread(method, *arguments)
            except RuntimeError as error:
                if not repeat or self.clients.now() > deadline:
                    raise self.stuck(rule, str(error)) from None
            await asyncio.sleep(0.1)

    async def linger(self, most_s: float = 0.5) -> None:
        await asyncio.sleep(self.rng.uniform(0.2 * most_s, most_s))

    def some(self, servers, count: int) -> list[int]:
        return self.rng.sample(sorted(servers), count)

    def group(self):
        """A group's status, as of the last time that the pod was whole."""
        return self.rng.choice(self.status.groups)

    def cells(self) -> list[set[int]]:
        servers = self.status.servers[: self.record.servers]
        numbers = sorted({server.cell for server in servers})
        return [{server.id for server in servers if server.cell == cell} for cell in numbers]

    def groups_in(self, cell: set[int]) -> set[int]:
        return {group.id for group in self.status.groups if cell.issuperset(group.memories)}

    @contextmanager
    def outage(self, groups: set[int]):
        start = self.clients.now()
        yield
        self.record.starved.append(
            Window(self.label, start, frozenset(groups), end=self.clients.now())
        )

    @asynccontextmanager
    async def meanwhile(self, *coroutines):
        tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
        try:
            yield
        finally:
            for task in tasks:
                task.cancel()
            for outcome in await asyncio.gather(*tasks, return_exceptions=True):
                if isinstance(outcome, Exception):
                    raise outcome

    async def demand(
        self, via: set[int] | None = None, adrift=(), dead_tags=(), without_daemon=()
    ) -> None:
        """Until every shard has a live primary in a new epoch, and servers' watches show one."""
        start, live = self.clients.now(), set(self.pod.live())
        demand = self.record.demand_of_all(
            self.label,
            start,
            start + PATIENCE_S,
            frozenset(live - set(without_daemon)),
            frozenset(via or live),
            excused=frozenset(adrift),
            dead_tags=frozenset(dead_tags),
        )
        waiting = list(range(self.record.shards))
        while waiting and self.clients.now() < demand.end:
            await asyncio.sleep(0.05)
            call = await self.clients.read(self.some(demand.via, 1)[0], 0, waiting)
            met = {
                shard
                for shard, answer in zip(call.shards, call.answers)
                if demand.is_met_by(self.record, shard, answer)
            }
            waiting = [shard for shard in waiting if shard not in met]
        watched = not waiting and await self._await_watchers(demand)
        demand.end = self.clients.now()
        if not watched:
            raise Stuck

    async def _await_watchers(self, demand: Demand) -> bool:
        """Those that have watched all along, and one that begins now."""
        reached, able = self.clients.reached, demand.via - demand.excused
        newcomers = set(self.some(able, min(1, len(able)))) - set(reached)
        demand.watchers = able.intersection(reached) | newcomers

        def is_behind(server: int) -> bool:
            epochs = (reached.get(server, {}).get(group, 0) for group in range(self.record.groups))
            return min(epochs) <= demand.floor[0]

        async with self.meanwhile(*map(self.clients.watch_own, newcomers)):
            while any(map(is_behind, demand.watchers)) and self.clients.now() < demand.end:
                await asyncio.sleep(0.01)
        behind = any(map(is_behind, demand.watchers))
        for server in newcomers:
            reached.pop(server, None)
        return not behind

    async def await_status(self, what: str, holds) -> None:
        deadline, status = self.clients.now() + PATIENCE_S, None
        while self.clients.now() < deadline:
            status = await self.clients.status(self.some(self.pod.live(), 1)[0]) or status
            if status and all(map(holds, status.groups)):
                self.status = status
                return
            await asyncio.sleep(0.05)
        first = status and next(group for group in status.groups if not holds(group))
        shown = " ".join(str(first).split())
        raise self.stuck("heals", f"after {PATIENCE_S} s, not {what}: {shown}")

    async def heal(self) -> None:
        """Undoes everything, and waits until the pod can take a full share of faults again."""
        await self.do(self.pod.bring_back, self.pod.killed | self.pod.paused)
        since = self.clients.now() + NEWS_S
        await self.await_status(
            "whole",
            lambda group: (
                self.record.tick(group.settled_epoch) > since
                and group.leader >= 0
                and group.whole_memories == len(group.memories) == self.record.replicas
            ),
        )
        await self.demand()
        for harm in self.record.harms:
            harm.over = self.clients.now() if harm.over == inf else harm.over
        if self.pod.crashed():
            raise Stuck

    async def sweep(self) -> None:
        """Restarts all processes, so that no cache answers, and reads every instance so far."""
        through = self.clients.epoch()
        await self.do(self.pod.kill, processes(self.pod.servers))
        await self.heal()
        await self.read_back(through)

    async def read_back(self, through: int) -> None:
        """First one shard of each epoch alone, in any order, which leaders do in another way."""
        start = self.clients.now()
        epochs, shards = range(1, through + 1), list(range(self.record.shards))
        alone = [(self.rng.choice(shards), epoch) for epoch in self.rng.sample(epochs, through)]
        reads = [(epoch, [shard]) for shard, epoch in alone] + [(epoch, shards) for epoch in epochs]
        for first in range(0, len(reads), SWEEPERS):
            batch = reads[first : first + SWEEPERS]
            complete = all(await asyncio.gather(*(self._read_decided(*read) for read in batch)))
            if not complete:
                break
        self.record.sweeps.append(Sweep(start, self.clients.now(), through, alone))
        if not complete:
            raise Stuck

    async def _read_decided(self, epoch: int, shards: list[int]) -> bool:
        lost = {r.group for r in self.record.losses if r.known_through < epoch <= r.lost_through}
        deadline = self.clients.now() + PATIENCE_S
        while self.clients.now() < deadline:
            call = await self.clients.read(self.some(self.pod.servers, 1)[0], epoch, shards)
            if call.answers:
                shards = [
                    shard
                    for shard, answer in zip(shards, call.answers)
                    if answer.outcome != DECIDED and shard % self.record.groups not in lost
                ]
            if not shards:
                return True
            await asyncio.sleep(0.05)
        return False
