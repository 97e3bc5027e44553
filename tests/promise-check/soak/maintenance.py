"""Acts in which operators drain and stop servers as rivals, or restart every daemon."""
from contextlib import contextmanager
from time import monotonic as now, sleep
from changes import leaders_restart, set_as_primary
from stage import Stuck, act
from record import DECIDED, NARROWED, NOBODY, Drains, Wait, Window


@contextmanager
def wide_sets(s, rivals):
    """Sets that are narrowed at random give nearly every server a last copy, and no drain would pass.
    So each gets one or two more than `min_copies`. A rival shares its shards with other rivals, so that not all of them may go.
    """
    keeps_sets, s.clients.keeps_sets = s.clients.keeps_sets, False
    shards = s.clients.of_kind[NARROWED]
    rows = s.clients.ask("Read", s.clients.server(), shards, 0, True) if keeps_sets else []
    for shard, (outcome, _, (primary, _)) in zip(shards, rows):
        if outcome == DECIDED and primary != NOBODY:
            others = sorted(set(rivals if primary in rivals else s.clients.founders) - {primary})
            count = min(len(others), s.record.min_copies + s.rng.randint(0, 1))
            servers = [primary, *s.rng.sample(others, count)]
            if s.args.serve:
                s.clients.daemons[primary].set(shard, servers)
            elif not s.args.examples:
                set_as_primary(s, primary, shard, servers)
    try:
        yield
    finally:
        s.clients.keeps_sets = keeps_sets


def candidates(s):
    """By shard, of those that not every server may serve."""
    shards, rows = range(s.clients.total), []

    def lack():
        rows[:] = s.clients.ask("GetCandidates", s.rng.choice(s.pod.live()), shards)
        return not (rows and all(rows)) and "the candidates cannot be read"

    if not s.wait("progress", lack):
        raise Stuck
    return {shard: frozenset(servers) for shard, (_, servers) in zip(shards, rows) if servers}


def drain_one(s, rivals):
    """Every rival may be refused while leaders die. In a pod that is well, one that leaves every set `min_copies` must pass."""
    s.command("server undrain", *rivals)
    s.recover()
    sets = [servers for servers in candidates(s).values() if len(servers) <= s.record.min_copies]
    spare = [server for server in rivals if not any(server in servers for servers in sets)][:1]
    if spare:
        s.harm("drain", "server", spare)
        s.command("server drain", *spare)
    return set(spare)


@act()
def rival_drains(s):
    """All members of one group are drained at once, as leaders die. Each that exits with 0 is stopped, and stays away."""
    rivals = list(s.group().memories)
    before = {group.id: set(group.memories) for group in s.status.groups}
    s.harm("drain", "server", rivals)
    with wide_sets(s, rivals):
        with leaders_restart(s):
            children = [s.pod.spawn("server drain", server, "--wait=20") for server in rivals]
        for child in children:
            print(f"{'':12}{child.communicate()[0].splitlines()[-1][:160]}", flush=True)
        stopped = {server for server, child in zip(rivals, children) if not child.returncode}
        stopped = stopped or drain_one(s, rivals)
        s.record.drains.append(Drains(now(), frozenset(rivals), frozenset(stopped), candidates(s)))
    if stopped:
        # A drain whose command gave up waiting may be in force all the same.
        s.command("server undrain", *(set(rivals) - stopped))
        s.record.drained.append(window := Window(s.label, now(), s.all_groups, frozenset(stopped)))
        s.strike("kill", "server", sorted(stopped))
        begin, settles = now(), s.demand()
        lack = None if settles else f"epochs or shards stopped with the drained {sorted(stopped)}"
        s.record.waits.append(Wait("drained_can_stop", s.label, begin, now(), lack))
        s.linger(3, 5)
        s.recover()
        moved = [g.id for g in s.status.groups if before[g.id] & stopped - set(g.memories)]
        lack = f"groups {moved} replaced some of {sorted(stopped)}" if moved else None
        s.record.waits.append(Wait("drained_keep_places", s.label, begin, now(), lack))
        window.end = now()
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
