"""The faults. Each act begins with a pod that is well, and `recover` then undoes whatever it has left in force."""
import itertools
import random
import struct
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from time import monotonic as now, sleep
from pod import ids, until
from record import DECIDED, HOT, TAGGED, UNAVAILABLE, Demand, Harm, Wait, Window
from rules import CALL_BOUND_S

ACTS = {}


class Stuck(Exception):
    """The pod did not recover, so further faults would prove nothing."""


def act(needs=lambda stage: True):
    return lambda function: ACTS.setdefault(function.__name__, (function, needs))[0]


def on_disk(stage):
    return stage.args.durability == "disk"


class Stage:
    def __init__(self, pod, clients, args):
        self.pod, self.clients, self.record, self.args = pod, clients, clients.record, args
        self.rng, self.label, self.switched = random.Random(f"nemesis {args.seed}"), "start", []
        self.backups = []  # When each began, and its file.
        self.ballast = None  # Shards of one group, which lengthen its log.
        self.relisted = None  # Shards whose lists an operator changes.
        self.all_groups, self.is_cut, self.is_split, self.is_rotten = (
            frozenset(range(self.record.groups)),
            False,
            False,
            False,
        )

    def play(self, names):
        self.recover()
        if self.args.archive:
            for server in self.pod.servers:
                self.pod.give_archive(server)
            self.strike("kill", "memory", self.pod.servers)
            self.recover()
        if self.args.serve:  # The acts meet both first runs and later ones.
            restarted = list(self.pod.servers)[::2]
            self.harm("restart", "daemon", restarted)
            for server in restarted:
                self.clients.new_daemon(server)
            self.recover()
        names = [name for name in names if ACTS[name][1](self)]
        deadline = now() + self.args.seconds
        while names and now() < deadline:
            for self.label in self.rng.sample(names, len(names)):
                if now() < deadline:
                    print(f"{now() - self.record.genesis:8.1f} s  {self.label}", flush=True)
                    self.tag()
                    self.backdrop()
                    ACTS[self.label][0](self)
                    self.recover()
            if self.args.once:
                return

    # What the pod looks like.

    def cell(self, group):
        return [
            s.id for s in self.status.servers if s.cell == group.cell and s.id in self.pod.servers
        ]

    def cells(self):
        return list({tuple(self.cell(group)) for group in self.status.groups})

    def groups_of(self, group):
        return frozenset(g.id for g in self.status.groups if g.cell == group.cell)

    def group(self):
        return self.rng.choice(self.status.groups)

    def minorities(self, less=0):
        return [
            s
            for cell in sorted(self.cells())
            for s in self.rng.sample(cell, max(0, self.minority - less))
        ]

    def some(self, least, most):
        return self.rng.sample(self.pod.servers, self.rng.randint(least, max(least, most)))

    def linger(self, least=0.5, most=1.5):
        sleep(self.rng.uniform(least, most))

    # Harm.

    def harm(self, how, what, servers, keeps_steady=False):
        if not keeps_steady:
            self.unsteady()
        self.record.harms.append(harm := Harm(how, what, frozenset(servers), now()))
        return harm

    def strike(self, how, what, servers, keeps_steady=False):
        for half in ("process", "memory") if what == "server" else (what,):
            for server in servers:
                self.harm(how, half, [server], keeps_steady)
            self.pod.strike(how, [(half, server) for server in servers])

    def revive(self, what, servers, keeps_steady=False):
        if not keeps_steady:
            self.unsteady()
        for half in ("memory", "process") if what == "server" else (what,):
            for harm in self.record.harms:
                if (
                    harm.how in ("kill", "pause")
                    and harm.what == half
                    and harm.servers <= set(servers)
                ):
                    harm.undone = min(harm.undone, now())
            self.pod.revive([(half, server) for server in servers])

    def switch(self, how, what, servers, *flags, name=None):
        if servers := set(servers) & set(
            self.clients.founders
        ):  # `tenure fault` cannot pick a server that was added.
            harm = self.harm(name or how, what, servers)
            self.switched.append(
                (
                    harm,
                    self.pod.switch(how, "--what", what, "--pick", f"ids:{ids(servers)}", *flags),
                )
            )
            return self.switched[-1]

    def unswitch(self, switched):
        self.unsteady()
        self.pod.unswitch(switched[1])
        switched[0].undone = now()
        self.switched.remove(switched)

    def fault(self, how, what, servers, for_ms):
        """A `tenure fault` that undoes itself."""
        harm = self.harm(how, what, servers)
        self.pod.run(
            "fault", how, "--what", what, "--pick", f"ids:{ids(servers)}", "--for-ms", for_ms
        )
        harm.undone = now()

    def cut(self, servers, links, one_way=False):
        self.is_cut, self.is_split = True, self.is_split or links == "both"
        # Silence on both paths may rightly cost either side its shards. On one path it costs nobody any.
        switched = self.switch(
            "cut",
            "process",
            servers,
            "--links",
            links,
            *["--one-way"] * one_way,
            name=f"cut {links}",
        )
        if switched:
            switched[0].servers = frozenset(self.pod.servers)

    def backdrop(self):
        """Now and then an act plays against faults that are promised to be harmless."""
        if (
            self.label not in ("clocks", "log_ahead", "slow_disks", "put_off", "pile_up")
            and "storm" not in self.label
            and self.rng.random() < 0.35
        ):
            by = f"--by-ms={self.rng.choice([-1, 1]) * self.rng.choice([700, 30000, 3600000])}"
            what = self.rng.choice(["process", "memory"] + ["disk"] * on_disk(self))
            print(
                f"{'':12}against a backdrop: {what} {by if what != 'disk' else 'slow'}", flush=True
            )
            if what == "disk":
                self.switch(
                    "slow-disk", "memory", self.minorities(self.minority - 1), "--by-ms=150"
                )
            else:
                self.switch(
                    "skew",
                    what,
                    self.some(1, len(self.pod.servers))
                    if what == "process"
                    else self.minorities(self.minority - 1),
                    by,
                )

    # What the pod owes.

    def wait(self, rule, lack, what=""):
        begin, found = now(), until(lambda: not self.check_running() and lack(), self.args.patience)
        self.record.waits.append(Wait(rule, self.label, begin, now(), found and f"{what}{found}"))
        if found:
            self.describe()
        return not found

    def describe(self):
        with open(self.pod.work / "status.txt", "a") as file:
            print(
                f"=== {now() - self.record.genesis:.1f} s, in {self.label}",
                self.pod.spawn("status", "--servers", "--groups").communicate()[0],
                self.pod.spawn("doctor").communicate()[0],
                sep="\n",
                file=file,
            )

    def check_running(self):
        if crashed := self.pod.crashed():
            self.record.waits.append(
                Wait("no_crash", self.label, now(), now(), f"ended by themselves: {crashed}")
            )
            raise Stuck

    def unsteady(self):
        for window in self.record.steady[-1:] + self.record.starved[-1:]:
            window.end = min(window.end, now())

    def demand(self, groups=None, steady=True):
        """These groups must settle new epochs with live primaries, and the library must learn of that. From then on, until the
        faults change, every live server owes answers for them."""
        clients, record, groups = (
            self.clients,
            self.record,
            self.all_groups if groups is None else groups,
        )
        floor = {g: max(record.epoch_at(now()), clients.newest[g]) for g in groups}
        shards = [s for s in range(clients.total) if s % record.groups in groups]
        record.demands.append(
            demand := Demand(
                self.label,
                now(),
                floor,
                frozenset(clients.serving()),
                dict.fromkeys(shards),
                is_split=self.is_split,
                drained=frozenset(s for w in record.drained if w.end > now() for s in w.servers),
            )
        )
        deadlines = itertools.cycle(
            [0.3, 0.3, 0.3, None]
        )  # The server may be cut off, or the disks slow.

        def unmet():
            self.check_running()
            owed, server = [
                s for s in shards if not demand.is_met(s, record.groups)
            ], self.clients.rng.choice(self.pod.live())
            rows = (
                clients.ask(
                    "Read",
                    server,
                    owed,
                    deadline=(deadline := next(deadlines)),
                    wait_for_ready=True,
                )
                if owed
                else []
            )
            told = {
                shard: (epoch, primary)
                for shard, (outcome, epoch, (primary, _)) in zip(owed, rows)
                if outcome == DECIDED
            }
            demand.chosen.update(
                shard
                for shard, (_, epoch, value) in zip(owed, rows)
                if (epoch, value) in clients.at_once and epoch > floor[shard % record.groups]
            )
            for shard, listing in zip(
                told, clients.ask("GetCandidates", server, told, deadline=deadline) if told else ()
            ):
                demand.seen[shard] = listing and (*told[shard], listing[1])
            return any(not demand.is_met(s, record.groups) for s in owed)

        failed, demand.end = until(unmet, self.args.patience), now()
        if failed:
            self.describe()
            return False
        if steady and not self.is_cut:
            record.steady.append(Window(self.label, now(), groups, frozenset(self.pod.live())))
        if groups:
            self.wait(
                "library_is_served",
                lambda owed=(set(groups), set(groups)): self.library_lack(floor, *owed),
            )
        return True

    def library_lack(self, floor, unseen, unread):
        """Each group must have a new epoch in the table, and be read, at some time. In a pod that is cut they may take turns."""
        unseen -= {
            group
            for group in unseen
            if (owner := self.clients.tables["all"].last_known(group))
            and owner.epoch > floor[group]
        }
        if unseen and not self.is_split:
            return f"the Python table has no new epoch of groups {sorted(unseen)[:8]}"
        folded = self.clients.cpp_tables.newest
        if behind := [group for group, epoch in floor.items() if folded.get(group, 0) <= epoch]:
            return f"the C++ table answers with no new epoch of groups {behind[:8]}"
        for stream in (stream for stream in self.clients.commands.values() if not stream.ending):
            if behind := [
                group for group, epoch in floor.items() if stream.last.get(group, 0) <= epoch
            ]:
                return f"`tenure watch` of primary {stream.primary} has no new epoch of groups {behind[:8]}"
        if (
            self.is_split
        ):  # The Python client then tries servers at random, so no time can be asked of it.
            return None
        asked = sorted(unread)
        unread -= {
            group
            for group, row in zip(asked, self.clients.by_library("Read", asked))
            if row[0] == DECIDED
        }
        return unread and f"the Python client cannot read groups {sorted(unread)[:8]}"

    def health_lack(self, absent=()):
        status = self.clients.status(self.clients.rng.choice(self.pod.live()))
        if not status:
            return "no Status"
        self.status, self.minority = status, status.replicas // 2
        down = [
            s.id
            for s in status.servers
            if s.id in self.pod.servers
            and s.id not in absent
            and not (s.process_up and s.memory_up)
        ]
        ill = [
            f"group {g.id} (leader {g.leader}, whole {list(g.whole)} of {list(g.memories)}): {g.trouble}"
            for g in status.groups
            if g.leader < 0
            or len(set(g.whole) - set(absent)) < status.replicas
            or g.cell != g.goal_cell
            or g.settled_epoch <= self.since
        ]
        log = status.map_log
        return (
            down
            and f"servers {down} are shown as down"
            or ill
            and ill[0]
            or not absent
            and not (log.has_quorum and len(log.voting) == len(log.memories))
            and f"the pod map's log: {log.trouble or 'no report'}"
        )

    def watches_lack(self, floor):
        for stream, _ in list(self.clients.watching.values()):
            behind = [
                g
                for g in stream.groups
                if max(stream.last.get(g, 0), stream.resume_after.get(g, 0)) < floor
            ]
            if behind and stream.start < self.healed_at and stream.server in self.pod.servers:
                return f"a watch at server {stream.server} (primary {stream.primary}, life {stream.life}) lacks epoch {floor} of groups {behind[:8]}"

    def heal(self):
        self.unsteady()
        self.pod.mend_disks()
        for switched in list(self.switched):
            self.unswitch(switched)
        self.revive("server", self.pod.servers)
        for server in self.pod.servers if self.args.keepalive else ():
            if server not in self.clients.daemons:
                self.clients.new_daemon(server)
        self.clients.hung.difference_update(self.clients.daemons.values())
        for harm in self.record.harms:
            harm.undone = min(harm.undone, now())
        self.is_cut, self.is_split, self.healed_at = False, False, now()

    def recover(self):
        self.heal()
        if not self.demand(steady=False):
            raise Stuck
        self.since = min(self.clients.newest)
        if not self.wait("heals", self.health_lack):
            raise Stuck
        self.wait(
            "heals",
            lambda: [s for s in self.pod.servers if not self.clients.status(s)],
            "no Status from servers ",
        )
        self.demand()
        self.wait("watch_keeps_up", lambda: self.watches_lack(self.since))
        if self.args.examples:
            unseen = set(range(self.record.shards))
            self.wait("daemons_hold_tenures", lambda: self.args.examples.tenures_lack(self, unseen))
        self.record.waits.append(Wait("no_crash", self.label, now(), now(), None))
        for harm in self.record.harms:
            harm.over = harm.over if harm.how == "remove" else min(harm.over, now())

    def tag(self):
        """Gives the TAGGED shards clients' values, by which a new tenure of the same server can be seen."""
        shards = self.clients.of_kind[TAGGED]
        self.clients.ask(
            "Propose",
            self.rng.choice(self.pod.servers),
            shards,
            self.clients.current() + 2 + int(0.3 / self.record.epoch_s),
            False,
            self.clients.values(shards, sure=True),
            deadline=15,
        )
        sleep(self.rng.uniform(0, min(1, self.record.epoch_s)))

    def greet(self, servers):
        """Calls processes that have just started, as soon as they listen and with no deadline."""
        calls = []
        for server in servers[:4]:
            self.clients.channel(server, fresh=True)
            calls += [
                self.clients.send(
                    "Read", server, range(self.record.groups), epoch, wait_for_ready=True
                )
                for epoch in (0, 1, self.rng.randint(1, self.clients.current()))
            ]
        for pause in 0.03, 0.05, 0.1, 0.1, 0.2:
            sleep(pause)
            calls += [
                self.clients.browse(server, wait_for_ready=True)
                for server in servers[:4]
                for _ in range(3)
            ]
        wait(calls, 5)

    def return_late(self, absent):
        """Processes that missed a change start again, and owe answers from their first moment."""
        if self.demand():
            self.record.steady[-1].servers |= set(absent)
        self.revive("process", absent, keeps_steady=True)
        self.greet(absent)

    def pester(self, server, groups):
        """Calls with no deadline about these groups. A process that is stopped finds them as it wakes."""
        clients, epoch = self.clients, self.clients.current()
        hot = [s for s in clients.of_kind[HOT] if s % self.record.groups in groups][:24]
        calls = [
            clients.send("Read", server, hot, e, e == 0 and early)
            for e in (0, epoch, epoch + 1)
            for early in (False, True)
        ]
        return calls + [
            clients.send("Propose", server, hot, epoch + 2, at_once, clients.values(hot))
            for at_once in (False, True)
        ]

    def command(self, command, *words):
        """An operator's change, repeated as is safe. It must finish, with --force if it would take a last copy in sync (D83)."""
        force, outputs = set(), []

        def lack():
            child = self.pod.spawn(command, *words, *force, f"--wait={self.args.patience:.0f}")
            output = child.communicate()[0]
            outputs.append(output)
            force.update(["--force"] * (command == "server replace" and "copy in sync" in output))
            return (
                child.returncode
                and f"`tenure {command}` exits with {child.returncode}: {output[-300:]}"
            )

        begin, found = now(), until(lack, self.args.patience, 1)
        self.record.waits.append(Wait("changes_finish", self.label, begin, now(), found))
        self.pod.adopt()
        if found:
            self.describe()
            raise Stuck
        return "".join(outputs)

    def add_shards(self, count, candidates=()):
        """For an act of its own use. It may change the order of their candidates."""
        shards = range(self.clients.total, self.clients.total + count)
        self.record.added.append((now(), shards.start, shards.stop))
        self.record.candidates.update(dict.fromkeys(shards, frozenset(candidates)))
        self.record.unlisted.update(shards)
        self.command(
            "shards",
            f"--total={shards.stop}",
            *[f"{shard}={','.join(map(str, candidates))}" for shard in shards if candidates],
        )
        self.take_in(shards)
        self.recover()
        return shards

    def take_in(self, shards):
        """Shards that are added after a loss wait for an operator, since it may have taken them."""
        self.clients.total = shards.stop
        if self.record.losses:
            self.command("resume", ids(shards), "--confirm")

    def end_doubts(self):
        """No server can be removed while a shard is in doubt, and nobody keeps the sets of past acts."""
        if self.record.losses:
            self.command("resume", "--confirm", "--force")

    def replace(self, server):
        window = Window(self.label, now(), self.all_groups, frozenset([server]))
        self.record.replaced.append(window)
        output = self.command("server replace", server)
        if "It may be drained by now" in output:  # A try was refused after its drain, and said so.
            self.command("server undrain", server)
        window.end = now()
        if "copy in sync" not in output:
            self.record.unforced.append(window)

    def dismiss(self, guests):
        """Once their removal has finished."""
        self.record.removed.append(Window(self.label, 0, self.all_groups, frozenset(guests), now()))
        self.pod.strike(
            "kill", [(half, server) for server in guests for half in ("process", "memory")]
        )
        self.clients.hung.update(self.clients.daemons.pop(server, None) for server in guests)

    def starve(self, group):
        """The memories of a cell but for a minority of one group's. No group there then has a majority."""
        spared = self.rng.sample(list(group.memories), self.minority)
        return [s for s in self.cell(group) if s not in spared]

    def starved(self, group):
        self.record.starved.append(Window(self.label, now(), self.groups_of(group)))

    def read_back(self):
        """Reads all of history through new processes, with a minority of each cell's memories dead."""
        clients, self.label = self.clients, "read back"
        clients.stop()
        self.strike("kill", "process", self.pod.servers)
        self.strike("kill", "memory", self.minorities())
        self.revive("process", self.pod.servers)
        floor, last = max(clients.current(), 1), max(call.epoch for call in self.record.calls)
        self.wait(
            "kept",
            lambda: not all(
                outcome == DECIDED and epoch > floor
                for outcome, epoch, _ in clients.ask(
                    "Read", self.rng.choice(self.pod.servers), self.all_groups, wait_for_ready=True
                )
                or [(0, 0, 0)]
            )
            and "no new epoch settles",
        )
        self.record.read_back = Window(self.label, now(), self.all_groups)
        deadline = now() + 4 * self.args.patience

        def read(epoch):
            while now() < deadline:
                rows = clients.ask(
                    "Read",
                    clients.rng.choice(self.pod.servers),
                    range(clients.total),
                    epoch,
                    deadline=10,
                    wait_for_ready=True,
                )
                if rows and all(
                    row[0] != UNAVAILABLE or self.record.is_given_up(shard, epoch)
                    for shard, row in enumerate(rows)
                ):
                    return
                sleep(0.2)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(read, range(1, last + 1)))


@act()
def calm(s):
    s.linger(2, 3)


@act()
def majority(s):
    """More than half of the processes, and perhaps a minority of the memories."""
    count = len(s.pod.servers)
    s.strike(s.rng.choice(["kill", "pause"]), "process", s.some(count // 2 + 1, count - 1))
    s.strike(s.rng.choice(["kill", "pause"]), "memory", s.rng.choice([[], s.minorities()]))
    s.demand()
    s.linger()


@act()
def lone_survivor(s):
    survivor, *others = s.rng.sample(s.pod.servers, len(s.pod.servers))
    s.strike(s.rng.choice(["kill", "pause"]), "process", others)
    s.demand()
    s.linger()


@act()
def lone_fresh(s, survivor=None):
    """Every process dies, and one, often the last leader, starts with an empty disk, perhaps over bare majorities of memories."""
    s.strike("kill", "process", s.pod.servers)
    s.strike("kill", "memory", s.rng.choice([[], s.minorities()]))
    s.linger(0, 1)
    survivor = s.rng.choice([s.group().leader, *s.some(1, 1)]) if survivor is None else survivor
    s.pod.damage(("process", survivor), "empty", s.rng)
    s.revive("process", [survivor])
    s.greet([survivor])
    s.demand()
    s.linger()


@act()
def quick_restart(s):
    """Processes are back before anyone could miss them, and owe answers from their first moment."""
    for _ in range(3):
        leaders = {g.leader for g in s.status.groups}
        victims = s.rng.choice(
            [s.some(1, 2), s.clients.owners[:1], s.rng.sample(sorted(leaders), 1)]
        )
        s.strike("kill", "process", victims, keeps_steady=True)
        for server in victims if s.rng.random() < 0.5 else ():
            s.pod.damage(("process", server), "empty", s.rng)
        s.revive("process", victims, keeps_steady=True)
        s.greet(victims)


@act()
def stale_leaders(s):
    """Leaders are paused, with their writes held or with calls waiting for them, and wake up deposed."""
    s.fault("hold", "process", [s.group().leader], s.rng.choice([150, 400, 900]))
    for _ in range(2):
        s.health_lack()
        if (group := s.group()).leader in s.pod.live() and len(s.pod.live()) > 1:
            s.strike("pause", "process", [group.leader])
            s.linger(0.05, 1)
            s.pester(group.leader, s.groups_of(group))
            sleep(0.03)
            s.revive("process", s.rng.choice([[], [group.leader]]))


@act()
def stuck_loops(s):
    """Only the main loops of processes stand still, while their other threads run: a leader's, and then all but one."""
    for victims in [s.group().leader], s.some(len(s.pod.servers) - 1, 0):
        harms = [s.harm("pause", "process", [server]) for server in victims]
        with s.pod.stuck_loops(victims):
            s.demand()
            s.pester(victims[0], s.all_groups)
            s.linger()
            s.unsteady()
            for harm in harms:
                harm.undone = now()
        s.recover()


@act()
def no_majority(s):
    group = s.group()
    s.strike(s.rng.choice(["kill", "pause"]), "memory", s.starve(group))
    s.starved(group)
    for server in group.leader, *s.some(2, 2):
        s.pester(server, s.all_groups)
    s.demand(s.all_groups - s.groups_of(group))
    s.linger(1, 2)


@act()
def false_majority(s):
    """Blank machines answer in the place of most of a cell's memories, until the true ones are back."""
    victims = s.starve(group := s.group())
    s.strike("kill", "server", victims)
    for server in victims:
        s.pod.swap_machine(server)
    s.revive("server", victims)
    s.starved(group)
    s.pester(s.rng.choice(victims), s.groups_of(group))
    s.linger(2, 3)
    s.strike("kill", "memory", victims)
    for server in victims:
        s.pod.swap_machine(server)


@act()
def first_folders(s):
    """Most of a cell's machines are reinstalled with sound files in `memory/first`, and an operator runs `tenure begin`. The pod has
    begun, so none of them may vote. Then the true machines are back."""
    victims = s.starve(group := s.group())
    s.strike("kill", "server", victims)
    for server in victims:
        s.pod.save_copy(server)
        s.pod.swap_machine(server)
        (s.pod.work / f"copy-{server}").rename(s.pod.folder(("memory", server)) / "first")
    s.revive("server", victims)
    s.starved(group)
    s.linger()
    s.pod.spawn("begin").communicate()
    s.pester(s.rng.choice(victims), s.groups_of(group))
    s.linger(2, 3)
    s.strike("kill", "memory", victims)
    for server in victims:
        s.pod.swap_machine(server)


@act()
def amnesia(s):
    """Every memory of a group loses its disk in turn, so only repair can keep the history."""
    members = s.rng.sample(list(s.group().memories), s.status.replicas)
    while victims := members[: s.minority]:
        del members[: s.minority]
        for server in victims:
            s.pod.save_copy(server)
        sleep(0.6)
        s.strike("kill", s.rng.choice(["memory", "server"]), victims)
        for server in victims:
            s.pod.damage(("memory", server), s.rng.choice(["empty", "old", "old"]), s.rng)
        s.recover()
        sleep(1.5)  # Status shows the pod map's log "as it was about a second ago".
        s.wait("heals", s.health_lack)
    s.strike("kill", "memory", victims := s.some(1, 1))
    s.pod.damage(
        ("memory", victims[0]),
        s.rng.choice(["empty", "corrupt"]) if s.minority > 1 and not s.is_rotten else "empty",
        s.rng,
    )
    s.is_rotten = True  # Rot may lie unseen until the scrub comes round, so a run has it on one memory at most.


@act()
def torn_writes(s):
    s.fault(
        "tear",
        "memory",
        s.rng.sample(list(s.group().memories), s.rng.randint(1, s.status.replicas)),
        600,
    )


@act()
def cuts(s):
    """Whichever way a pod is cut in two, one side has a majority of each group."""
    group = s.group()
    side = s.rng.choice(
        [[group.leader], s.cell(group)[: len(s.pod.servers) - 1], s.some(1, len(s.pod.servers) - 1)]
    )
    links, one_way = s.rng.choice(["both", "messages", "memory"]), s.rng.random() < 0.3
    print(f"{'':12}{links} of {ids(side)}{' one way' * one_way}", flush=True)
    s.cut(side, links, one_way)
    s.demand()
    s.linger()
    s.demand()


@act(on_disk)
def slow_disks(s):
    slow = s.switch(
        "slow-disk",
        "memory",
        s.rng.choice([s.pod.servers, s.cell(s.group()), s.minorities()]),
        f"--by-ms={s.rng.choice([60, 200, 500])}",
    )
    s.strike("kill", "process", s.rng.choice([[], [s.group().leader]]))
    s.demand(steady=False)
    s.linger()
    s.unswitch(slow)
    s.demand()


@act(on_disk)
def put_off(s):
    """Disks are slow, and then die or are well again. Calls with no deadline then span groups of which some cannot decide."""
    group, other = s.group(), s.group()
    victims = s.rng.sample(list(other.memories), s.minority)
    slow = s.switch("slow-disk", "memory", victims, "--by-ms=1000")
    sleep(2.5)
    s.strike("kill", "memory", victims[:1] + s.starve(group))
    s.starved(group)
    s.unswitch(slow)
    s.starved(group)
    wait(
        [call for server in s.some(3, 3) for call in s.pester(server, {group.id, other.id})],
        CALL_BOUND_S + 2,
    )


@act()
def hang(s):
    s.switch("hang", "memory", s.minorities())
    s.strike("kill", "process", sorted({g.leader for g in s.status.groups}))
    s.demand()
    s.linger()


@act(lambda s: len(s.pod.servers) > s.status.replicas)
def replaced(s):
    """A memory stays dead until a spare has its place, while leaders change."""
    if len(cell := s.cell(group := s.group())) > s.status.replicas:
        # Only a spare of the victim's own zone is sure to give no zone a majority.
        zones = [s.status.servers[server].zone for server in cell]
        has_mate = [m for m in group.memories if zones.count(s.status.servers[m].zone) > s.minority]
        if not has_mate:
            return
        s.strike("kill", "server", victim := [s.rng.choice(has_mate)])
        s.linger()
        s.strike(
            "kill",
            "process",
            leader := [s.rng.choice([server for server in cell if [server] != victim])],
        )
        s.revive("process", leader)
        s.wait("heals", lambda: s.health_lack(victim))


@act()
def blackout(s):
    s.strike("kill", "server", s.pod.servers)
    s.linger(0, 1)
    for half, server in s.rng.sample(
        programs := [program for program in s.pod.down if program[1] in s.pod.servers],
        len(programs),
    ):
        s.revive(half, [server])


def cut_power(s, absent):
    s.strike("kill", "server", absent)
    for server in absent:
        s.pod.witness(server).unlink()
    if rest := [server for server in s.pod.servers if server not in absent]:
        s.fault("power", "server", rest, 300)


def allows_one_absent(s):
    return s.minority == 1 or s.args.rollbacks < s.minority


@act(lambda s: on_disk(s) and allows_one_absent(s))
def power_cut(s):
    """All come back, or all but one of each cell, who stays away beyond `replace_after_ms`."""
    cut_power(
        s,
        s.rng.choice([[], s.minorities(s.minority - 1) * (s.minority > 1)])[
            : max(1, s.minority - 1)
        ],
    )
    s.demand()


@act(on_disk)
def vouch(s):
    """Only a bare majority of some group comes back, and an operator vouches for the disks."""
    cut_power(s, s.rng.sample(list(s.group().memories), s.minority))
    demand_with_vouches(s)


def demand_with_vouches(s, steady=True):
    done = threading.Event()

    def insist():
        while not done.wait(1):
            s.pod.spawn("vouch", ids(s.pod.live()), "--confirm").communicate()

    (operator := threading.Thread(target=insist)).start()
    try:
        s.demand(steady=steady)
    finally:
        done.set()
        operator.join()


@act(lambda s: on_disk(s) and not allows_one_absent(s))
def power_cut_by_default(s):
    """With `rollbacks` at a minority, all come back, or all but one, for whom the others are vouched for."""
    cut_power(s, absent := s.rng.sample(list(s.group().memories), s.rng.choice([0, 1])))
    demand_with_vouches(s) if absent else s.demand()


@act(lambda s: on_disk(s) and s.minority > 1 and not allows_one_absent(s))
def old_minority(s):
    """A minority of a group's disks come back from a power cut as old copies. With `rollbacks` at a minority, the group must wait
    for a further machine that stays away beyond `replace_after_ms`, and then lose nothing."""
    absent, *victims = s.rng.sample(list(s.group().memories), s.minority + 1)
    s.strike("kill", "memory", victims)
    for server in victims:
        s.pod.save_copy(server)
    s.recover()
    s.linger()
    waiting = frozenset(g.id for g in s.status.groups if absent in g.memories)
    cut_power(s, s.pod.servers)
    for server in victims:
        s.pod.damage(("memory", server), "old", s.rng)
    s.revive("server", [server for server in s.pod.servers if server != absent])
    s.record.starved.append(Window(s.label, now(), waiting))
    s.linger(6, 7)


@act()
def clocks(s):
    """Any processes' clocks and a minority of the hosts' are wrong, while leaders restart."""
    for what, servers in ("process", s.some(1, len(s.pod.servers))), ("memory", s.minorities()):
        for part in servers[::2], servers[1::2]:
            s.switch(
                "skew",
                what,
                part,
                f"--by-ms={s.rng.choice([-1, 1]) * s.rng.choice([150, 5000, 3600000])}",
            )
    s.demand()
    s.linger()
    s.rng.choice([quick_restart, lone_survivor])(s)


@act()
def suspended(s):
    """A machine stands still, and so does its monotonic clock. It goes on, and is then the only one with a process."""
    server, *others = s.rng.sample(s.pod.servers, len(s.pod.servers))
    (file := s.pod.dir / f"servers/{server}/lost-time").write_bytes(bytes(8))
    s.strike("kill", "server", [server])
    s.recover()
    s.strike("pause", "server", [server])
    sleep(seconds := s.rng.uniform(1.5, 4))
    with open(file, "r+b") as lost:
        lost.write(struct.pack("q", int(seconds * 1e9)))
    s.revive("server", [server])
    s.demand()
    s.strike("kill", "process", others)
    s.demand()
    s.linger()
    s.recover()
    s.strike("kill", "server", [server])
    file.unlink()


@act()
def log_ahead(s):
    """Most hosts' clocks are ahead for a moment, so the log stays ahead of time for twice as long."""
    ahead = s.switch(
        "skew",
        "memory",
        s.rng.choice([s.pod.servers, s.cell(s.group())]),
        "--by-ms=2000",
        name="ahead",
    )
    sleep(0.7)
    s.unswitch(ahead)
    s.strike("kill", "process", s.some(1, 2))
    s.demand(steady=False)
    s.wait(
        "progress",
        lambda: max(s.clients.newest) > s.record.epoch_at(now()) and "the log stays ahead of time",
    )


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
