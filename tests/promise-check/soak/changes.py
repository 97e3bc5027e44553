"""Acts in which an operator changes lists, or removes and replaces servers, while leaders die and primaries change their sets."""
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from time import monotonic as now, sleep
from clients import pb
from operations import boot_again_and_again
from stage import Stuck, act, asks_for_drain, asks_for_force
from record import DECIDED, SET_DECIDED, Listed, Window


@contextmanager
def leaders_restart(s, spared=()):
    """Twice, within the first moments of a change. Group 0's leader is as a rule the one that carries changes out."""

    def restart():
        for _ in range(2):
            s.linger(0, 0.25)
            leaders = {s.status.groups[0].leader, s.group().leader, *s.some(1, 1)}
            victims = sorted(leaders - set(spared))
            s.strike(s.rng.choice(["kill", "pause"]), "process", victims)
            s.linger(0, 0.6)
            s.revive("process", victims)

    with ThreadPoolExecutor(1) as pool:
        restarting = pool.submit(restart)
        yield
        restarting.result()


def propose(s, shards, servers):
    """For the coming epochs, at the tick and at once."""
    clients = s.clients
    return [
        clients.send(
            "Propose",
            clients.server(),
            shards,
            clients.current() + ahead,
            ahead == 2,
            [(clients.rng.choice(servers), next(clients.tags)) for _ in shards],
            deadline=3,
        )
        for ahead in (1, 2, 3)
    ]


def shrinking(rng, servers, count):
    """So many sets, each a part of the one before. They keep three servers, so that later acts can drain one."""
    order, sizes = rng.sample(servers, len(servers)), range(min(3, len(servers)), len(servers) + 1)
    return [
        tuple(sorted(order[:size])) for size in sorted(rng.choices(sizes, k=count), reverse=True)
    ]


@act()
def relist(s):
    """An operator shrinks the sets of shards of many groups again and again, and clients propose servers that were just left out."""
    clients, everyone = s.clients, s.clients.founders[:16]
    keeps_sets = clients.keeps_sets
    if s.args.examples:
        clients.keeps_sets = False  # A drop would reach these shards too.
    shards = s.add_shards(min(24, 2 * s.record.groups), everyone)
    for chosen in zip(*(shrinking(clients.rng, everyone, 5) for _ in shards)):
        # A change that is only checked must leave no trace, so the record does not have it.
        trial = [dict(shard=shard, servers=clients.some(everyone, 3)) for shard in shards]
        request = pb.ChangeRequest(shards=dict(candidates=trial, only_check_from=clients.total))
        clients.unrecorded("Change", clients.server(), request)
        clients.ask("GetCandidates", clients.server(), shards)
        lists = [Listed(shard, servers, now()) for shard, servers in zip(shards, chosen)]
        s.record.lists += lists
        calls = propose(s, shards, everyone)
        with leaders_restart(s):
            s.command(
                "shards", "--force", *(f"{x.shard}={','.join(map(str, x.servers))}" for x in lists)
            )
            for listed in lists:
                listed.end = now()
            calls += propose(s, shards, everyone)
            for server in s.some(3, 3):
                calls.append(clients.send("GetCandidates", server, shards, deadline=3))
                calls.append(clients.send("Read", server, shards, 0, True, deadline=3))
        wait(calls + propose(s, shards, everyone), 5)
        s.health_lack()
    clients.keeps_sets = keeps_sets


def add_guest(s):
    """A new server, the other candidates of some new shards of which it is the primary, and those shards."""
    guest, others = max(s.pod.entries) + 1, s.clients.founders[:6]
    s.harm("add", "server", [guest])
    s.command("server add", "--count=1")
    s.recover()
    s.end_doubts()
    shards = s.add_shards(min(8, s.record.groups), [guest, *others])
    wait(propose(s, shards, [guest]), 5)
    return guest, others, shards


def set_as_primary(s, server, shard, servers):
    """One try. Says what is lacking, unless the set is decided or the server is not the primary."""
    rows = s.clients.ask("Read", server, [shard], 0, True)
    sets = s.clients.ask("GetCandidates", server, [shard])
    if not (rows and rows[0][0] == DECIDED and sets and sets[0]):
        return f"shard {shard} cannot be read"
    (_, epoch, (primary, _)), (version, _) = rows[0], sets[0]
    if primary == server:
        verdicts = s.clients.set(shard, (server, epoch, version, tuple(servers)))
        return verdicts != [(SET_DECIDED, version + 1)] and f"shard {shard} has {verdicts}"


@act(lambda s: not s.args.examples)
def last_copies(s):
    """A newcomer holds the last copies of some shards, and is to be replaced or removed. Then it drops the other copies just as its
    removal runs. Neither change may end before it has added them again: see `last_copy_stays`."""
    guest, others, shards = add_guest(s)

    def set_all(servers):
        for shard in shards:
            if not s.wait("changes_finish", lambda: set_as_primary(s, guest, shard, servers)):
                raise Stuck

    def attempt(command, windows):
        """Notes a change that has finished, after which the act cannot go on."""
        begin, child = now(), s.pod.spawn(command, guest, "--wait=4")
        child.communicate()
        if not child.returncode:
            windows.append(Window(s.label, begin, s.all_groups, frozenset([guest]), now()))
        return not child.returncode

    set_all([guest])
    s.harm("drain", "server", [guest])
    with leaders_restart(s, [guest]):
        is_gone = attempt("server replace", s.record.unforced)
        is_gone = is_gone or attempt("server remove", s.record.removed)
    if is_gone:
        raise Stuck
    s.command("server undrain", guest)
    set_all([guest, *others])
    s.recover()

    def drop_the_others(shard, delay):
        sleep(delay)
        set_as_primary(s, guest, shard, [guest])

    s.harm("remove", "server", [guest])
    first = s.rng.choice([0, 0.02, 0.05, 0.1, 0.2])
    with ThreadPoolExecutor(len(shards)) as pool, leaders_restart(s, [guest]):
        dropping = pool.map(drop_the_others, shards, (first + 0.02 * i for i in range(len(shards))))
        is_gone = attempt("server remove", s.record.removed)
        list(dropping)
    print(f"{'':12}the removal of {guest} {'ended' if is_gone else 'was held up'}", flush=True)
    s.pod.removed.add(guest)
    s.pod.adopt()
    for shard in () if is_gone else shards:
        s.wait(
            "changes_finish",
            lambda: s.pod.is_running(("process", guest))
            and set_as_primary(s, guest, shard, [guest, *others]),
        )
    s.command("server remove", guest, nobody_fills=True)
    s.dismiss([guest])
    wait(propose(s, shards, [guest]), 5)


@act()
def replace_while_it_runs(s):
    """A server that still leads and votes is replaced as leaders die, and its old machine comes back."""
    server = s.rng.choice([s.group().leader, s.rng.choice(s.clients.founders)])
    old_machine = s.pod.copy_machine(server)
    s.harm("drain", "server", [server])
    for half in "process", "memory":
        s.harm("kill", half, [server]).undone = now()  # The command stops and starts it.
    with leaders_restart(s, [server]):
        s.replace(server)
    s.recover()
    boot_again_and_again(s, server, old_machine)


@act()
def replacement_called_off(s):
    """A replacement is only prepared, as leaders die, and is then called off. The machine is not dismissed, and goes on."""
    server = s.rng.choice(s.clients.founders)
    s.harm("drain", "server", [server])
    s.record.replaced.append(window := Window(s.label, now(), s.all_groups, frozenset([server])))
    request = pb.ChangeRequest(replace=dict(server=server, only_prepare=True))

    def prepare():
        """One try. Says what is lacking, unless the replacement is prepared."""
        via = s.clients.server()
        if status := s.clients.status(via):
            request.made_on_map = status.map_version
        reply = s.clients.unrecorded("Change", via, request)
        if reply is None:
            return f"server {via} did not answer"
        answer = pb.ChangeResponse.FromString(reply)
        if answer.verdict == answer.REFUSED and asks_for_force(answer.reason):
            request.replace.force = True
        if answer.verdict == answer.REFUSED and asks_for_drain(answer.reason):
            s.drain_for_replacement(server)
        return answer.verdict != answer.DECIDED and f"it was not decided: {answer.reason}"

    def shows_no_swap():
        status = s.clients.status(s.clients.server())
        return not (status and status.servers[server].awaits_swap) and "no swap is awaited"

    with leaders_restart(s, [server]):
        lacks = [prepare() for _ in range(3)]
    what = f"the replacement of server {server} was never prepared: "
    if not all(lacks) or s.wait("changes_finish", prepare, what):
        s.wait("changes_finish", shows_no_swap, what)
    s.command("server undrain", server)
    window.end = now()
    s.wait(
        "changes_finish",
        lambda: s.health_lack() or s.status.servers[server].awaits_swap and "a swap is awaited",
    )
