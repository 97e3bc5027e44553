"""Each act begins with full sets, and leaves its faults for the stage to undo."""
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from time import monotonic as now, sleep
import tenure
from pod import ids, until

ACTS = {}


def act(function):
    ACTS[function.__name__] = function
    return function


def some(s, least, most):
    return s.rng.sample(s.founders, s.rng.randint(least, most))


def linger(s, least=0, most=2):
    sleep(s.rng.uniform(least, most))


def leaders(s):
    with suppress(tenure.Error):
        known = [group.leader for group in s.client.status().groups if group.leader in s.founders]
        return s.rng.sample(known, min(len(known), 1))
    return []


def blow(s, spared=()):
    what = s.rng.choice(["process", "daemon", "daemon", "machine", "machine", "memory"])
    victims = set(s.rng.choice([some(s, 1, 2), leaders(s)])) - set(spared)
    s.strike(s.rng.choice(["kill", "pause"]), what, victims)
    linger(s, 0.1, 1.5)
    s.revive(what, victims)


@contextmanager
def blows(s, count=3, spared=()):
    with ThreadPoolExecutor(1) as pool:
        striking = pool.submit(lambda: [blow(s, spared) for _ in range(count)])
        yield
        striking.result()


@act
def one_death(s):
    """Nothing else fails, so the pod owes the excusal. The shards without data show that, since their daemons ask for nothing."""
    sleep(1.5)
    s.look()
    (victim,), before = some(s, 1, 1), s.sets
    asks = {server for server, options in s.options.items() if options["drops_the_dead"]}
    keepers = {server for server, options in s.options.items() if options["keeps_sets"]}
    owed = [
        shard
        for shard, one in before.items()
        if shard not in s.homes and victim in one["servers"]
        if len(rest := set(one["servers"]) - {victim}) >= s.args.min_copies
        if rest <= keepers & set(s.founders) and not rest <= asks
    ]
    s.strike("kill", s.rng.choice(["daemon", "process", "machine"]), [victim])

    def lack():
        left = [shard for shard in owed if victim in s.sets[shard]["servers"]] if s.look() else owed
        return left and f"server {victim} stays in the sets of {left}"

    if owed:
        s.note("owed", lack=until(lack, 10))


@act
def many_deaths(s):
    for _ in range(s.rng.randint(1, 3)):
        what = s.rng.choice(["daemon", "process", "machine"])
        s.strike("kill", what, some(s, 1, len(s.founders) // 2))
        linger(s, 0, 1)
    linger(s)


@act
def storm(s):
    for _ in range(6):
        blow(s)


@act
def pauses(s):
    """Deposed primaries and stale leaders wake up."""
    for what in "machine", "process", "daemon":
        s.strike("pause", what, victims := {*some(s, 1, 2), *leaders(s)})
        linger(s, 0.3, 2.5)
        s.revive(what, victims)
        linger(s, 0, 0.5)


@act
def bad_disk(s):
    """One server's daemon comes back with a blank or an old disk, while others fail too."""
    (victim,) = some(s, 1, 1)
    others = set(some(s, 0, len(s.founders))) - {victim}
    is_together = s.rng.random() < 0.5
    s.strike("kill", "daemon", {victim} | (others if is_together else set()))
    disk = s.work / f"{victim}.disk"
    lines = disk.read_text().split("\n")[:-1]
    kept = s.rng.choice([0, s.rng.randint(0, len(lines)), len(lines) * 9 // 10])
    disk.write_text("".join(line + "\n" for line in lines[:kept]))
    s.revive("daemon", [victim])
    linger(s, 0, 1)
    s.strike("kill", "daemon", others)
    for server in others:
        linger(s, 0, 0.4)
        s.revive("daemon", [server])


@act
def cuts(s):
    links = s.rng.choice(["both", "both", "messages", "memory"])
    side = s.rng.choice([leaders(s), []]) or some(s, 1, len(s.founders) // 2)
    s.note("fault", how="cut", what=links, servers=side)
    s.pod.switch(
        "cut", f"--pick=ids:{ids(side)}", "--links", links, *s.rng.choice([[], ["--one-way"]])
    )
    linger(s, 0.3, 1.5)
    s.strike("kill", "daemon", some(s, 0, 2))
    linger(s, 0.5, 2)


@act
def drain(s):
    drained = some(s, 1, 1)
    with blows(s):
        s.command("server drain", *drained, "--force", "--wait=5")
    until(lambda: not s.command("server undrain", *drained), 30, 1)


@act
def failback(s):
    with blows(s):
        linger(s, 0.5, 1.5)
        s.command("rebalance", "--confirm")


@act
def replace(s):
    (victim,) = some(s, 1, 1)
    s.strike("kill", "machine", [victim])
    (s.work / f"{victim}.disk").unlink()
    began = now()
    with blows(s, 2, [victim]):
        is_done = s.command("server replace", victim, "--wait=20")
    if not is_done:
        until(lambda: not s.command("server replace", victim, "--wait=20"), 30, 1)
    s.note("replaced", server=victim, begin=began)
    for half in "process", "memory":
        if s.pod.is_running((half, victim)):
            s.pod.down.pop((half, victim), None)
    s.command("server undrain", victim)


def relist(s, shards, servers):
    s.note("listed", shards=list(shards))
    lists = (f"{shard}={ids([*servers, *some(s, 2, 2)])}" for shard in shards)
    s.command("shards", *lists, "--force", "--wait=8")


def to_list(s):
    return range(s.args.stored, (s.args.stored + s.args.shards) // 2)[:20]


@act
def lists(s):
    with blows(s):
        for _ in range(2):
            relist(s, to_list(s), [])


@act
def add_and_remove(s):
    guest = max(s.pod.entries) + 1
    if not s.command("server add", "--count=1"):
        return
    s.revive("daemon", [guest])
    sleep(1)
    relist(s, to_list(s), [guest])
    with blows(s):
        is_done = s.command("server remove", guest, "--wait=10")
    if is_done or not until(lambda: not s.command("server remove", guest, "--wait=10"), 40, 1):
        s.strike("kill", "machine", [guest])
        s.pod.removed.add(guest)
        s.pod.adopt()


@act
def births_and_deaths(s):
    with blows(s):
        for _ in range(30):
            created = [shard for shard, one in s.sets.items() if one["born"]]
            with suppress(tenure.Error):
                if created and s.rng.random() < 0.4:
                    shard = s.rng.choice(created)
                    s.client.delete_shard(shard, s.sets.pop(shard)["born"])
                else:
                    number = s.args.shards + s.rng.randrange(24)
                    s.shards.add(number)
                    s.client.create_shard(some(s, 3, 4), number=number)
            linger(s, 0, 0.15)
            s.look()


@act
def proposals(s):
    with blows(s):
        for _ in range(12):
            shards = s.rng.sample(range(s.args.shards), 24)
            values = {n: tenure.Value(s.rng.choice(s.sets[n]["servers"]), 1) for n in shards}
            with suppress(tenure.Error):
                epoch = s.client.coming_epoch() + s.rng.choice([0, 1, 2, 5])
                s.client.propose(epoch, values, at_once=s.rng.random() < 0.8)
            linger(s, 0, 0.3)
    sleep(1.2)


@act
def announced_restart(s):
    sleep(1.5)
    if not s.command("restart begin", "--for=5m"):
        return
    sleep(1)
    s.look()
    began, waves, what = now(), s.rng.choice([1, 2, 4]), s.rng.choice(["process", "daemon"])
    for wave in range(waves):
        s.strike("kill", what, s.founders[wave::waves])
        linger(s, 0.5, 1.2)
        s.revive(what, s.founders[wave::waves])
        linger(s, 0.5, 1)
    s.look()
    s.note("restart", begin=began)
    until(lambda: not s.command("restart end"), 30, 1)


def propose_in_doubt(s):
    if not s.look():
        return "the pod does not answer"
    waiting = {n: one for n, one in s.sets.items() if s.primaries[n] == tenure.NO_PRIMARY}
    waiting = {n: one for n, one in waiting.items() if one["in_doubt"]}
    with suppress(tenure.Error):
        values = {n: tenure.Value(s.rng.choice(one["servers"])) for n, one in waiting.items()}
        losses = {n: one["lost_through"] for n, one in waiting.items()}
        if waiting:
            s.client.propose(s.client.coming_epoch() + 1, values, lost_through=losses)
    return waiting


@act
def recovery(s):
    """A server is excused, and then most memories lose their disks. More servers die while the shards are in doubt."""
    status = s.client.status()
    victims = s.rng.sample(list(s.rng.choice(status.groups).memories), 3)
    s.strike("kill", "daemon", some(s, 1, 1))
    linger(s, 0.5, 1.2)
    s.strike("kill", "memory", victims)
    for server in victims:
        s.pod.damage(("memory", server), "empty", s.rng)
    s.revive("machine", s.pod.servers)
    sleep(3)
    word = f"--map-is-newest={len(s.pod.servers)}"
    until(lambda: not s.command("recover", "--confirm", "--without-vouch", word), 30, 1)
    s.strike("kill", "daemon", some(s, 1, 1))
    propose_in_doubt(s)
    s.strike("kill", "daemon", some(s, 1, 1))
    linger(s, 1, 2)
    s.revive("daemon", s.founders)
    until(lambda: propose_in_doubt(s), 30, 0.5)
    s.note("resumed")
    s.command("resume", "--confirm", "--force")
