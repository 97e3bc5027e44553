"""Acts in which processes, memories, links, power and clocks fail, one kind at a time."""

import struct
import threading
from concurrent.futures import wait
from time import monotonic as now, sleep

from pod import ids
from record import Window
from rules.calls import CALL_BOUND_S
from stage import act, on_disk


@act()
def calm(s):
    s.linger(2, 3)


@act()
def majority(s):
    """More than half of the processes, and perhaps a minority of the memories."""
    count = len(s.pod.servers)
    s.strike(s.rng.choice(["kill", "pause"]), "process", s.some(count // 2 + 1, count - 1))
    s.strike(s.rng.choice(["kill", "pause"]), "memory", s.rng.choice([[], s.minorities()]))
    s.demand()
    s.linger()


@act()
def lone_survivor(s):
    survivor, *others = s.rng.sample(s.pod.servers, len(s.pod.servers))
    s.strike(s.rng.choice(["kill", "pause"]), "process", others)
    s.demand()
    s.linger()


@act()
def lone_fresh(s, survivor=None):
    """Every process dies, and one, often the last leader, starts with an empty disk, perhaps over bare majorities of memories."""
    s.strike("kill", "process", s.pod.servers)
    s.strike("kill", "memory", s.rng.choice([[], s.minorities()]))
    s.linger(0, 1)
    survivor = s.rng.choice([s.group().leader, *s.some(1, 1)]) if survivor is None else survivor
    s.pod.damage(("process", survivor), "empty", s.rng)
    s.revive("process", [survivor])
    s.greet([survivor])
    s.demand()
    s.linger()


@act()
def quick_restart(s):
    """Processes are back before anyone could miss them, and owe answers from their first moment."""
    for _ in range(3):
        leaders = {g.leader for g in s.status.groups}
        victims = s.rng.choice(
            [s.some(1, 2), s.clients.owners[:1], s.rng.sample(sorted(leaders), 1)]
        )
        s.strike("kill", "process", victims, keeps_steady=True)
        for server in victims if s.rng.random() < 0.5 else ():
            s.pod.damage(("process", server), "empty", s.rng)
        s.revive("process", victims, keeps_steady=True)
        s.greet(victims)


@act()
def stale_leaders(s):
    """Leaders are paused, with their writes held or with calls waiting for them, and wake up deposed."""
    s.fault("hold", "process", [s.group().leader], s.rng.choice([150, 400, 900]))
    for _ in range(2):
        s.health_lack()
        if (group := s.group()).leader in s.pod.live() and len(s.pod.live()) > 1:
            s.strike("pause", "process", [group.leader])
            s.linger(0.05, 1)
            s.pester(group.leader, s.groups_of(group))
            sleep(0.03)
            s.revive("process", s.rng.choice([[], [group.leader]]))


@act()
def stuck_loops(s):
    """Only the main loops of processes stand still, while their other threads run: a leader's, and then all but one."""
    for victims in [s.group().leader], s.some(len(s.pod.servers) - 1, 0):
        harms = [s.harm("pause", "process", [server]) for server in victims]
        with s.pod.stuck_loops(victims):
            s.demand()
            s.pester(victims[0], s.all_groups)
            s.linger()
            s.unsteady()
            for harm in harms:
                harm.undone = now()
        s.recover()


@act()
def no_majority(s):
    group = s.group()
    s.strike(s.rng.choice(["kill", "pause"]), "memory", s.starve(group))
    s.starved(group)
    for server in group.leader, *s.some(2, 2):
        s.pester(server, s.all_groups)
    s.demand(s.all_groups - s.groups_of(group))
    s.linger(1, 2)


@act()
def false_majority(s):
    """Blank machines answer in the place of most of a cell's memories, until the true ones are back."""
    victims = s.starve(group := s.group())
    s.strike("kill", "server", victims)
    for server in victims:
        s.pod.swap_machine(server)
    s.revive("server", victims)
    s.starved(group)
    s.pester(s.rng.choice(victims), s.groups_of(group))
    s.linger(2, 3)
    s.strike("kill", "memory", victims)
    for server in victims:
        s.pod.swap_machine(server)


@act()
def first_folders(s):
    """Most of a cell's machines are reinstalled with sound files in `memory/first`, and an operator runs `tenure begin`. The pod has
    begun, so none of them may vote. Then the true machines are back."""
    victims = s.starve(group := s.group())
    s.strike("kill", "server", victims)
    for server in victims:
        s.pod.save_copy(server)
        s.pod.swap_machine(server)
        (s.pod.work / f"copy-{server}").rename(s.pod.folder(("memory", server)) / "first")
    s.revive("server", victims)
    s.starved(group)
    s.linger()
    s.pod.spawn("begin").communicate()
    s.pester(s.rng.choice(victims), s.groups_of(group))
    s.linger(2, 3)
    s.strike("kill", "memory", victims)
    for server in victims:
        s.pod.swap_machine(server)


@act()
def amnesia(s):
    """Every memory of a group loses its disk in turn, so only repair can keep the history."""
    members = s.rng.sample(list(s.group().memories), s.status.replicas)
    while victims := members[: s.minority]:
        del members[: s.minority]
        for server in victims:
            s.pod.save_copy(server)
        sleep(0.6)
        s.strike("kill", s.rng.choice(["memory", "server"]), victims)
        for server in victims:
            s.pod.damage(("memory", server), s.rng.choice(["empty", "old", "old"]), s.rng)
        s.recover()
        sleep(1.5)  # Status shows the pod map's log "as it was about a second ago".
        s.wait("heals", s.health_lack)
    s.strike("kill", "memory", victims := s.some(1, 1))
    s.pod.damage(
        ("memory", victims[0]),
        s.rng.choice(["empty", "corrupt"]) if s.minority > 1 and not s.is_rotten else "empty",
        s.rng,
    )
    s.is_rotten = True  # Rot may lie unseen until the scrub comes round, so a run has it on one memory at most.


@act()
def torn_writes(s):
    s.fault(
        "tear",
        "memory",
        s.rng.sample(list(s.group().memories), s.rng.randint(1, s.status.replicas)),
        600,
    )


@act()
def cuts(s):
    """Whichever way a pod is cut in two, one side has a majority of each group."""
    group = s.group()
    side = s.rng.choice(
        [[group.leader], s.cell(group)[: len(s.pod.servers) - 1], s.some(1, len(s.pod.servers) - 1)]
    )
    links, one_way = s.rng.choice(["both", "messages", "memory"]), s.rng.random() < 0.3
    print(f"{'':12}{links} of {ids(side)}{' one way' * one_way}", flush=True)
    s.cut(side, links, one_way)
    s.demand()
    s.linger()
    s.demand()


@act(on_disk)
def slow_disks(s):
    slow = s.switch(
        "slow-disk",
        "memory",
        s.rng.choice([s.pod.servers, s.cell(s.group()), s.minorities()]),
        f"--by-ms={s.rng.choice([60, 200, 500])}",
    )
    s.strike("kill", "process", s.rng.choice([[], [s.group().leader]]))
    s.demand(steady=False)
    s.linger()
    s.unswitch(slow)
    s.demand()


@act(on_disk)
def put_off(s):
    """Disks are slow, and then die or are well again. Calls with no deadline then span groups of which some cannot decide."""
    group, other = s.group(), s.group()
    victims = s.rng.sample(list(other.memories), s.minority)
    slow = s.switch("slow-disk", "memory", victims, "--by-ms=1000")
    sleep(2.5)
    s.strike("kill", "memory", victims[:1] + s.starve(group))
    s.starved(group)
    s.unswitch(slow)
    s.starved(group)
    wait(
        [call for server in s.some(3, 3) for call in s.pester(server, {group.id, other.id})],
        CALL_BOUND_S + 2,
    )


@act()
def hang(s):
    s.switch("hang", "memory", s.minorities())
    s.strike("kill", "process", sorted({g.leader for g in s.status.groups}))
    s.demand()
    s.linger()


@act(lambda s: len(s.pod.servers) > s.status.replicas)
def replaced(s):
    """A memory stays dead until a spare has its place, while leaders change."""
    if len(cell := s.cell(group := s.group())) > s.status.replicas:
        # Only a spare of the victim's own zone is sure to give no zone a majority.
        zones = [s.status.servers[server].zone for server in cell]
        has_mate = [m for m in group.memories if zones.count(s.status.servers[m].zone) > s.minority]
        if not has_mate:
            return
        s.strike("kill", "server", victim := [s.rng.choice(has_mate)])
        s.linger()
        s.strike(
            "kill",
            "process",
            leader := [s.rng.choice([server for server in cell if [server] != victim])],
        )
        s.revive("process", leader)
        s.wait("heals", lambda: s.health_lack(victim))


@act()
def blackout(s):
    s.strike("kill", "server", s.pod.servers)
    s.linger(0, 1)
    for half, server in s.rng.sample(
        programs := [program for program in s.pod.down if program[1] in s.pod.servers],
        len(programs),
    ):
        s.revive(half, [server])


def cut_power(s, absent):
    s.strike("kill", "server", absent)
    for server in absent:
        s.pod.witness(server).unlink()
    if rest := [server for server in s.pod.servers if server not in absent]:
        s.fault("power", "server", rest, 300)


def allows_one_absent(s):
    return s.minority == 1 or s.args.rollbacks < s.minority


@act(lambda s: on_disk(s) and allows_one_absent(s))
def power_cut(s):
    """All come back, or all but one of each cell, who stays away beyond `replace_after_ms`."""
    cut_power(
        s,
        s.rng.choice([[], s.minorities(s.minority - 1) * (s.minority > 1)])[
            : max(1, s.minority - 1)
        ],
    )
    s.demand()


@act(on_disk)
def vouch(s):
    """Only a bare majority of some group comes back, and an operator vouches for the disks."""
    cut_power(s, s.rng.sample(list(s.group().memories), s.minority))
    demand_with_vouches(s)


def demand_with_vouches(s, steady=True):
    done = threading.Event()

    def insist():
        while not done.wait(1):
            s.pod.spawn("vouch", ids(s.pod.live()), "--confirm").communicate()

    (operator := threading.Thread(target=insist)).start()
    try:
        s.demand(steady=steady)
    finally:
        done.set()
        operator.join()


@act(lambda s: on_disk(s) and not allows_one_absent(s))
def power_cut_by_default(s):
    """With `rollbacks` at a minority, all come back, or all but one, for whom the others are vouched for."""
    cut_power(s, absent := s.rng.sample(list(s.group().memories), s.rng.choice([0, 1])))
    demand_with_vouches(s) if absent else s.demand()


@act(lambda s: on_disk(s) and s.minority > 1 and not allows_one_absent(s))
def old_minority(s):
    """A minority of a group's disks come back from a power cut as old copies. With `rollbacks` at a minority, the group must wait
    for a further machine that stays away beyond `replace_after_ms`, and then lose nothing."""
    absent, *victims = s.rng.sample(list(s.group().memories), s.minority + 1)
    s.strike("kill", "memory", victims)
    for server in victims:
        s.pod.save_copy(server)
    s.recover()
    s.linger()
    waiting = frozenset(g.id for g in s.status.groups if absent in g.memories)
    cut_power(s, s.pod.servers)
    for server in victims:
        s.pod.damage(("memory", server), "old", s.rng)
    s.revive("server", [server for server in s.pod.servers if server != absent])
    s.record.starved.append(Window(s.label, now(), waiting))
    s.linger(6, 7)


@act()
def clocks(s):
    """Any processes' clocks and a minority of the hosts' are wrong, while leaders restart."""
    for what, servers in ("process", s.some(1, len(s.pod.servers))), ("memory", s.minorities()):
        for part in servers[::2], servers[1::2]:
            s.switch(
                "skew",
                what,
                part,
                f"--by-ms={s.rng.choice([-1, 1]) * s.rng.choice([150, 5000, 3600000])}",
            )
    s.demand()
    s.linger()
    s.rng.choice([quick_restart, lone_survivor])(s)


@act()
def suspended(s):
    """A machine stands still, and so does its monotonic clock. It goes on, and is then the only one with a process."""
    server, *others = s.rng.sample(s.pod.servers, len(s.pod.servers))
    (file := s.pod.dir / f"servers/{server}/lost-time").write_bytes(bytes(8))
    s.strike("kill", "server", [server])
    s.recover()
    s.strike("pause", "server", [server])
    sleep(seconds := s.rng.uniform(1.5, 4))
    with open(file, "r+b") as lost:
        lost.write(struct.pack("q", int(seconds * 1e9)))
    s.revive("server", [server])
    s.demand()
    s.strike("kill", "process", others)
    s.demand()
    s.linger()
    s.recover()
    s.strike("kill", "server", [server])
    file.unlink()


@act()
def log_ahead(s):
    """Most hosts' clocks are ahead for a moment, so the log stays ahead of time for twice as long."""
    ahead = s.switch(
        "skew",
        "memory",
        s.rng.choice([s.pod.servers, s.cell(s.group())]),
        "--by-ms=2000",
        name="ahead",
    )
    sleep(0.7)
    s.unswitch(ahead)
    s.strike("kill", "process", s.some(1, 2))
    s.demand(steady=False)
    s.wait(
        "progress",
        lambda: max(s.clients.newest) > s.record.epoch_at(now()) and "the log stays ahead of time",
    )
