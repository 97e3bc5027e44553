"""Acts in which operators add, drain and replace servers, and storage daemons or copies of machines come and go."""

import itertools
from time import monotonic as now

from nemeses import lone_fresh, quick_restart
from pod import ids
from record import Wait, Window
from stage import act


@act(lambda s: len(s.pod.servers) <= 40)
def grow(s):
    """A new cell takes groups while processes die; old ones read through their first maps; a newcomer is left alone; it all goes back."""
    first, harm = max(s.pod.entries) + 1, s.harm("add", "server", ())
    guests = list(range(first, first + 8))
    s.strike("kill", "process", absent := s.some(1, 2))
    s.command("server add", "--count=8")
    harm.servers = frozenset(guests)
    for server in absent:
        s.pod.damage(("process", server), "empty", s.rng)
    s.return_late(absent)
    s.recover()
    quick_restart(s)
    s.recover()
    lone_fresh(s, s.rng.choice([guests, s.clients.founders])[-1])
    s.recover()
    s.end_doubts()
    s.harm("remove", "server", guests)
    s.strike("kill", "process", absent := s.rng.sample(s.clients.founders, 2))
    s.pod.removed.update(guests)
    s.command("server remove", ids(guests))
    s.dismiss(guests)
    s.return_late(absent)


@act()
def reshard(s):
    first, total, chosen = (
        s.clients.total,
        s.clients.total + s.rng.randint(1, 30),
        s.rng.sample(s.clients.founders, 2),
    )
    s.strike(s.rng.choice(["kill", "pause"]), "process", s.some(0, len(s.pod.servers) // 2))
    s.record.added.append((now(), first, total))
    s.record.candidates.update(
        {shard: frozenset(chosen if shard % 2 else ()) for shard in range(first, total)}
    )
    s.command(
        "shards",
        f"--total={total}",
        *[f"{shard}={ids(chosen)}" for shard in range(first, total) if shard % 2],
    )
    s.take_in(range(first, total))
    s.linger()


@act()
def rolling_restart(s):
    server = s.rng.choice(s.clients.founders)
    s.harm("drain", "server", [server])
    s.strike(
        "pause",
        "process",
        late := s.rng.sample(
            [other for other in s.pod.servers if other != server], s.rng.randint(0, 1)
        ),
    )
    s.command("server drain", server, "--force", "--for=0")
    s.record.drained.append(window := Window(s.label, now(), s.all_groups, frozenset([server])))
    s.strike("kill", "server", [server])
    s.linger(0, 0.5)
    s.revive("server", [server, *late])
    s.demand()
    s.linger()
    window.end = now()
    s.unsteady()
    s.command("server undrain", server)


@act(lambda s: s.args.keepalive)
def daemons(s):
    """Storage daemons hang, leave, or are followed by a new run while the old one still calls."""
    clients, replaced = s.clients, {}
    for server, how in zip(
        s.some(3, len(s.pod.servers) - 1), itertools.cycle(["restart", "hang", "leave"])
    ):
        s.harm(how, "daemon", [server])
        if how == "restart":
            replaced[server] = clients.daemons[server]
            clients.new_daemon(server)
        elif how == "leave":
            clients.daemons.pop(server).leave()
        else:
            clients.hung.add(clients.daemons[server])
    s.wait(
        "old_runs_end",
        lambda: [
            server for server, old in replaced.items() if "INVALID_ARGUMENT" not in str(old.error)
        ],
        "old daemons go on at servers ",
    )
    s.demand()
    s.linger()


def boot_again_and_again(s, server, config):
    """That machine is no server, so it is no harm either: the pod owes all that it owed before."""
    for _ in range(3):
        begin, found = now(), s.pod.boot(server, config, s.args.patience)
        s.record.waits.append(Wait("clones_are_dismissed", s.label, begin, now(), found))


@act()
def clones(s):
    """Copies of a leader and of a primary's server run beside them."""
    for server in s.group().leader, *s.clients.owners[:1]:
        boot_again_and_again(s, server, s.pod.copy_machine(server))


@act()
def replace_server(s):
    """An operator puts a blank machine in a server's place, and the old one comes back."""
    server = s.rng.choice(s.clients.founders)
    old_machine = s.pod.copy_machine(server)
    s.strike(
        "kill",
        "process",
        s.rng.sample([other for other in s.pod.servers if other != server], s.rng.randint(0, 2)),
    )
    s.strike("kill", "server", [server])
    s.harm("drain", "server", [server])
    for harm in (h for h in s.record.harms if h.how == "kill" and h.servers == {server}):
        harm.undone = min(harm.undone, now())  # The command starts the new machine.
    s.replace(server)
    del s.pod.down["process", server], s.pod.down["memory", server]
    s.recover()
    boot_again_and_again(s, server, old_machine)
