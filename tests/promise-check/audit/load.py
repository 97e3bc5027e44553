"""What the audit's clients ask while the acts play."""

import asyncio
import random

from clients import Clients

HOT_SHARDS = 40  # Half of all traffic, so that calls meet on the same instances.
QUIET_SHARDS = 4  # The last ones. The load proposes nothing for them, so their values last.


class Load:
    """Clients that know of no fault, and call any server, be it dead, paused or cut off."""

    def __init__(self, clients: Clients, rng: random.Random, own_watchers: int):
        self._clients, self._record, self._rng = clients, clients.record, rng
        self._own_watchers = min(own_watchers, self._record.servers)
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
        for server in self._rng.sample(range(self._record.servers), self._own_watchers):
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
        return self._rng.randrange(self._record.servers)

    def _shards(self) -> list[int]:
        among = self._rng.choice((min(HOT_SHARDS, self._record.shards), self._record.shards))
        return self._rng.sample(range(among), self._rng.randint(1, min(among, 24)))

    def _primary(self, shard: int) -> int:
        if self._rng.random() < 0.05:
            return self._server()  # Perhaps no candidate.
        return self._rng.choice(sorted(self._record.candidates[shard]))

    async def _contend(self) -> None:
        ahead = self._rng.choice((-3, 0, 1, 1, 1, 1, 1, 2, 2, 5, 20, 63, 66, 200))
        epoch = max(1, self._clients.epoch() + ahead)
        shards = [s for s in self._shards() if s < self._record.shards - QUIET_SHARDS] or [0]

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
            shards = rng.choices(self._record.shards_of(shard % self._record.groups), k=8)
            await self._clients.read(self._server(), epoch, [*shards, shard])

    async def _watch_everything(self) -> None:
        """So that most failovers are heard of."""
        servers, groups = [self._server(), self._server()], tuple(range(self._record.groups))
        await self._clients.watch(servers, 1, 0, 0, groups=groups, early=True)

    async def _watch(self) -> None:
        rng, now = self._rng, self._clients.epoch()
        what = dict(
            from_epoch=rng.choice((0, 0, now + 3, rng.randint(max(1, now - 200), now + 1))),
            groups=tuple(rng.sample(range(self._record.groups), min(3, self._record.groups))),
            primary=rng.choice((None, None, self._server())),
            early=rng.random() < 0.7,
        )
        await self._clients.watch(
            [self._server() for _ in range(4)],
            rng.uniform(0.3, 1.5),
            rng.choice((0, 0, 0.2)),
            **what,
        )
