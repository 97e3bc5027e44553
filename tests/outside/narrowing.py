"""Primaries that keep changing their own shards' candidates, as if copies fell out of sync."""

import asyncio
import random

from clients import HOT_SHARDS, Clients
from record import DECIDED, NO_PRIMARY, Listing

NARROWED_SHARDS = 8
RIVALS = 2  # For each shard, so that requests meet on one version.
OLD_TENURES = 8


def narrow(clients: Clients, seed: int) -> list:
    """Coroutines that run until they are cancelled. Half of the shards are among the busiest."""
    first = HOT_SHARDS - NARROWED_SHARDS // 2
    clients.shape.narrowed = set(range(clients.shape.shards)[first : first + NARROWED_SHARDS])
    rng = random.Random(f"narrowing {seed}")
    return [keep_narrowing(clients, rng, shard) for shard in [*clients.shape.narrowed] * RIVALS]


def is_twin(one: Listing, other: Listing) -> bool:
    fields = "shard", "version", "servers", "tenure"
    return all(getattr(one, field) == getattr(other, field) for field in fields)


async def keep_narrowing(clients: Clients, rng: random.Random, shard: int) -> None:
    everyone, tenures = sorted(clients.shape.candidates[shard]), []

    def server() -> int:
        return rng.randrange(clients.shape.servers)

    while True:
        await asyncio.sleep(rng.expovariate(1))
        call = await clients.read(server(), 0, [shard], early=True)
        tenures += [
            (answer.value[0], answer.epoch)
            for answer in call.answers
            if answer.outcome == DECIDED and answer.value[0] != NO_PRIMARY
        ]
        if tenures and (last := await clients.get_candidates(server(), shard)):
            tenure = rng.choice(tenures[-OLD_TENURES:]) if rng.random() < 0.2 else tenures[-1]
            servers = tuple(rng.sample(everyone, rng.randint(1, min(len(everyone), 4))))
            listing = Listing(shard, clients.now(), last.version + 1, servers, tenure)
            # The pod would rightly take a rival's twin for a repeat, and decide both.
            if not any(is_twin(listing, other) for other in clients.record.listings):
                await clients.set_candidates(listing)
