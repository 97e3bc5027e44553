"""The last act: more is lost than the promises cover, and an operator recovers what is left."""

import asyncio

import grpc

from acts import COPY_IS_OLD_S
from pod import memories
from record import Recovery
from stage import PATIENCE_S, Stage, Stuck


async def too_much_lost(s: Stage) -> None:
    """Most of a cell's disks are rolled back. It must refuse until an operator recovers it."""
    cell = s.rng.choice(s.cells())
    groups, rolled_back = s.groups_in(cell), memories(s.some(cell, len(cell) - s.minority))
    await s.do(s.pod.back_up, rolled_back)
    await s.demand()
    await asyncio.sleep(COPY_IS_OLD_S)
    await s.linger()
    await s.do(s.pod.kill, rolled_back)
    with s.outage(groups):
        for memory in rolled_back:
            await s.do(s.pod.damage, memory, "old", s.rng)
        await s.do(s.pod.revive, rolled_back)
        await s.await_status(
            "asking for recovery", lambda group: group.needs_recovery == (group.id in groups)
        )
        await asyncio.sleep(1)
    for group in sorted(groups):
        await recover(s, group)


async def recover(s: Stage, group: int) -> None:
    deadline, answer = s.clients.now() + PATIENCE_S, None
    while s.clients.now() < deadline:
        try:
            answer = await s.clients.ask(
                s.some(s.pod.servers, 1)[0], "Recover", PATIENCE_S, group=group, confirmed=True
            )
            if answer.done:
                s.record.recoveries.append(
                    Recovery(s.clients.now(), group, answer.known_through, answer.lost_through)
                )
                return
        except grpc.RpcError as error:
            answer = error.details()
        await asyncio.sleep(0.1)
    s.record.mishaps.append(f"group {group} could not be recovered: {answer}")
    raise Stuck
