"""The faults. An act begins with a whole pod, and whatever it leaves is healed after it.

All stay within what the promises cover: at most a minority of any group forgets.
The pod map is no group, and a storm may take a majority of its memories.
"""

import asyncio

import grpc

from load import QUIET_SHARDS
from pod import memories, processes
from record import DECIDED, Skew
from stage import PATIENCE_S, Stage

DAMAGE = ("empty", "old", "scrambled")
# Sooner than this, a host's files may not have changed since they were copied.
COPY_IS_OLD_S = 1
FULL_REQUEST = 65_536  # Entries.
FLOODERS = 10
CELL = 8  # Servers.
ACTS = {}


def act(function):
    ACTS[function.__name__] = function
    return function


def ids(servers) -> str:
    return "ids:" + ",".join(map(str, sorted(servers)))


async def stop(s: Stage, programs) -> None:
    """Loudly or silently."""
    await s.do(s.rng.choice((s.pod.kill, s.pod.pause)), programs)


async def cut(s: Stage, servers, links: str, **terms) -> None:
    await s.do(
        s.pod.fault,
        "cut",
        "--what",
        "server",
        "--pick",
        ids(servers),
        "--links",
        links,
        *s.rng.choice(([], ["--one-way"])),
    )
    await s.linger(1)
    await s.demand(**terms)
    await s.do(s.pod.fault, "undo")


@act
async def lone_survivor(s: Stage) -> None:
    """One process is left, perhaps a newly started one, with a bare majority of memories."""
    survivor = s.some(s.pod.servers, 1)
    await stop(s, memories(m for cell in s.cells() for m in s.some(cell, s.minority)))
    await stop(s, processes(set(s.pod.servers) - set(survivor)))
    await s.demand()
    await s.do(s.pod.kill, processes(s.pod.servers))
    await s.do(s.pod.bring_back, processes(s.some(s.pod.servers, 1)))
    await s.demand()


@act
async def stale_leaders(s: Stage) -> None:
    """Leaders sleep through their own replacement, and wake to calls and to writes held back."""
    leaders = sorted({group.leader for group in s.status.groups})
    await s.do(s.pod.pause, processes(leaders[: s.record.servers - 1]))
    await s.demand()
    await s.linger()
    await s.do(s.pod.bring_back, set(s.pod.paused))
    for _ in range(2):
        await s.linger()
        await s.do(
            s.pod.fault,
            "hold",
            "--pick",
            f"leader:{s.group().id}",
            "--for-ms",
            s.rng.randint(100, 700),
        )


@act
async def leader_cut_off(s: Stage) -> None:
    leader = {s.group().leader}
    await cut(s, leader, "both", adrift=leader)


@act
async def memory_links_cut(s: Stage) -> None:
    servers = {s.group().leader, *s.some(s.pod.servers, s.minority - 1)}
    await cut(s, servers, "memory", adrift=servers)


@act
async def messages_split(s: Stage) -> None:
    """Each side has some of every cell, so one server must still answer for all, through memory."""
    side = [server for cell in s.cells() for server in s.some(cell, len(cell) // 2)]
    await cut(s, side, "messages", via=set(s.some(s.pod.servers, 1)))


@act
async def cell_unheard(s: Stage) -> None:
    await cut(s, s.rng.choice(s.cells()), "messages")


async def cuts_cross(s: Stage) -> None:
    """Messages are cut along one line and memory links along another, so reach is not transitive.

    Some servers then reach each other by neither, while a third reaches both. No side need have a
    majority, so progress is owed only afterwards. It is played only when it is named.
    """
    for links in s.rng.sample(("messages", "memory"), 2):
        side = s.some(s.pod.servers, s.rng.randint(1, len(s.pod.servers) // 2))
        how = "--links", links, *s.rng.choice(([], [], ["--one-way"]))
        await s.do(s.pod.fault, "cut", "--what", "server", "--pick", ids(side), *how)
        await s.linger(1)
    await stop(s, processes(s.some(s.pod.servers, s.rng.randint(0, len(s.pod.servers) // 2))))
    await s.linger(3)
    await s.do(
        s.pod.bring_back, s.pod.killed | s.pod.paused
    )  # Or `undo` would, unknown to the audit.
    await s.linger(1)
    await s.do(s.pod.fault, "undo")


@act
async def deposed_with_a_minority(s: Stage) -> None:
    """A leader is cut off with one memory fewer than it needs, and is read from all the while."""
    group = s.rng.choice([group for group in s.status.groups if group.leader in group.memories])
    side = {group.leader, *s.some(set(group.memories) - {group.leader}, s.minority - 1)}

    async def pester() -> None:
        while True:
            epoch = s.rng.choice((0, s.clients.epoch()))
            await s.clients.read(group.leader, epoch, [group.id])
            await asyncio.sleep(0.01)

    async with s.meanwhile(*(pester() for _ in range(4))):
        await cut(s, side, s.rng.choice(("both", "memory")), adrift=side)


@act
async def first_cell_lost(s: Stage) -> None:
    """The first cell stops with half the rest. Then it is cut."""
    first = s.cells()[0]
    rest = set(s.pod.servers) - first
    if rest:
        await stop(s, processes(first.union(s.some(rest, len(rest) // 2))))
        await s.demand()
        await s.do(s.pod.bring_back, s.pod.killed | s.pod.paused)
        await cut(s, first, "messages")


@act
async def rescuer_paused(s: Stage) -> None:
    """A dead cell's rescuer sleeps: briefly, through a second rescue, and as the cell returns."""
    if len(s.cells()) == 1:
        return
    group = s.group()
    cell = s.cells()[group.cell]

    async def pause_rescuer() -> list:
        await s.await_status(
            "rescued", lambda g: g.id != group.id or g.leader in set(s.pod.live()) - cell
        )
        rescuer = processes([s.status.groups[group.id].leader])
        await s.do(s.pod.pause, rescuer)
        return rescuer

    await stop(s, processes(cell))
    for most_s in (0.05, 0.1, 0.2, None):
        await s.demand()
        rescuer = await pause_rescuer()
        await (s.linger(most_s) if most_s else s.demand())
        await s.do(s.pod.bring_back, rescuer)
    await pause_rescuer()
    await s.do(s.pod.bring_back, processes(cell))
    await s.demand()


@act
async def machine_stands_still(s: Stage) -> None:
    """Every program is paused, and they wake a few at a time. Then again, and half never do."""
    everything = processes(s.pod.servers) + memories(s.pod.servers)
    for most_s, dying in ((0.15, 0), (1, 0), (0.3, s.record.servers // 2 + 1)):
        await s.do(s.pod.pause, everything)
        with s.outage(set(range(s.record.groups))):
            await s.linger(most_s)
        await s.do(s.pod.kill, processes(s.some(s.pod.servers, dying)))
        waking = s.rng.sample(sorted(s.pod.paused), len(s.pod.paused))
        for part in range(4):
            await s.do(s.pod.bring_back, waking[part::4])
            await s.linger(0.02)
        await s.demand()


@act
async def leader_oversleeps(s: Stage) -> None:
    """All processes sleep through the epochs for which a leader was proposed. It wakes first."""
    leaders = [s.status.groups[shard % s.record.groups].leader for shard in range(s.record.shards)]
    shards = [shard for shard, leader in enumerate(leaders) if leader in s.record.candidates[shard]]
    shards = [shard for shard in shards if shard not in s.record.narrowed]
    if not shards:
        return
    shard = s.rng.choice(shards)
    leader = leaders[shard]

    async def reign() -> tuple[int, int]:
        """Its ballot and the last epoch that it has sealed, or zeros."""
        status = await s.clients.status(leader)
        group = status and status.groups[shard % s.record.groups]
        return (group.ballot, group.settled_epoch) if group and group.leader == leader else (0, 0)

    async def seals(epoch: int) -> int:
        """Waits for that epoch under the same ballot. Returns the newest, or 0 if it has fallen."""
        deadline = s.clients.now() + PATIENCE_S
        while (now := await reign())[0] == ballot and s.clients.now() < deadline:
            if now[1] >= epoch:
                return now[1]
            await asyncio.sleep(0.01)
        return 0

    ballot, _ = await reign()
    if not ballot:
        return
    first = s.clients.epoch() + 6
    epochs = range(first, first + 4)
    calls = asyncio.gather(*(s.clients.propose(leader, e, {shard: leader}, False) for e in epochs))
    # No time would prove that they have arrived. But they are ahead of these calls on the same
    # connection, and it has since sealed two more epochs.
    sealed = await seals(1)
    in_time = sealed and 0 < await seals(sealed + 2) < first
    await s.do(s.pod.pause, processes(s.pod.servers))
    await asyncio.sleep(s.record.tick(epochs[-1] + 2) - s.clients.now())
    await s.do(s.pod.bring_back, processes([leader]))
    await calls
    if in_time and await seals(epochs[-1]):
        s.record.held += calls.result()


@act
async def stuttering_start(s: Stage) -> None:
    """Processes keep losing their cores as they start: first all of them, and then half."""
    for count in (s.record.servers, s.record.servers // 2 + 1):
        fresh = processes(s.some(s.pod.servers, count))
        await s.do(s.pod.kill, fresh)
        for _ in range(20):
            await s.do(s.pod.bring_back, [program for program in fresh if s.rng.random() < 0.4])
            await s.do(s.pod.pause, [program for program in fresh if s.rng.random() < 0.6])
            await s.linger(0.03)
        await s.do(s.pod.bring_back, fresh)
        await s.demand()


@act
async def restart_unseen(s: Stage) -> None:
    """All processes exit and return, so none sees another dead. Their tokens must still change."""
    if not s.record.early_failover:
        return
    quiet = range(s.record.shards - QUIET_SHARDS, s.record.shards)
    primaries = {shard: s.some(s.record.candidates[shard], 1)[0] for shard in quiet}
    call = await s.clients.propose(s.pod.servers[0], s.clients.epoch() + 3, primaries, False)
    await s.demand()
    await s.do(s.pod.pause, processes(s.pod.servers))
    await s.do(s.pod.kill, processes(s.pod.servers))
    await s.do(s.pod.bring_back, processes(s.pod.servers))
    await s.demand(dead_tags={a.value[1] for a in call.answers if a.outcome == DECIDED} - {0})


@act
async def shards_go_home(s: Stage) -> None:
    """After a mass failover an operator asks for a rebalance, until it is done."""
    await stop(s, processes(s.some(s.pod.servers, s.record.servers // 2)))
    await s.demand()
    await s.heal()
    away = [shard for shard in range(s.record.shards) if shard not in s.record.narrowed]
    deadline = s.clients.now() + PATIENCE_S
    while away and s.clients.now() < deadline:
        via = s.some(s.pod.servers, 1)[0]
        try:
            await s.clients.ask(via, "Rebalance", confirmed=True)
            lists = (await s.clients.ask(via, "GetCandidates", shards=away)).candidates
        except grpc.RpcError:
            lists = []
        homes = {shard: list(one.servers[:1]) for shard, one in zip(away, lists)}
        await s.linger(0.2)
        answers = (await s.clients.read(via, 0, away)).answers
        arrived = {
            shard
            for shard, (outcome, _, (primary, tag)) in zip(away, answers)
            if outcome == DECIDED and (tag != 0 or homes.get(shard) in ([], [primary]))
        }
        away = [shard for shard in away if shard not in arrived]
    if away:
        raise s.stuck("changes_finish", f"shards {away[:5]} did not go home")


def add_guests(s: Stage, count: int) -> range:
    """`tenure server add`. Guests never count among the pod's `servers`."""
    first = len(s.pod.description["servers"])
    guests, command = range(first, first + count), ("server add", f"--count={count}")
    s.pod.removed.update(guests)
    try:
        s.pod.run(*command, f"--wait={PATIENCE_S}")
    except RuntimeError as error:
        if not (s.map_may_be_lost and "the pod map's log has lost too much" in str(error)):
            raise
        print("            with --restart-map", flush=True)
        word = f"--map-is-newest={len(s.pod.servers)}"
        s.pod.run(*command, f"--wait={PATIENCE_S}", "--restart-map", word)
    return guests


def destroy(s: Stage, programs) -> None:
    """Kills programs of guests, one after another and for good."""
    for program in programs:
        s.pod.kill([program])


@act
async def guests_removed(s: Stage) -> None:
    """Groups move to a new cell, and back while processes die. At once its memories are gone."""
    if len(s.record.candidates[0]) == s.record.servers:
        return  # A guest could become a primary, which the rules would take for a breach.
    room = CELL * len(s.cells()) - s.record.servers
    guests = await s.command(add_guests, s, room + CELL)
    s.map_may_be_lost = False
    await s.linger(1)
    words = "server remove", f"{guests[0]}-{guests[-1]}", f"--wait={PATIENCE_S}"
    removal = asyncio.create_task(s.command(s.pod.run, *words, repeat=True))
    await s.linger(0.4)
    await s.do(destroy, s, processes(s.some(guests, s.rng.randint(1, len(guests)))))
    for _ in range(5):
        await stop(s, processes(s.some(s.pod.servers, s.record.servers // 2)))
        await stop(s, memories(m for cell in s.cells() for m in s.some(cell, s.minority)))
        await s.linger(0.2)
        await s.do(s.pod.bring_back, s.pod.killed | s.pod.paused)
        await asyncio.wait([removal], timeout=s.rng.uniform(0, 0.2))
        if removal.done():
            break
    await removal
    await s.do(destroy, s, memories(guests) + processes(guests))
    await s.do(s.pod.kill, processes(s.pod.servers))
    await s.do(s.pod.bring_back, processes(s.some(s.pod.servers, 1)))
    await s.demand()


@act
async def flood(s: Stage) -> None:
    """Clients that heed no pushback send one leader more than it takes, and then it stops."""
    group = s.group()
    shards = list(s.record.shards_of(group.id))
    copies, pushed_back = FULL_REQUEST // len(shards), asyncio.Event()

    async def flooder() -> None:
        while True:
            # Many share an epoch, so that it overflows however slowly they are sent.
            server, epoch = s.some(s.pod.servers, 1)[0], s.clients.epoch() // 8 * 8 + 8
            if s.rng.random() < 0.2:
                call = await s.clients.read(server, 0, shards, copies)
            else:
                primaries = {shard: s.some(s.record.candidates[shard], 1)[0] for shard in shards}
                at_once = s.rng.random() < 0.2
                call = await s.clients.propose(server, epoch, primaries, at_once, copies)
            if call.error == "RESOURCE_EXHAUSTED":
                pushed_back.set()
            await asyncio.sleep(0.05)

    async with s.meanwhile(*(flooder() for _ in range(FLOODERS))):
        try:
            await asyncio.wait_for(pushed_back.wait(), PATIENCE_S)
        except asyncio.TimeoutError:
            raise s.stuck(
                "floods_are_pushed_back", f"a flood of group {group.id} was never pushed back"
            ) from None
        await stop(s, processes([group.leader]))
        await s.demand()


@act
async def backup_under_fire(s: Stage) -> None:
    """As a backup begins, most processes stop, and a minority of each cell's memories."""
    start, file = s.clients.now(), s.pod.work / "pod.backup"
    saving = asyncio.create_task(s.command(s.pod.run, "backup", file, rule="backups_succeed"))
    await s.linger(0.05)
    await stop(s, memories(m for cell in s.cells() for m in s.some(cell, s.minority)))
    await stop(s, processes(s.some(s.pod.servers, s.record.servers // 2 + 1)))
    await saving
    s.backup = file, start, s.clients.epoch() + 3


@act
async def no_majority(s: Stage) -> None:
    """A cell is left one memory short, first under its old leader and then under a new one."""
    group = s.group()
    cell = s.cells()[group.cell]
    await stop(s, memories(cell - set(s.some(group.memories, s.minority))))
    with s.outage(s.groups_in(cell)):
        await asyncio.sleep(1)
        await stop(s, processes([group.leader]))
        await asyncio.sleep(0.7)


@act
async def one_copy_left(s: Stage) -> None:
    """A minority sleeps through some decisions, another forgets them, and all processes die."""
    chosen = memories(s.some(s.group().memories, 2 * s.minority))
    behind, forgetful = chosen[: s.minority], chosen[s.minority :]
    await s.do(s.pod.back_up, forgetful)
    await s.do(s.pod.kill, behind)
    await s.demand()
    await s.linger()
    await s.do(s.pod.kill, forgetful + processes(s.pod.servers))
    for memory in forgetful:
        await s.do(s.pod.damage, memory, s.rng.choice(DAMAGE), s.rng)


@act
async def false_majority(s: Stage) -> None:
    """Those that slept and those that forgot are a majority, and nobody else answers."""
    group = s.group()
    chosen = memories(s.some(group.memories, s.minority + 1))
    behind, forgetful = chosen[1:], chosen[0]
    await s.do(s.pod.kill, behind)
    await s.do(s.pod.back_up, [forgetful])
    await s.demand()
    await asyncio.sleep(COPY_IS_OLD_S)
    await s.linger()
    cell = s.cells()[group.cell]
    await s.do(s.pod.kill, memories(cell) + processes(s.pod.servers))
    await s.do(s.pod.damage, forgetful, s.rng.choice(("old", "old", "empty")), s.rng)
    with s.outage(s.groups_in(cell)):
        await s.do(s.pod.bring_back, chosen + processes(s.pod.servers))
        await asyncio.sleep(1.5)


@act
async def every_disk_replaced(s: Stage) -> None:
    """A minority at a time, trusting the status for when it is safe to go on."""
    servers = s.some(s.group().memories, s.record.replicas)
    for first in range(0, len(servers), s.minority):
        if first:
            await s.heal()
        batch = memories(servers[first : first + s.minority])
        await s.do(s.pod.kill, batch)
        for memory in batch:
            await s.do(s.pod.damage, memory, s.rng.choice(("empty", "scrambled")), s.rng)


@act
async def torn_writes(s: Stage) -> None:
    """All of a group's memories die in mid-write, and its leader soon after."""
    group = s.group()
    tearing = asyncio.create_task(
        s.do(
            s.pod.fault, "tear", "--what", "memory", "--for-ms", 700, "--pick", ids(group.memories)
        )
    )
    await s.linger()
    await s.do(s.pod.kill, processes([group.leader]))
    await tearing


@act
async def blackout(s: Stage) -> None:
    """Everything stops: by a power cut if every write is synced, and otherwise by SIGKILL."""
    if s.durability == "disk":
        await s.do(s.pod.fault, "power", "--what", "server", "--pick", "all", "--for-ms", 300)
    else:
        await s.do(s.pod.kill, memories(s.pod.servers) + processes(s.pod.servers))


@act
async def witnesses_lost(s: Stage) -> None:
    """Memories lose power. If they sync, all of a group's do, and it must wait for the last."""
    group = s.group()
    absent, *rest = s.some(group.memories, s.record.replicas)
    await s.do(s.pod.kill, memories([absent]))
    await s.do(
        s.pod.fault,
        "power",
        "--what",
        "memory",
        "--for-ms",
        100,
        "--pick",
        ids(rest if s.durability == "disk" else rest[: s.minority]),
    )
    if s.durability == "disk":
        with s.outage({group.id}):
            await asyncio.sleep(1.5)


@act
async def late_and_early(s: Stage) -> None:
    """A leader's clock is wrong, and other servers are slow."""
    s.record.skews.append(Skew(s.clients.now()))
    await s.do(
        s.pod.fault,
        "skew",
        "--pick",
        ids([s.group().leader]),
        f"--by-ms={s.rng.choice((-2000, 2000))}",
    )
    await s.do(
        s.pod.fault,
        "slow",
        "--what",
        "server",
        "--by-ms",
        s.rng.choice((10, 60, 300)),
        "--pick",
        ids(s.some(s.pod.servers, s.minority)),
    )
    await s.linger(1)
    await s.demand()
    await s.do(s.pod.fault, "undo")


@act
async def wrong_from_the_start(s: Stage) -> None:
    """A running process ignores a step of its clock, so this one starts anew, and comes to lead."""
    group = s.group()
    cell = s.cells()[group.cell]
    wrong = processes([min(cell)])
    s.record.skews.append(Skew(s.clients.now()))
    by_ms = s.rng.choice((-2000, 2000))
    await s.do(s.pod.fault, "skew", "--pick", ids([min(cell)]), f"--by-ms={by_ms}")
    await s.do(s.pod.kill, wrong)
    await s.do(s.pod.bring_back, wrong)
    await s.heal()
    await stop(s, processes({s.status.groups[group.id].leader} - {min(cell)}))
    await s.demand()
    await s.linger(1)
    await s.do(
        s.pod.bring_back, set(s.pod.killed)
    )  # Or the undoing would start them, unknown to us.
    await s.do(s.pod.fault, "undo")


@act
async def storm(s: Stage) -> None:
    """Anything stops and starts, too fast for a takeover or a repair to finish."""
    everything = processes(s.pod.servers) + memories(s.pod.servers)
    forgetful = memories(m for cell in s.cells() for m in s.some(cell, s.minority))
    await s.do(s.pod.back_up, forgetful)
    forgot = set()
    for _ in range(40):
        chosen = s.rng.sample(everything, s.rng.randint(1, len(everything) // 4))
        await stop(s, chosen)
        for memory in sorted(s.pod.killed.intersection(chosen, forgetful)):
            await s.do(s.pod.damage, memory, s.rng.choice(DAMAGE), s.rng)
            forgot.add(memory)
            s.map_may_be_lost |= len(forgot) > s.minority
        await s.linger(0.05)
        away = sorted(s.pod.killed | s.pod.paused)
        await s.do(s.pod.bring_back, [program for program in away if s.rng.random() < 0.6])
        await s.linger(0.05)
