"""Acts in which operators drain and stop servers as rivals, or restart every daemon."""
from time import monotonic as now, sleep
from changes import leaders_restart
from nemeses import act
from record import Wait, Window


@act()
def rival_drains(s):
    """All members of one group are drained at once, as leaders die. Each that exits with 0 is stopped, and stays away."""
    rivals = list(s.group().memories)
    before = {group.id: set(group.memories) for group in s.status.groups}
    s.harm("drain", "server", rivals)
    with leaders_restart(s):
        children = [s.pod.spawn("server drain", server, "--wait=5") for server in rivals]
    for child in children:
        child.communicate()
    stopped = {server for server, child in zip(rivals, children) if not child.returncode}
    print(f"{'':12}of {rivals}, {sorted(stopped)} may stop", flush=True)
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
    s.command("restart end")
    window.end = now()
