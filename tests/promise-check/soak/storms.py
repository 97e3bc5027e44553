"""Acts in which faults overlap."""

from time import monotonic as now

from nemeses import allows_one_absent
from pod import ids, until
from stage import act, on_disk


@act()
def pile_up(s):
    """Several faults that stay. A group is owed if some live process reaches a majority of its memories, which are up and do not hang."""
    rng, count, walls, hung, deaf, begin = s.rng, len(s.pod.servers), [], [], False, now()
    for kind in rng.sample(
        [
            "processes",
            "cell",
            "memories",
            "cell's memories",
            "hang",
            "cut",
            "cut",
            "cut",
            "slow-disk",
            "skew",
        ],
        rng.randint(2, 4),
    ):
        group = s.group()
        some = rng.choice(
            [[group.leader], s.some(1, 1), s.cell(group)[: count - 1], s.some(1, count - 1)]
        )
        if kind in ("processes", "cell"):
            some = [
                server
                for server in (s.cell(group) if kind == "cell" else some)
                if server != s.pod.live()[-1]
            ]
            s.strike(how := rng.choice(["kill", "pause"]), "process", some)
        elif kind in ("memories", "cell's memories"):
            s.strike(
                how := rng.choice(["kill", "pause"]),
                "memory",
                some := s.minorities() if kind == "memories" else s.starve(group),
            )
        elif kind == "cut":
            s.cut(some, how := rng.choice(["both", "messages", "memory"]))
            walls, deaf = walls + [set(some)] * (how != "messages"), deaf or how != "memory"
        elif kind == "hang":
            s.switch(how := kind, "memory", some := (hung := s.minorities()))
        elif kind == "slow-disk":
            s.switch(kind, "memory", some, how := "--by-ms=100")
        else:
            s.switch(kind, "process", some, how := f"--by-ms={rng.randint(-10**6, 10**6)}")
        print(f"{'':12}{kind} {how} {ids(some)}", flush=True)
        s.linger(0, 0.5)
    if deaf and (walls or any(("memory", server) in s.pod.down for server in s.pod.servers)):
        s.is_split, s.harm("split", "server", s.pod.servers).begin = True, begin

    def reaches(process, memory):
        return (
            ("memory", memory) not in s.pod.down
            and memory not in hung
            and all((process in w) == (memory in w) for w in walls)
        )

    owed = frozenset(
        g.id
        for g in s.status.groups
        if any(sum(reaches(p, m) for m in g.memories) > s.minority for p in s.pod.live())
    )
    s.demand(owed, steady=False)
    s.linger()


@act(lambda s: len(s.pod.servers) <= 40)
def grow_in_storms(s):
    """Servers are added in one storm and removed in another. Each change is left to finish by itself."""
    guests = list(range(first := max(s.pod.entries) + 1, first + s.rng.choice([2, 5, 8])))
    s.harm("add", "server", guests)
    adding = s.pod.spawn("server add", f"--count={len(guests)}", f"--wait={s.args.patience:.0f}")
    until(
        lambda: s.pod.adopt()
        or not all(s.pod.is_running((half, g)) for g in guests for half in ("process", "memory")),
        10,
        0.01,
    )
    storm(s, 3)
    s.recover()
    adding.communicate()
    s.end_doubts()
    s.harm("remove", "server", guests)
    s.pod.removed.update(guests)
    s.pod.adopt()
    removing = s.pod.spawn("server remove", ids(guests), f"--wait={s.args.patience:.0f}")
    storm(s, 3)
    s.heal()
    removing.communicate()
    s.command("server remove", ids(guests))
    s.dismiss(guests)


@act(lambda s: on_disk(s) and s.minority > 1 and allows_one_absent(s))
def power_storm(s):
    """A storm in which machines lose power again and again, and one disk keeps coming back empty or old, as `rollbacks = 1` allows."""
    s.pod.save_copy(victim := s.rng.choice(s.group().memories))

    def reboot():
        s.strike(
            "kill",
            "server",
            servers := s.rng.choice([s.pod.servers, s.some(1, len(s.pod.servers))]),
        )
        for server in servers:
            s.pod.witness(server).unlink(missing_ok=True)
        if victim in servers:
            s.pod.damage(("memory", victim), s.rng.choice(["old", "old", "empty"]), s.rng)
        s.revive("server", s.rng.sample(servers, len(servers) - s.rng.choice([0, 0, 1])))

    storm(s, 7, reboot)


@act()
def storm(s, seconds=6, worse=None):
    """Faults that overlap, with no care for majorities. No disk loses anything, so afterwards all is owed."""
    rng, end, count = s.rng, now() + seconds, len(s.pod.servers)
    s.harm("storm", "server", s.pod.servers)
    while now() < end:
        choice = rng.random()
        if worse and rng.random() < 0.25:
            worse()
        if choice < 0.4:
            s.strike(
                rng.choice(["kill", "pause"]),
                rng.choice(["process", "process", "memory", "server"]),
                s.some(1, count // 3),
            )
        elif choice < 0.75:
            s.revive(rng.choice(["process", "server"]), s.some(count // 2, count))
        elif len(s.switched) >= 2 or s.switched and choice < 0.82:
            s.unswitch(rng.choice(s.switched))
        else:
            some = s.some(1, count - 1)
            rng.choice(
                [
                    lambda: s.cut(
                        some, rng.choice(["both", "messages", "memory"]), rng.random() < 0.3
                    ),
                    lambda: s.switch("slow", "server", some, f"--by-ms={rng.choice([5, 50, 400])}"),
                    lambda: s.switch(
                        "slow-disk", "memory", some, f"--by-ms={rng.choice([50, 1000])}"
                    ),
                    lambda: s.switch("hang", "memory", some),
                    lambda: s.switch(
                        "skew", "process", some, f"--by-ms={rng.randint(-10**6, 10**6)}"
                    ),
                ]
            )()
        s.linger(0.02, 0.4)
