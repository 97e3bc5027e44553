"""Primaries that keep changing their own shards' candidates, as if copies fell out of sync."""

import asyncio
import random

from clients import Clients
from load import HOT_SHARDS
from record import DECIDED, NOBODY

NARROWED_SHARDS = 8
RIVALS = 2  # For each shard, so that requests meet on one version.
OLD_TENURES = 8


def narrow(clients: Clients, seed: int) -> list:
    """Coroutines that run until they are cancelled. Half of the shards are among the busiest."""
    first = HOT_SHARDS - NARROWED_SHARDS // 2
    clients.record.narrowed = set(range(clients.record.shards)[first : first + NARROWED_SHARDS])
    rng = random.Random(f"narrowing {seed}")
    shards, asked = [*clients.record.narrowed] * RIVALS, set()
    return [keep_narrowing(clients, rng, shard, asked) for shard in shards]


async def keep_narrowing(clients: Clients, rng: random.Random, shard: int, asked: set) -> None:
    everyone, tenures = sorted(clients.record.candidates[shard]), []

    def server() -> int:
        return rng.randrange(clients.record.servers)

    while True:
        await asyncio.sleep(rng.expovariate(1))
        call = await clients.read(server(), 0, [shard], early=True)
        tenures += [
            (answer.value[0], answer.epoch)
            for answer in call.answers
            if answer.outcome == DECIDED and answer.value[0] != NOBODY
        ]
        if tenures and (version := await clients.version_of_set(server(), shard)) is not None:
            tenure = rng.choice(tenures[-OLD_TENURES:]) if rng.random() < 0.2 else tenures[-1]
            servers = tuple(rng.sample(everyone, rng.randint(1, min(len(everyone), 4))))
            entry = *tenure, version, servers
            # The pod would rightly take a rival's twin for a repeat, and decide both.
            if (shard, entry) not in asked:
                asked.add((shard, entry))
                await clients.set_candidates(shard, entry)
