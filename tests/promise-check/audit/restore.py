"""Makes a second pod from the backup, beside the first, and records what it says of the past."""

import asyncio
from pathlib import Path

from clients import Clients
from pod import Pod
from record import DECIDED, Call, Record, Restore, Wait
from rules.evidence import Evidence
from stage import PATIENCE_S


async def restore_and_read(
    original: Pod, messages, record: Record, file: Path, backup_start: float, through: int
) -> None:
    sealed = Evidence(record).seals.known
    settled = [sealed.before(group, backup_start) for group in range(record.groups)]
    pod = Pod(original.tenure.parent, original.work / "restored")
    pod.work.mkdir()
    pod.run("restore", file, f"--after-epoch={through}")
    pod.up([f"--after-epoch={through}"])
    clients = Clients(messages, pod.description)
    try:
        shape = await clients.open()
        shards, deadline = list(range(shape.shards)), clients.now() + PATIENCE_S

        async def read(epoch: int) -> Call:
            """Until all that it must know is decided, since any one answer may be UNAVAILABLE."""
            while True:
                call = await clients.read(epoch % record.servers, epoch, shards)
                known = {s for s, answer in zip(shards, call.answers) if answer.outcome == DECIDED}
                due = {s for s in shards if epoch <= settled[s % shape.groups]}
                if due <= known or clients.now() > deadline:
                    return call
                await asyncio.sleep(0.05)

        newest = await read(0)
        first_epoch = min((answer.epoch for answer in newest.answers), default=0)
        for epoch in range(1, through + 1):
            await read(epoch)
        await clients.propose(0, through, {s: min(shape.candidates[s]) for s in shards}, True)
        calls = [call for call in clients.record.calls if call.epoch != 0]
        record.restores.append(Restore(backup_start, calls, through, first_epoch))
        if crashed := pod.crashed():
            record.waits.append(
                Wait("no_crash", "restore", 0, 0, f"ended by themselves: {crashed}")
            )
    finally:
        await clients.close()
        pod.shut_down()
