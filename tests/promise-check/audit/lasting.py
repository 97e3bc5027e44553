"""An audit of its own, for faults that stay until the pod has dealt with them.

Its disks sync, and it replaces a memory after two seconds.
"""

import asyncio
from contextlib import suppress

import grpc

from acts import COPY_IS_OLD_S, ids, stop
from pod import memories, processes
from record import DECIDED, Skew
from stage import PATIENCE_S, Stage

REPLACE_AFTER_S = 2
# These acts expect a group to resume by itself without one of its machines.
FLAGS = [f"--replace-after-ms={REPLACE_AFTER_S * 1000}", "--rollbacks=1"]
HOUR_MS = 3_600_000
AHEAD_S = PATIENCE_S + 15  # So a pod that waited for its clocks would be too late.
ACTS = {}


def act(function):
    ACTS[function.__name__] = function
    return function


def minorities(s: Stage) -> list[int]:
    return [server for cell in s.cells() for server in s.some(cell, s.minority)]


async def most_stop(s: Stage) -> None:
    """With a leader among them."""
    victims = {s.group().leader, *s.some(s.pod.servers, s.record.servers // 2)}
    await stop(s, processes(victims))
    await s.demand()
    await s.do(s.pod.bring_back, processes(victims))


async def cut_power(s: Stage, absent) -> None:
    """Of the whole pod. All but these servers come back."""
    # No process may live to replace the absent, however slowly the command starts.
    await s.do(s.pod.kill, memories(absent) + processes(s.pod.servers))
    rest = set(s.pod.servers) - set(absent)
    await s.do(s.pod.fault, "power", "--what", "memory", "--pick", ids(rest), "--for-ms", 300)
    await s.do(s.pod.bring_back, processes(rest))


@act
async def slow_disks(s: Stage) -> None:
    """Every sync takes longer than the timeout and the epoch, through a takeover."""
    await s.do(s.pod.fault, "slow-disk", "--what", "memory", "--pick", "all", "--by-ms", 250)
    await most_stop(s)
    await s.do(s.pod.fault, "undo")


@act
async def hosts_hang(s: Stage) -> None:
    await s.do(s.pod.fault, "hang", "--what", "memory", "--pick", ids(minorities(s)))
    await most_stop(s)
    await s.do(s.pod.fault, "undo")


@act
async def full_disks(s: Stage) -> None:
    """A minority, which stops nothing. Then all, and new processes must still read all history."""
    await s.do(s.pod.fill_disks, minorities(s), True)
    await most_stop(s)
    through = s.clients.epoch()
    await s.demand()
    await s.demand()  # Only each group's last record may be unreadable.
    await s.do(s.pod.fill_disks, s.pod.servers, True)
    await s.linger(1)
    await s.do(s.pod.kill, processes(s.pod.servers))
    await s.do(s.pod.bring_back, processes(s.pod.servers))
    await s.read_back(through)
    await s.do(s.pod.fill_disks, s.pod.servers, False)


@act
async def one_never_returns(s: Stage) -> None:
    """After a power cut one machine stays dead and one disk is old. A blank machine comes later."""
    absent, old = s.some(s.group().memories, 2)
    await s.do(s.pod.back_up, memories([old]))
    await asyncio.sleep(COPY_IS_OLD_S)
    await s.do(s.pod.kill, memories([absent, old]))
    await s.do(s.pod.damage, *memories([old]), "old", s.rng)
    await cut_power(s, [absent, old])
    await s.do(s.pod.lose_ram, [old])
    await s.do(s.pod.bring_back, memories([old]) + processes([old]))
    await s.demand()
    await s.read_back(s.clients.epoch() - 1)
    await s.do(s.pod.damage, *memories([absent]), "empty", s.rng)


@act
async def bare_majority_returns(s: Stage) -> None:
    """After a power cut it must refuse, however long, until an operator vouches for the disks."""
    await s.heal()  # By now no group is still moving back from a spare.
    group = s.group()
    await cut_power(s, s.some(group.memories, s.minority))
    with s.outage({group.id}):
        await asyncio.sleep(2 * REPLACE_AFTER_S)

    async def vouch() -> None:
        while True:
            (via,) = s.some(s.pod.live(), 1)
            if status := await s.clients.status(via):
                up = [dict(server=one.id, incarnation=one.incarnation) for one in status.servers]
                with suppress(grpc.RpcError):
                    await s.clients.ask(via, "Vouch", memories=[m for m in up if m["incarnation"]])
            await asyncio.sleep(0.5)

    async with s.meanwhile(vouch()):
        await s.demand()


@act
async def leaders_keep_changing(s: Stage) -> None:
    """A dead memory is replaced, though no leader lasts for as long as that takes."""
    roomy = [g for g in s.status.groups if len(s.cells()[g.cell]) > s.record.replicas]
    if not roomy:
        return
    group = s.rng.choice(roomy)
    (dead,) = s.some(group.memories, 1)
    await s.do(s.pod.kill, memories([dead]))

    async def depose() -> None:
        while True:
            status = await s.clients.status(s.some(s.pod.live(), 1)[0])
            if status and (leader := status.groups[group.id].leader) >= 0:
                await s.do(s.pod.pause, processes([leader]))
                await asyncio.sleep(REPLACE_AFTER_S / 4)
                await s.do(s.pod.bring_back, processes([leader]))

    async with s.meanwhile(depose()):
        await s.await_status("replaced", lambda g: g.id != group.id or dead not in g.memories)


@act
async def clocks_wrong_by_an_hour(s: Stage) -> None:
    """Every process's is, and a minority of the hosts', while one fresh process leads all."""
    s.record.skews.append(Skew(s.clients.now()))
    for what, servers in ("process", s.pod.servers), ("memory", minorities(s)):
        by_ms = s.rng.choice((HOUR_MS, HOUR_MS, -HOUR_MS))
        await s.do(s.pod.fault, "skew", "--what", what, "--pick", ids(servers), f"--by-ms={by_ms}")
    await most_stop(s)
    await s.do(s.pod.kill, processes(s.pod.servers))
    s.record.skews.append(Skew(s.clients.now()))
    await s.do(s.pod.bring_back, processes(s.some(s.pod.servers, 1)))
    await s.demand()
    await s.linger(2)
    await s.do(
        s.pod.bring_back, set(s.pod.killed)
    )  # Or the undoing would start them, unknown to us.
    await s.do(s.pod.fault, "undo")


async def log_ahead(s: Stage) -> None:
    """The last act. All hosts' clocks are ahead and then set right, so the log is ahead of them."""
    start, everyone = s.clients.now(), set(s.pod.servers)

    async def follow() -> None:
        while True:
            call = await s.clients.read(s.some(s.pod.live(), 1)[0], 0, list(range(s.record.groups)))
            epochs = (answer.epoch for answer in call.answers if answer.outcome == DECIDED)
            s.clients.newest = max([s.clients.newest, *epochs])
            await asyncio.sleep(0.05)

    # From now on neither a tick nor the epoch of a harm can be told by the time.
    s.record.skews.append(Skew(start, ahead_s=AHEAD_S))
    s.harm(everyone, start).over = start + 10 * AHEAD_S
    async with s.meanwhile(follow()):
        by_ms = f"--by-ms={AHEAD_S * 1000}"
        await s.do(s.pod.fault, "skew", "--what", "memory", "--pick", "all", by_ms)
        far = start + AHEAD_S
        await s.await_status("ahead", lambda group: s.record.tick(group.settled_epoch) > far)
        await s.do(s.pod.fault, "undo")
        await s.await_status("known to be ahead", lambda group: group.ahead_ms > 0)
        await most_stop(s)
        await s.linger(2)
        await takes_a_move(s)


async def takes_a_move(s: Stage) -> None:
    shard, deadline = s.record.shards - 1, s.clients.now() + PATIENCE_S
    while s.clients.now() < deadline:
        primaries = {shard: s.some(s.record.candidates[shard], 1)[0]}
        call = await s.clients.propose(s.pod.servers[0], s.clients.epoch() + 3, primaries, False)
        if [answer.value for answer in call.answers] == list(call.asked):
            return
        await asyncio.sleep(0.05)
    raise s.stuck("progress", "a log that is ahead of time took no move")
