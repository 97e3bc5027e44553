"""The last act: more is lost than the promises cover, and an operator recovers what is left."""

import asyncio

import grpc

from acts import COPY_IS_OLD_S
from pod import memories
from record import DECIDED, NOBODY, Loss
from stage import PATIENCE_S, Stage


async def too_much_lost(s: Stage) -> None:
    """Most of a cell's disks are rolled back. It must refuse until an operator recovers it."""
    cell = s.rng.choice(s.cells())
    groups, rolled_back = s.groups_in(cell), memories(s.some(cell, len(cell) - s.minority))
    await s.do(s.pod.back_up, rolled_back)
    await s.demand()
    await asyncio.sleep(COPY_IS_OLD_S)
    await s.linger()
    lost_at = s.clients.now()
    await s.do(s.pod.kill, rolled_back)
    with s.outage(groups):
        for memory in rolled_back:
            await s.do(s.pod.damage, memory, "old", s.rng)
        await s.do(s.pod.bring_back, rolled_back)
        await s.await_status(
            "asking for recovery", lambda group: group.needs_recovery == (group.id in groups)
        )
        await asyncio.sleep(1)
    # Only their verdicts show a failover of which no watcher was told.
    await asyncio.gather(*map(s.clients.status, s.pod.servers))
    for group in sorted(groups):
        await recover(s, group, lost_at)
    await expect_no_primaries(s, groups)
    # No set has changed since the copies were taken, so the operator's word is true.
    for loss in s.record.losses:
        loss.resumed = s.clients.now()
    await s.do(s.pod.run, "resume", "--confirm", "--force")


async def expect_no_primaries(s: Stage, groups: set[int]) -> None:
    """The audit's proposals know of no loss, so its shards must all wait for the operator."""
    shards = [shard for shard in range(s.record.shards) if shard % s.record.groups in groups]
    deadline, looks = s.clients.now() + PATIENCE_S, 0
    while looks < 5 and s.clients.now() < deadline:
        call = await s.clients.read(s.some(s.pod.servers, 1)[0], 0, shards)
        decided = [answer for answer in call.answers if answer.outcome == DECIDED]
        if named := [answer for answer in decided if answer.value[0] != NOBODY]:
            raise s.stuck(
                "withheld_after_a_loss",
                f"{len(named)} shards in doubt have primaries, as {named[0]}",
            )
        looks += len(decided) == len(shards)
        await asyncio.sleep(0.1)
    if looks < 5:
        raise s.stuck("progress", f"groups {sorted(groups)} do not settle after their recovery")


async def recover(s: Stage, group: int, lost_at: float) -> None:
    deadline, answer = s.clients.now() + PATIENCE_S, None
    needs_word = is_asked = False  # It begins as the default does, with no word for the clocks.
    while s.clients.now() < deadline:
        try:
            answer = await s.clients.ask(
                s.some(s.pod.servers, 1)[0],
                "Recover",
                PATIENCE_S,
                group=group,
                clocks_were_never_ahead=needs_word,
                after_epoch=int(is_asked),
                clocks_are_right=is_asked,
                confirmed=True,
                servers_in_newest_map=len(s.pod.servers),
            )
            needs_word |= "or add --after-epoch" in answer.detail
            # The least epoch that is a word at all, so the clocks must still bound the loss.
            is_asked |= "not behind" in answer.detail
            if answer.done:
                # It has no preview, and `recovery_keeps` takes its floor from the last sweep.
                epochs = answer.known_through, answer.lost_through
                s.record.losses.append(Loss(group, lost_at, 0, 0, *epochs, s.clients.now()))
                return
        except grpc.RpcError as error:
            answer = error.details()
        await asyncio.sleep(0.1)
    raise s.stuck("recovery_keeps", f"group {group} could not be recovered: {answer}")
