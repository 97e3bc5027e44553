"""Clients of the store. Each tries the servers in no order, so deposed primaries are asked as often as the present one."""
import asyncio
import itertools
import json
import os
import random
import sys
from pathlib import Path
from time import monotonic as now
from wire import Peers, noter

CLIENTS = 24


async def main(work):
    homes = json.loads((work / "homes.json").read_text())
    note, peers, writes = noter(work / "load"), Peers(work), itertools.count(1)

    async def client():
        while os.getppid() != 1:
            shard = random.choice(list(homes))
            servers = [int(path.stem) for path in work.glob("*.sock")]
            for server in random.sample(servers, len(servers)):
                asked = dict(
                    shard=int(shard), write=next(writes) if random.random() < 0.6 else None
                )
                start = now()
                if reply := await peers.call(server, 4, op="serve", **asked):
                    note("answer", start=start, server=server, **asked, **reply)
                    break
            await asyncio.sleep(0.08)

    await asyncio.gather(*(client() for _ in range(CLIENTS)))


asyncio.run(main(Path(sys.argv[1])))
