"""Acts in which disks fail, fill and hang, and history moves to archives."""
from time import monotonic as now
from clients import pb
from nemeses import allows_one_absent, cut_power, demand_with_vouches
from stage import act, on_disk
from pod import CannotTell, ids, until
from record import DECIDED

FAILURES = [
    ["fail-read"],
    ["fail-sync"],
    ["fail-write", "fail-sync"],
    ["fail-read", "fail-write", "fail-sync"],
]


def spoil(s, servers, faults):
    """Until the act is over. The faults are "full", or those of disk_faults.c."""
    print(f"{'':12}{' '.join(faults)} at {ids(servers)}", flush=True)
    for fault in faults:
        s.harm(fault, "memory", servers)
        s.pod.spoil(servers, fault)


def restart_processes(s):
    """Afterwards nothing comes from a cache."""
    s.strike("kill", "process", s.pod.servers)
    s.revive("process", s.pod.servers)


def read_old_epochs(s, through):
    shards = sorted(s.all_groups)
    owed = {epoch for epoch in (1, through // 2, through) if epoch > 0}

    def lack():
        for epoch in sorted(owed):
            rows = s.clients.ask(
                "Read", s.rng.choice(s.pod.live()), shards, epoch, wait_for_ready=True
            )
            if rows and all(
                row[0] == DECIDED or s.record.is_given_up(shard, epoch)
                for shard, row in zip(shards, rows)
            ):
                owed.remove(epoch)
        return sorted(owed)

    s.wait("bad_disks_hide_nothing", lack, "these epochs cannot be read: ")


@act()
def few_bad_disks(s):
    """A minority of disks fail, fill or hang, and the leaders die."""
    spoil(s, s.minorities(), s.rng.choice(FAILURES + [["full"], ["hang-sync"]]))
    s.linger()
    s.strike(
        "kill", "process", sorted({g.leader for g in s.status.groups})[: len(s.pod.servers) - 1]
    )
    s.demand(steady=False)
    read_old_epochs(s, s.since)


@act()
def files_vanish(s):
    """Under every running host, the journal or the witness is deleted, or the journal is replaced by an older. All are killed later."""
    for server in s.pod.servers:
        s.pod.save_copy(server)
    s.linger()
    s.harm("fail-write", "memory", s.pod.servers)
    for server in s.pod.servers:
        journal = s.pod.folder(("memory", server)) / "journal"
        old = s.pod.work / f"copy-{server}/journal"
        s.rng.choice([journal.unlink, s.pod.witness(server).unlink, lambda: old.rename(journal)])()
    s.linger()
    s.demand(steady=False)
    s.strike("kill", "server", s.pod.servers)
    s.revive("server", s.pod.servers)
    s.demand(steady=False)
    read_old_epochs(s, s.since)


@act(lambda s: s.minority > 1)
def absent_in_many_ways(s):
    """Each of a minority of a group's memories is of no use in a way of its own, and stays so. Then the leader may die."""
    group, ways = s.group(), ["hang", "pause", "cut", "full", "hang-sync", "hang-read"]
    for server, how in zip(
        s.rng.sample(list(group.memories), s.minority), s.rng.sample(ways, s.minority)
    ):
        print(f"{'':12}{how} {server}", flush=True)
        if how == "hang":
            s.switch(how, "memory", [server])
        elif how == "pause":
            s.strike(how, "memory", [server])
        elif how == "cut":
            s.cut([server], "memory")
        else:
            spoil(s, [server], [how])
    s.linger()
    s.strike("kill", "process", s.rng.choice([[], [group.leader]]))
    s.demand(steady=False)
    s.linger(3, 5)  # Beyond `replace_after_ms`, now and then.
    s.demand(steady=False)


@act()
def all_disks_fail(s):
    """For some seconds, in which hosts may restart or lose power. No byte is harmed, so afterwards all is owed."""
    faults = s.rng.choice(FAILURES)
    spoil(s, s.pod.servers, faults)
    s.linger()
    s.strike(
        "kill",
        "server",
        victims := s.rng.choice([[], s.minorities(), s.pod.servers, s.pod.servers]),
    )
    if on_disk(s) and s.rng.random() < 0.5:
        print(f"{'':12}and {ids(victims)} lose power", flush=True)
        for server in victims:
            s.pod.witness(server).unlink()
    s.revive("server", victims)
    s.linger(1.5, 2.5)


@act()
def full_disks(s):
    """All of them. New processes must still read history."""
    through = min(s.clients.newest)
    s.demand(steady=False)
    spoil(s, s.pod.servers, ["full"])
    s.linger()
    restart_processes(s)
    read_old_epochs(s, through)


@act(lambda s: on_disk(s) and s.minority > 1)
def power_cut_and_a_bad_disk(s):
    """Every machine comes back, but one disk is full, hangs or fails. With `rollbacks` at a minority, the others are vouched for."""
    cut_power(s, s.pod.servers)
    s.revive("memory", s.pod.servers)
    until(
        lambda: not all(s.pod.witness(server).exists() for server in s.pod.servers), s.args.patience
    )
    s.linger(1, 1.5)
    spoil(
        s,
        [s.rng.choice(s.group().memories)],
        s.rng.choice([["full"], ["hang-sync"], ["fail-sync"]]),
    )
    s.revive("process", s.pod.servers)
    s.demand(steady=False) if allows_one_absent(s) else demand_with_vouches(s, steady=False)
    read_old_epochs(s, s.since)


def lengthen_log(s, shards, is_long):
    """Writes these shards' sets again and again, outside the record."""
    servers, deadline = s.clients.founders[:16], now() + 2 * s.args.patience
    while not is_long():
        if now() > deadline:
            raise CannotTell("the log did not grow long enough to be archived")
        server = s.rng.choice(s.pod.live())
        if listed := s.clients.unrecorded(
            "GetCandidates", server, pb.GetCandidatesRequest(shards=shards)
        ):
            entries = [
                dict(shard=shard, version=one.version + step, servers=servers)
                for step in range(20)
                for shard, one in zip(shards, listed.candidates)
            ]
            s.clients.unrecorded(
                "SetCandidates", server, pb.SetCandidatesRequest(force=True, entries=entries)
            )


def archive_a_group(s):
    s.ballast = s.ballast or s.add_shards(100 * s.record.groups)[:: s.record.groups]
    group = s.status.groups[s.ballast[0] % s.record.groups]
    lengthen_log(s, s.ballast, lambda: all(s.pod.chunks(server) for server in group.memories))
    s.recover()
    return s.status.groups[group.id]


@act(lambda s: s.args.archive)
def full_disks_and_archives(s):
    """A memory with archived history comes back empty, and its disk fills during the refill. Then all fill, and new processes read history."""
    victim, through = s.rng.choice(archive_a_group(s).memories), min(s.clients.newest)
    s.strike("kill", "memory", [victim])
    s.pod.damage(("memory", victim), "empty", s.rng)
    s.revive("memory", [victim])
    s.linger(0.1, 0.6)
    spoil(s, [victim], ["full"])
    s.demand(steady=False)
    s.recover()
    spoil(s, s.pod.servers, ["full"])
    s.linger()
    restart_processes(s)
    read_old_epochs(s, through)


@act(lambda s: s.args.archive)
def archives(s):
    """A group's history moves to its archives. Then a minority of them fail or lose their files, or all fail for a while."""
    victims = s.rng.sample(list(archive_a_group(s).memories), s.minority)
    if s.rng.random() < 0.5:
        spoil(s, victims, ["fail-archive"])
    else:
        print(f"{'':12}{ids(victims)} lose their archives' files", flush=True)
        s.strike("kill", "memory", victims)
        for chunk in (chunk for server in victims for chunk in s.pod.chunks(server)):
            chunk.unlink()
        s.revive("memory", victims)
    restart_processes(s)
    s.demand(steady=False)
    read_old_epochs(s, s.since)
    s.recover()
    spoil(s, s.pod.servers, ["fail-archive"])
    restart_processes(s)
    s.demand(steady=False)
