"""An audit of its own, for epochs so long that shards fail over again and again within one."""

import asyncio

from pod import processes
from record import DECIDED
from stage import Stage

FLAGS = ["--epoch-ms=4000", "--candidates=2"]
VICTIMS = 3  # In each round, so that some shards would go back and forth a third time.
# Within an epoch, as shares of it. What is left lets the watches show that they miss nothing.
TO_FAIL_OVER, TO_COME_BACK = 0.12, 0.08


async def hops(s: Stage) -> None:
    """Two servers that share shards take turns to be dead. All watch at a third."""
    lists = list(s.record.candidates.values())
    pair = sorted(max(lists, key=lists.count))
    (host,) = s.some(set(s.pod.servers) - set(pair), 1)
    watches = (s.clients.watch_closely(host, primary) for primary in (None, *s.pod.servers))
    async with s.meanwhile(*watches):
        for harm in (s.pod.pause, s.pod.kill):
            await asyncio.sleep(s.record.tick(s.clients.epoch() + 1.02) - s.clients.now())
            for turn in range(VICTIMS):
                victim = pair[turn % 2]
                await s.do(harm, processes([victim]))
                await await_failover(s, host, victim)
                await s.do(s.pod.bring_back, processes([victim]))
                await asyncio.sleep(s.record.epoch_s * TO_COME_BACK)
        await s.demand()
        await s.demand()


async def await_failover(s: Stage, via: int, victim: int) -> None:
    """Or a little while, since a shard that has had its two hops must wait for the tick."""
    deadline = s.clients.now() + s.record.epoch_s * TO_FAIL_OVER
    while s.clients.now() < deadline:
        call = await s.clients.read(via, 0, list(range(s.record.shards)), early=True)
        if call.answers and all(
            a.outcome == DECIDED and a.value[0] != victim for a in call.answers
        ):
            return
        await asyncio.sleep(0.02)
