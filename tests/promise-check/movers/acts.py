"""Each act begins with sets that equal their homes, and leaves its faults for the stage to undo."""
import importlib.util
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from time import sleep
import tenure
from pod import until
from tenure import tenure_pb2 as pb

spec = importlib.util.spec_from_file_location("kept", Path(__file__).parent / "../keepers/acts.py")
spec.loader.exec_module(kept := importlib.util.module_from_spec(spec))
some, linger, blows = kept.some, kept.linger, kept.blows
ACTS, NAMED = {}, {}


def act(function):
    ACTS[function.__name__] = function
    return function


def named(function):
    """An act that runs only if it is named. It stages a finding, or needs new ids and removals that move homes."""
    NAMED[function.__name__] = function
    return function


def listed(servers):
    return ",".join(map(str, servers))


def maybe_killed(s):
    return s.rng.choice([None, None, s.rng.uniform(0, 0.5)])


def rehome(s, count=30):
    homes = {shard: some(s, 2, 4) for shard in s.rng.sample(sorted(s.shards), count)}
    words = [f"{shard}={listed(servers)}" for shard, servers in homes.items()]
    is_done = s.command("shards", *words, "--wait=8", killed_after=maybe_killed(s))
    for shard, servers in homes.items():
        if is_done:
            s.wanted[shard] = [servers]
        elif shard in s.wanted:
            s.wanted[shard].append(servers)


def force(s, count=24, spared=()):
    """Shrinks, and resets to members. Each names the version that it saw, so none gives up a write."""
    if not s.look():
        return
    request = pb.SetCandidatesRequest(force=True)
    for shard in s.rng.sample(sorted(s.shards), count):
        one, resets = s.sets[shard], s.rng.random() < 0.5
        if not (members := [server for server in one["servers"] if server not in spared]):
            continue
        left = s.rng.sample(members, 1 if resets else s.rng.randint(1, len(members)))
        request.entries.add(shard=shard, version=one["version"], servers=left, reset=resets)
    seen = s.sets
    with suppress(tenure.Error):
        answer = s.client._call("SetCandidates", request, pb.SetCandidatesResponse)
        for entry, verdict in zip(request.entries, answer.verdicts):
            if verdict == pb.SetCandidatesResponse.DECIDED:
                kind = "decided_reset" if entry.reset else "decided_shrink"
                s.note(kind, shard=entry.shard, **seen[entry.shard])


def rehome_without(s, victim):
    s.look()
    for shard, one in s.sets.items():
        if victim in one["homes"]:
            s.wanted[shard] = [[home for home in one["homes"] if home != victim]]
    s.command("shards", *(f"{shard}={listed(homes)}" for shard, (homes,) in s.wanted.items()))


def sicken(s):
    for server in some(s, 1, len(s.founders)):
        sick = s.work / f"{server}.sick"
        sick.touch() if s.rng.random() < 0.6 else sick.unlink(missing_ok=True)


@act
def homes(s):
    with blows(s, 4):
        for _ in range(4):
            rehome(s)
            linger(s, 0, 1)


@act
def shrinks_and_resets(s):
    with blows(s, 4):
        for _ in range(8):
            force(s)
            linger(s, 0, 0.6)


@act
def resignations(s):
    with blows(s):
        for _ in range(4):
            sicken(s)
            linger(s, 0.3, 1.5)


@act
def all_at_once(s):
    with blows(s, 6):
        for _ in range(12):
            s.rng.choice([rehome, force, force, sicken])(s)
            linger(s, 0, 0.5)


def while_moving(other):
    def both(s):
        rehome(s, 60)
        other(s)

    ACTS[f"moving_with_{other.__name__}"] = both


for other in kept.bad_disk, kept.cuts, kept.pauses, kept.many_deaths, kept.drain, kept.proposals:
    while_moving(other)


def finish(s, command, *words):
    """Begins a command under faults, perhaps kills it half-way, and repeats it until it succeeds."""
    s.wanted.clear()
    with blows(s, 3, spared=words):
        is_done = s.command(command, *words, "--wait=15", killed_after=s.rng.expovariate(1))
        force(s, spared=words)

    def repeat():
        if s.command(command, *words, "--wait=15"):
            return None
        if command == "server replace" and words[0] in s.daemons:
            # A takeover may have kept only the drained server's copy.
            s.command("server undrain", words[0])
            sleep(3)
            s.command("server drain", words[0], "--force", "--wait=5", "--owner=movers")
        return f"{command} {words} fails"

    s.note("checked", lack=None if is_done else until(repeat, 45, 1))


def renew_servers(s, gone):
    s.pod.removed |= set(gone)
    s.pod.adopt()
    s.founders = list(s.pod.servers)
    s.publish()
    s.revive("daemon", [server for server in s.founders if server not in s.daemons])


def check_gone(s, server):
    until(lambda: not s.look(), 20)
    named = {n: one for n, one in s.sets.items() if server in one["servers"] + one["homes"]}
    s.note("checked", lack=named and f"server {server} is gone, and {str(named)[:400]}")


@named
def replace_under_a_new_id(s):
    (victim,) = some(s, 1, 1)
    rehome(s)
    linger(s)
    s.strike("kill", "machine", [victim])
    s.founders.remove(victim)
    s.publish()
    (s.work / f"{victim}.disk").unlink()
    finish(s, "server replace", victim)
    renew_servers(s, [victim])
    check_gone(s, victim)


@named
def replace_a_running_server(s):
    """The old machine's daemon stays up, and may be paused as a primary all through the change."""
    (victim,) = some(s, 1, 1)
    if not s.command("server drain", victim, "--force", "--wait=5", "--owner=movers"):
        return until(lambda: not s.command("server undrain", victim), 30, 1)
    rehome(s)
    finish(s, "server replace", victim)
    check_gone(s, victim)
    linger(s)
    s.strike("kill", "machine", [victim])
    renew_servers(s, [victim])


@named
def remove_a_dead_server(s):
    if not s.command("server add", "--count=1"):
        return
    renew_servers(s, [])
    (victim,) = some(s, 1, 1)
    s.strike("kill", "machine", [victim])
    s.founders.remove(victim)
    s.publish()
    finish(s, "server remove", victim)
    renew_servers(s, [victim])
    check_gone(s, victim)


@named
def add_rebalance_remove(s):
    if not s.command("server add", "--count=1"):
        return
    renew_servers(s, [])
    finish(s, "rebalance", "--copies", "--confirm")
    (victim,) = some(s, 1, 1)
    finish(s, "server remove", victim)
    check_gone(s, victim)
    s.strike("kill", "machine", [victim])
    (s.work / f"{victim}.disk").unlink()
    renew_servers(s, [victim])


def upgrade(s):
    """Release 0.5.0 stores lists, a replacement and shrunken sets. Its daemons then serve on under today's programs."""
    s.settle("the old start")
    for shard in range(0, 24):
        s.homes[shard] = [
            *s.homes[shard][:2],
            s.rng.choice(sorted({*s.founders} - {*s.homes[shard]})),
        ]
    (s.work / "homes.json").write_text(json.dumps(s.homes))
    s.strike("kill", "daemon", s.founders)
    s.revive("daemon", s.founders)
    s.settle("new lists for the old daemons")
    words = [f"{shard}={listed(s.homes[shard])}" for shard in range(0, 24)]
    until(lambda: not s.command("shards", *words, "--force", "--wait=15"), 30, 1)
    s.settle("old lists")
    kept.replace(s)
    s.settle("old replacement")
    sleep(3)
    s.strike("kill", "daemon", dead := some(s, 1, 1))
    sleep(4)
    s.look()
    before = s.sets
    s.strike("kill", "server", s.founders)
    s.pod.tenure = s.args.bin.resolve() / "tenure"
    s.pod.run("up", "--detach")
    s.pod.down.clear()
    s.note("upgraded")
    until(lambda: not s.look(), 30)
    for shard, homes in s.homes.items():
        now = s.sets[shard]
        is_wrong = set(now["homes"]) != set(homes)
        s.note("checked", lack=is_wrong and f"{shard} had {homes}, {before[shard]}, has {now}")
    s.revive("daemon", dead)
    s.settle("the upgrade")
    for name in "homes", "shrinks_and_resets", "moving_with_bad_disk":
        ACTS[name](s)
        s.settle(f"{name} with old daemons")
    s.has_old_daemons = False
    for server in s.founders:
        s.strike("kill", "daemon", [server])
        s.revive("daemon", [server])
        linger(s, 0, 1)


@act
def replace(s):
    """The blank machine keeps the id. Sets are forced, and homes move, until the replacement has ended."""
    rehome(s, 60)
    linger(s)
    (victim,) = some(s, 1, 1)
    s.settle("new homes")
    s.strike("kill", "machine", [victim])
    (s.work / f"{victim}.disk").unlink()
    with ThreadPoolExecutor(1) as pool:
        others = pool.submit(lambda: [(rehome(s), force(s, spared=[victim])) for _ in range(3)])
        finish(s, "server replace", victim)
        others.result()
    s.wanted.clear()
    for half in "process", "memory":
        if s.pod.is_running((half, victim)):
            s.pod.down.pop((half, victim), None)
    s.command("server undrain", victim)


@act
def single_moves(s):
    s.wanted.clear()
    with blows(s, 4):
        for shard in s.rng.sample(sorted(s.shards), 6):
            s.command("shard move", shard, *some(s, 1, 1), "--wait=3", killed_after=maybe_killed(s))
            force(s, 48)


@act
def announced_restart(s):
    rehome(s, 60)
    with ThreadPoolExecutor(1) as pool:
        forcing = pool.submit(lambda: [(force(s), sicken(s), sleep(0.5)) for _ in range(10)])
        kept.announced_restart(s)
        forcing.result()


@act
def no_processes(s):
    """Most processes die, so daemons on the library become interim primaries while operators force sets."""
    rehome(s, 60)
    s.strike("kill", "process", some(s, len(s.founders) - 3, len(s.founders) - 1))
    for _ in range(6):
        force(s)
        s.strike("pause", "daemon", paused := some(s, 1, 2))
        linger(s, 0.3, 1.5)
        s.revive("daemon", paused)


@act
def moving_with_recovery(s):
    rehome(s, 60)
    linger(s)
    s.wanted.clear()
    kept.recovery(s)
    words = s.founders[0], "--restart-map", f"--map-is-newest={len(s.founders)}"
    until(lambda: not s.command("server undrain", *words), 30, 1)


@named
def shrink_to_a_server_that_was_just_dropped(s):
    """An operator sees a member, and shrinks the set to it. Between the two the member stalls and is dropped."""
    s.look()
    members = {n: one["servers"] for n, one in s.sets.items()}
    server = members[0][-1]
    shards = [n for n in members if server in members[n]]
    s.strike("pause", "daemon", [server])
    until(lambda: not s.look() or any(server in s.sets[n]["servers"] for n in shards), 20)
    sleep(3)
    s.command("shards", *(f"{shard}={server}" for shard in shards), "--force")
    s.revive("daemon", [server])


@named
def reset_after_the_same_shrink(s):
    """Two operators have read one version. One shrinks the set to a member, and the other resets it to that member."""
    s.look()
    server, one = s.primaries[0], s.sets[0]
    for resets in False, True:
        request = pb.SetCandidatesRequest(force=True)
        request.entries.add(shard=0, version=one["version"], servers=[server], reset=resets)
        answer = s.client._call("SetCandidates", request, pb.SetCandidatesResponse)
        print(f"    reset={resets}: {answer.verdicts}", flush=True)
    if answer.verdicts[0] == pb.SetCandidatesResponse.DECIDED:
        s.note("decided_reset", shard=0, **one)


@named
def shrink_of_a_set_in_doubt(s):
    """With --servers 5. A recovery puts a stale copy back in its sets, and an operator takes a dead member out of them."""
    sleep(3)
    s.look()
    stale, gone, _ = s.sets[0]["servers"]
    shards = [n for n, one in s.sets.items() if {stale, gone} <= set(one["servers"])]
    s.strike("kill", "memory", s.founders[:2])
    s.strike("pause", "daemon", [stale])
    until(lambda: not s.look() or any(stale in s.sets[n]["servers"] for n in shards), 20)
    sleep(3)
    s.strike("kill", "memory", s.founders[2:])
    s.strike("kill", "daemon", [gone])
    for server in s.founders[2:]:
        s.pod.damage(("memory", server), "empty", s.rng)
    s.revive("memory", s.founders)
    s.revive("daemon", [stale])
    sleep(3)
    word = f"--map-is-newest={len(s.founders)}"
    until(lambda: not s.command("recover", "--confirm", "--without-vouch", word), 30, 1)
    until(lambda: not s.look(), 40)
    others = {n: [server for server in s.sets[n]["servers"] if server != gone] for n in shards}
    words = *(f"{n}={listed(rest)}" for n, rest in others.items()), "--force", "--restart-map", word
    until(lambda: not s.command("shards", *words), 40, 1)
    sleep(3)
    s.revive("daemon", [gone])
    until(lambda: kept.propose_in_doubt(s), 30, 0.5)


@named
def shards_added_after_a_removal(s):
    (victim,) = some(s, 1, 1)
    rehome_without(s, victim)
    s.settle("new homes")
    s.command("server remove", victim, "--wait=30")
    s.strike("kill", "machine", [victim])
    renew_servers(s, [victim])
    s.command("shards", "--total", len(s.shards) + 32)
    s.shards = set(range(len(s.shards) + 32))
    s.homes |= dict.fromkeys(s.shards - set(s.homes), [])
    sleep(1)
    rehome_without(s, victim)


@named
def forced_replacement_of_a_last_member(s):
    """With min_copies = 2 a set of one takes no write, so the copies that it has just lost have them all."""
    sleep(3)
    s.look()
    last, *others = s.sets[0]["servers"]
    s.command("propose", 0, last)
    s.strike("kill", "daemon", others)
    until(lambda: not s.look() or s.sets[0]["servers"] != [last], 20)
    s.strike("kill", "machine", [last])
    (s.work / f"{last}.disk").unlink()
    s.founders.remove(last)
    s.publish()
    s.revive("daemon", others)
    sleep(3)
    s.command("server replace", last, "--wait=15")
    s.command("server replace", last, "--wait=15", "--force")
    s.command("server replace", last, "--wait=15", "--disk-is-lost", "--confirm")
    s.look()
    for shard, one in s.sets.items():
        if one["servers"] == [last]:  # The pod has left the choice to the operator.
            s.note("reset", shard=shard, version=one["version"])
            survivor = next(server for server in s.homes[shard] if server != last)
            s.command("shards", f"{shard}={survivor}", "--force", "--reset")
    renew_servers(s, [last])


@named
def removed_member_of_restarted_copies(s):
    """All daemons stop, and one machine never returns. The library's log says to remove that server."""
    sleep(2)
    (victim,) = some(s, 1, 1)
    s.strike("kill", "daemon", s.founders)
    s.strike("kill", "machine", [victim])
    s.founders.remove(victim)
    s.publish()
    sleep(3)
    s.revive("daemon", s.founders)
    sleep(3)
    s.command("server remove", victim, "--wait=15")
    renew_servers(s, [victim])
    rehome_without(s, victim)


@named
def removed_member_and_a_shrink(s):
    """The step that does end that wait."""
    removed_member_of_restarted_copies(s)
    s.command("shards", *(f"{n}={listed(homes)}" for n, (homes,) in s.wanted.items()), "--force")
