"""Acts in which operators drain and stop servers as rivals, or restart every daemon."""
from contextlib import contextmanager
from time import monotonic as now, sleep
from changes import leaders_restart, set_as_primary
from nemeses import act
from record import DECIDED, NARROWED, NOBODY, Wait, Window


@contextmanager
def wide_sets(s):
    """Sets that are narrowed at random give nearly every server a last copy, and no drain would pass."""
    keeps_sets, s.clients.keeps_sets = s.clients.keeps_sets, False
    shards = s.clients.of_kind[NARROWED][:12]
    rows = s.clients.ask("Read", s.clients.server(), shards, 0, True) if keeps_sets else []
    for shard, (outcome, _, (primary, _)) in zip(shards, rows):
        if outcome == DECIDED and primary != NOBODY:
            others = [server for server in s.clients.founders if server != primary]
            set_as_primary(s, primary, shard, [primary, *s.rng.sample(others, s.rng.randint(1, 2))])
    try:
        yield
    finally:
        s.clients.keeps_sets = keeps_sets


@act()
def rival_drains(s):
    """All members of one group are drained at once, as leaders die. Each that exits with 0 is stopped, and stays away."""
    rivals = list(s.group().memories)
    before = {group.id: set(group.memories) for group in s.status.groups}
    s.harm("drain", "server", rivals)
    with wide_sets(s):
        with leaders_restart(s):
            children = [s.pod.spawn("server drain", server, "--wait=20") for server in rivals]
        for child in children:
            print(f"{'':12}{child.communicate()[0].splitlines()[-1][:160]}", flush=True)
    stopped = {server for server, child in zip(rivals, children) if not child.returncode}
    if stopped:
        s.strike("kill", "server", sorted(stopped))
        begin, settles = now(), s.demand()
        lack = None if settles else f"epochs or shards stopped with the drained {sorted(stopped)}"
        s.record.waits.append(Wait("drained_can_stop", s.label, begin, now(), lack))
        s.linger(3, 5)
        s.recover()
        moved = [g.id for g in s.status.groups if before[g.id] & stopped - set(g.memories)]
        lack = f"groups {moved} replaced some of {sorted(stopped)}" if moved else None
        s.record.waits.append(Wait("drained_keep_places", s.label, begin, now(), lack))
    s.harm("drain", "server", rivals)
    s.command("server undrain", *rivals)


@act()
def announced_restart(s):
    """Every process restarts, and often its memory host: all at once, or in waves."""
    what = s.rng.choice(["process", "server"])
    servers = s.rng.sample(list(s.pod.servers), len(s.pod.servers))
    waves = s.rng.choice([1, 1, 2, 4])
    s.unsteady()
    s.command("restart begin", "--for=10m")
    s.record.restarts.append(window := Window(s.label, now(), s.all_groups))
    sleep(3 * s.record.epoch_s)
    for wave in range(waves):
        s.strike("kill", what, servers[wave::waves])
        s.linger(0, 0.6)
        s.revive(what, servers[wave::waves])
        s.linger(0, 0.3)
    s.heal()
    asked = now()
    s.command("restart end")
    # The command waits for every server, ends the restart, and then waits for every group to know that.
    ends = [time for time in s.pod.logged('request="restart { }"') if time > asked]
    window.end = min(ends, default=now())
