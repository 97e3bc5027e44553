"""Acts in which more is lost than the promises cover, and what an operator does about it: recoveries, backups and restores."""
import json
from concurrent.futures import ThreadPoolExecutor
from time import monotonic as now, sleep
from clients import Clients
from disks import spoil
from stage import Stuck, act, on_disk
from pod import Pod, ids, until
from record import DECIDED, NOBODY, TAGGED, Loss, Restore, Wait, Window


def word(s):
    """The operator's, that the pod map is the newest."""
    return f"--map-is-newest={len(s.pod.servers)}"


def rows_in(output):
    return [row for line in output.splitlines() if line.startswith("[") for row in json.loads(line)]


def tenure_recover(s, groups, *flags, meanwhile=lambda: None):
    """By group, what the command said."""
    if s.is_asked_for_epoch:
        flags += (f"--after-epoch={max(s.record.epoch_at(now()), *s.clients.newest)}",)
    child = s.pod.spawn("recover", ids(groups), "--json", word(s), *flags)
    meanwhile()
    s.complaint = child.communicate()[0]
    s.is_asked_for_epoch |= "or has lost its files" in s.complaint
    for switched in list(s.switched) if "Set the clocks right" in s.complaint else ():
        s.unswitch(switched)  # The operator does as the refusal says.
    return {row["group"]: row for row in rows_in(s.complaint)}


def try_without_the_word(s, groups):
    """The pod map's log has no quorum, so a recovery must be refused with no word of the operator's, and with a wrong one."""
    for flags in [], [f"--map-is-newest={len(s.pod.servers) + 1}"]:
        child = s.pod.spawn("recover", ids(groups), "--json", "--confirm", *flags)
        output = child.communicate()[0]
        is_done = any(row["done"] for row in rows_in(output))
        lack = f"`tenure recover {' '.join(flags)}` says: {output[-300:]}" if is_done else None
        s.record.waits.append(Wait("asks_the_operator", s.label, now(), now(), lack))
        if is_done:
            raise Stuck


def also_lost_in(row):
    """No act damages old history unseen, so epochs that are merely unread excuse nothing."""
    spans = (span for span in row.get("also_lost", ()) if not span["unread"])
    return tuple((int(span["first"]), int(span["last"])) for span in spans)


def doubt_of(s, group):
    """The `lost_through` that GetCandidates gives, if the group answers."""
    rows = s.clients.ask("GetCandidates", s.rng.choice(s.pod.live()), [group], deadline=1)
    return s.clients.doubts.get(group, 0) if rows and rows[0] else None


def end_the_wait(s, losses):
    """Does as the documents say: a data path proposes primaries for the shards that have sets, and an operator resumes the others.
    Until then the pod must name nobody by itself: see `withheld_after_a_loss`. Afterwards it owes every shard a primary.
    """
    clients = s.clients
    shards = [shard for shard in range(clients.total) if shard % s.record.groups in losses]

    def look():
        """By shard, its primary and its candidates' version and servers. None if the groups do not answer."""
        server = s.rng.choice(s.pod.live())
        rows, sets = (clients.ask(method, server, shards) for method in ("Read", "GetCandidates"))
        if rows and sets and all(sets) and all(row[0] == DECIDED for row in rows):
            return {shard: (row[2][0], *held) for shard, row, held in zip(shards, rows, sets)}

    def propose():
        if (found := look()) is None:
            return "the groups do not answer"
        live = set(clients.serving())
        vacant = {
            shard: sorted(live & set(servers))
            for shard, (primary, version, servers) in found.items()
            if primary == NOBODY and version and live & set(servers)
        }
        if vacant:
            values = [(s.rng.choice(servers), next(clients.tags)) for servers in vacant.values()]
            clients.ask("Propose", clients.server(), vacant, clients.current() + 2, False, values)
        return vacant and f"{vacant} stay vacant"

    def resume():
        if (found := look()) is None:
            return "the groups do not answer"
        without_sets = [shard for shard, (_, version, _) in found.items() if not version]
        if not without_sets:
            return None
        for loss in losses.values():
            loss.resumed = min(loss.resumed, now())
        child = s.pod.spawn("resume", ids(without_sets), "--confirm")
        output = child.communicate()[0]
        return child.returncode and f"`tenure resume` says: {output[-300:]}"

    s.wait("progress", lambda: look() is None and "the groups do not answer")
    tagged = [shard for shard in shards if s.record.kind(shard) == TAGGED]
    for at_once in False, True:  # These know of no loss, so they must not end the wait.
        values = clients.values(tagged, sure=True)
        clients.by_library("Propose", tagged, clients.current() + 2, at_once, values)
    sleep(3)  # A pod that names primaries by itself has time to show that.
    s.wait("named_after_a_loss", propose)
    s.wait("named_after_a_loss", resume)


@act()
def recovery(s):
    """Most of a group's disks are lost, perhaps with decisions that the survivors missed. One memory may be away until it is over.
    The operator looks, and confirms, while survivors fail their reads or processes die."""
    s.clients.keeps_sets = (
        False  # A recovery may take back the last changes of a set, so none is that young.
    )
    floor = list(s.clients.newest)
    members = s.rng.sample(list(s.group().memories), s.status.replicas)
    victims, spared = members[: s.minority + 1], members[s.minority + 1 :]
    for server in victims:
        s.pod.save_copy(server)
    sleep(2)
    if not s.wait("heals", s.health_lack):
        raise Stuck
    hit = {g.id for g in s.status.groups if set(victims) <= set(g.memories)}
    survivors = sorted({m for g in hit for m in s.status.groups[g].memories} - set(victims))
    before, begin = {g: s.clients.doubts.get(g, 0) for g in hit}, now()
    s.strike("kill", "memory", laggards := s.rng.choice([[], spared[:1], spared, spared]))
    s.linger(0.3, 1)
    s.strike("kill", s.rng.choice(["memory", "server"]), victims)
    s.strike("kill", "memory", away := s.rng.choice([[], victims[:1], spared[1:2]]))
    print(f"{'':12}[{ids(laggards)}] lag, and [{ids(away)}] stay away", flush=True)
    for server in victims:
        s.pod.damage(("memory", server), s.rng.choice(["empty", "empty", "old"]), s.rng)
    s.revive("server", sorted(set(members) - set(away)))
    map_members = set(s.status.map_log.memories)
    if hit and 2 * len(map_members & set(victims)) > len(map_members):
        s.linger()
        try_without_the_word(s, hit)
    twists = ["nothing", "reads fail", "processes die"]
    recover_groups(s, hit, floor, before, begin, victims, twists, survivors, away)


def put_back_old_copies(s, meanwhile):
    """On every memory, and with no witness. At least one process of each cell is only paused, and the others are dead.
    Returns the `floor`, `before` and `begin` of `recover_groups`."""
    s.clients.keeps_sets = False
    floor = list(s.clients.newest)
    sleep(2)
    if not s.wait("heals", s.health_lack):
        raise Stuck
    s.strike("kill", "memory", s.pod.servers)
    for server in s.pod.servers:
        s.pod.save_copy(server)
    s.revive("memory", s.pod.servers)
    s.demand(steady=False)
    s.linger(1, 2)
    before, begin = {g: s.clients.doubts.get(g, 0) for g in s.all_groups}, now()
    s.strike("pause", "process", s.pod.servers)
    s.strike("kill", "memory", s.pod.servers)
    restarting = [
        server
        for cell in s.cells()
        for server in s.rng.sample(cell, s.rng.choice([0, len(cell) - 1]))
    ]
    s.strike("kill", "process", restarting)
    meanwhile([server for server in s.pod.servers if server not in restarting])
    for server in s.pod.servers:
        s.pod.damage(("memory", server), "old", s.rng)
        s.pod.witness(server).unlink()
    s.revive("memory", s.pod.servers)
    if not s.wait(
        "heals",
        lambda: [server for server in s.pod.servers if not s.pod.witness(server).exists()],
        "these memories do not start: ",
    ):
        raise Stuck
    return floor, before, begin


@act(on_disk)
def old_copies(s):
    """Processes run on, but each leader has stepped down before the copies start. So every group must refuse."""

    def leaders_among(servers):
        with ThreadPoolExecutor(len(servers)) as pool:  # With no leaders, a Status takes a second.
            return [
                server
                for server, status in zip(servers, pool.map(s.clients.status, servers))
                if not status or any(group.leader == server for group in status.groups)
            ]

    def let_leaders_step_down(paused):
        s.revive("process", paused)
        s.wait("heals", lambda: leaders_among(paused), "these lead without memories: ")
        s.strike("pause", "process", paused)

    loss = put_back_old_copies(s, let_leaders_step_down)
    s.revive("process", s.pod.servers)
    recover_groups(s, set(s.all_groups), *loss, s.pod.servers, ["nothing"])


@act(on_disk)
def leaders_among_old_copies(s):
    """Leaders wake among the copies, often with one copy of each cell ahead of the rest. A leader that refills that one from its own
    log goes on. No loss is recorded for such a group, so `kept` and `one_value` ask for all that it ever reported.
    """
    began = now()
    loss = put_back_old_copies(s, lambda paused: None)
    late = [
        server
        for cell in s.cells()
        for server in s.rng.sample(cell, s.rng.choice([0, len(cell) - 1]))
    ]
    s.strike("pause", "memory", late)
    s.revive("process", s.pod.servers)
    s.linger(0, 0.2)
    s.revive("memory", late)
    woken, floor, hit = now(), s.clients.current() + 1, set()

    def undecided():
        if not (status := s.clients.status(s.clients.server())):
            return "no Status"
        hit.update(group.id for group in status.groups if group.needs_recovery)
        return [g.id for g in status.groups if g.id not in hit and g.settled_epoch <= floor]

    if not s.wait("recovery_keeps", undecided, "these neither go on nor ask for a recovery: "):
        raise Stuck
    print(f"{'':12}groups [{ids(s.all_groups - hit)}] go on", flush=True)

    def without_refill():
        return [
            group
            for group in s.all_groups - hit
            if max(s.pod.logged(f"event=memory_went_back group={group} "), default=0) < began
        ]

    s.wait("recovery_keeps", without_refill, "these go on though no leader refilled a copy: ")
    s.record.starved.append(Window(s.label, woken, frozenset(hit), end=now()))
    recover_groups(s, hit, *loss, s.pod.servers, ["nothing"])


def recover_groups(s, hit, floor, before, begin, victims, twists, survivors=(), away=()):
    """The groups that were `hit` at `begin` refuse. They had settled `floor`, and `before` has their earlier losses."""
    s.record.starved.append(Window(s.label, now(), frozenset(hit)))
    losses, s.is_asked_for_epoch = {}, False

    def look():
        for group, row in tenure_recover(s, hit).items():
            if row["possible"]:
                known = int(row["known_through"])
                losses[group] = Loss(
                    group, begin, floor[group], known, known, int(row["lost_through"])
                )
                losses[group].also_lost = also_lost_in(row)
        return sorted(hit - set(losses)) and s.complaint[-400:]

    if hit and until(look, 5):  # It may rightly wait for the memory that is away.
        s.revive("server", away)
    if not s.wait("recovery_keeps", lambda: hit and look(), "no recovery is offered: "):
        raise Stuck
    s.linger()  # The groups must go on refusing, since a preview changes nothing.
    s.unsteady()
    s.record.losses += losses.values()
    owed, twist = set(hit), s.rng.choice(twists)
    print(f"{'':12}{ids(victims)} are lost to groups {ids(hit)}; meanwhile {twist}", flush=True)

    def confirm(meanwhile=lambda: None):
        for group, row in (
            tenure_recover(s, owed, "--confirm", meanwhile=meanwhile) if owed else {}
        ).items():
            loss = losses[group]
            if row["possible"] or row["done"]:  # Each confirmation has a preview of its own.
                loss.also_lost = also_lost_in(row)
            if row["done"]:
                loss.known_through, loss.lost_through, loss.end = (
                    int(row["known_through"]),
                    int(row["lost_through"]),
                    now(),
                )
                owed.remove(group)
            elif (doubt := doubt_of(s, group)) not in (
                None,
                before[group],
            ):  # It was done, and the answer was lost.
                loss.lost_through, loss.end = doubt, now()
                owed.remove(group)
        return owed and s.complaint[-400:]

    def kill_processes():
        s.linger(0.02, 0.3)
        s.strike("kill", "process", s.some(len(s.pod.servers) // 2, len(s.pod.servers) - 1))

    if twist == "reads fail":
        spoil(s, s.rng.choice([survivors, survivors[:1]]), ["fail-read"])
        confirm()
        s.pod.mend_disks()
    elif twist == "processes die":
        confirm(kill_processes)
        s.revive("process", s.pod.servers)
    if not s.wait("recovery_keeps", confirm, "the recovery is not done: "):
        raise Stuck
    s.linger(0, 1)
    s.revive("server", s.pod.servers)
    if hit:
        end_the_wait(s, losses)
    s.demand(steady=False)
    s.wait(
        "doubt_is_told",
        lambda: [g for g in hit if doubt_of(s, g) != losses[g].lost_through],
        "GetCandidates lacks the loss of groups ",
    )
    s.clients.keeps_sets = True

    def map_lack():
        if s.health_lack() and s.status.map_log.needs_restart:
            s.pod.spawn(
                "server undrain", s.clients.founders[0], "--restart-map", word(s)
            ).communicate()
        return s.health_lack()

    if not s.wait("heals", map_lack):
        raise Stuck


def back_up(s, meanwhile=lambda: None):
    """The first backup is full, and so is one after a recovery. The others go on from the last."""
    file = s.pod.work / f"backups/{len(s.backups)}.backup"
    file.parent.mkdir(exist_ok=True)
    is_full = not s.backups or any(loss.end > s.backups[-1][0] for loss in s.record.losses)
    words, tries = [file, *([] if is_full else ["--since", s.backups[-1][1]])], []

    def lack():
        tries.append(now())
        child = s.pod.spawn("backup", *words)
        if len(tries) == 1:
            meanwhile()
        output = child.communicate()[0]
        return (
            child.returncode and f"`tenure backup` exits with {child.returncode}: {output[-300:]}"
        )

    if s.wait("backups_succeed", lack):
        s.backups.append((tries[-1], file))


@act()
def backups(s):
    """Two, as most processes and a minority of the memories stop or fail."""

    def strike():
        s.linger(0, 0.05)
        s.strike(s.rng.choice(["kill", "pause"]), "process", s.some(1, len(s.pod.servers) - 1))
        if s.rng.random() < 0.5:
            s.strike(s.rng.choice(["kill", "pause"]), "memory", s.minorities())
        else:
            spoil(s, s.minorities(), ["fail-read"])

    back_up(s, strike)
    s.linger()
    back_up(s)


def restore(s):
    """Makes a pod of the last backup, beside the original, and records what it says of the past."""
    (begin, file), record = s.backups[-1], s.record
    s.label, pod, clients = "restore", Pod(s.pod.tenure.parent, s.pod.work / "restored"), None
    pod.work.mkdir()
    try:
        (child := pod.spawn("restore", file)).communicate()
        lack = None if child.returncode else "`tenure restore` needs no --after-epoch"
        record.waits.append(Wait("asks_the_operator", s.label, now(), now(), lack))
        if lack:
            return
        after = max(s.clients.newest)
        for child in (
            pod.spawn(*words)
            for words in (
                ["restore", file, "--after-epoch", after],
                ["up", "--detach", "--after-epoch", after] + ["--stand-ins"] * s.args.keepalive,
            )
        ):
            output = child.communicate()[0]
            record.waits.append(
                Wait(
                    "backups_succeed",
                    s.label,
                    now(),
                    now(),
                    child.returncode and output[-400:] or None,
                )
            )
            if child.returncode:
                return
        pod.removed = set(s.pod.removed)
        pod.adopt()
        clients = Clients(pod, s.args, daemons=False)
        shards, last, deadline = (
            range(clients.total),
            record.epoch_at(begin) + 80,
            now() + 2 * s.args.patience,
        )

        def ask(method, *args, is_due=lambda shard: True):
            def lack():
                rows = clients.ask(
                    method, clients.server(), shards, *args, deadline=10, wait_for_ready=True
                )
                return not rows or any(
                    is_due(shard) and (not row or method == "Read" and row[0] != DECIDED)
                    for shard, row in zip(shards, rows)
                )

            until(lack, deadline - now(), 0.2)

        settled = [
            max(
                (
                    e
                    for stream in record.streams
                    for time, early, g, e, _ in stream.news
                    if g == group and not early and time < begin
                ),
                default=0,
            )
            for group in range(record.groups)
        ]

        def read(epoch):
            ask(
                "Read",
                epoch,
                is_due=lambda shard: epoch <= settled[shard % record.groups]
                and not record.is_given_up(shard, epoch),
            )

        ask("Read", 0)
        ask("GetCandidates")
        for epoch in last - 90, last - 75, last:
            clients.ask(
                "Propose", clients.server(), shards, max(1, epoch), True, [(0, 1)] * len(shards)
            )
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(read, range(1, last + 1)))
        ask("Read", 0)
        calls = list(clients.record.calls)
        newest = (row for c in calls if c.method == "Read" and not c.epoch for row in c.answers)
        first = min((row.epoch for row in newest if row.outcome == DECIDED), default=0)
        record.restores.append(Restore(begin, calls, after, first, dict(clients.doubts)))

        def vacant():
            rows = clients.ask("Read", clients.server(), shards)
            return not rows or [i for i, row in enumerate(rows) if row[2][0] == NOBODY][:8]

        pod.spawn("resume", "--confirm", "--force").communicate()
        start, found = now(), until(vacant, s.args.patience)
        lack = found and f"these shards have no primary after `tenure resume`: {found}"
        record.waits.append(Wait("named_after_a_loss", s.label, start, now(), lack))
        record.waits.append(
            Wait(
                "no_crash",
                s.label,
                now(),
                now(),
                pod.crashed() and f"ended by themselves: {pod.crashed()}" or None,
            )
        )
    finally:
        if clients:
            clients.close()
        pod.stop()
