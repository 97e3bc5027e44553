"""What the soak's acts stand on. Each begins with a pod that is well, and `recover` then undoes whatever it has left in force."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor, wait
from time import monotonic as now, sleep

from pod import ids, until
from record import DECIDED, Demand, HOT, Harm, Sweep, TAGGED, UNAVAILABLE, Wait, Window

ACTS = {}


class Stuck(Exception):
    """The pod did not recover, so further faults would prove nothing."""


def act(needs=lambda stage: True):
    return lambda function: ACTS.setdefault(function.__name__, (function, needs))[0]


def on_disk(stage):
    return stage.args.durability == "disk"


def asks_for_force(refusal):
    """Whether a replacement was refused since the server has a last copy in sync, or may have the only good one (D83)."""
    return "copy in sync" in refusal or "too few copies of" in refusal


def asks_for_drain(refusal):
    """Whether a replacement was refused since a value that was decided at once is about to give the server a shard."""
    return "Drain it, and try again" in refusal


class Stage:
    def __init__(self, pod, clients, args):
        self.pod, self.clients, self.record, self.args = pod, clients, clients.record, args
        self.rng, self.label, self.switched = random.Random(f"nemesis {args.seed}"), "start", []
        self.backups = []  # When each began, and its file.
        self.ballast = None  # Shards of one group, which lengthen its log.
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
                excused=frozenset(s for w in record.drained if w.end > now() for s in w.servers),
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

    def command(self, command, *words, nobody_fills=False):
        """An operator's change, repeated as is safe. It must finish, with the flags that a refusal names if it might take a last good copy (D83).

        With `nobody_fills`, no daemon will fill the new homes that a removal gives out. The operator then adds --force once the
        command has said that it waits for those, and so each try is short enough to leave time for the next.
        """
        force, outputs = set(), []
        seconds = 4 if nobody_fills else self.args.patience

        def lack():
            child = self.pod.spawn(command, *words, *force, f"--wait={seconds:.0f}")
            output = child.communicate()[0]
            outputs.append(output)
            force.update(["--force"] * (command == "server replace" and asks_for_force(output)))
            if command == "server replace" and "--disk-is-lost --confirm" in output:
                force.update(["--disk-is-lost", "--confirm"])
            if command == "server replace" and asks_for_drain(output):
                self.drain_for_replacement(*words)
            force.update(["--force"] * (nobody_fills and "has yet to fill server" in output))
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

    def drain_for_replacement(self, server):
        """Unchecked, as is the drain that `tenure server replace` makes by itself."""
        self.command("server drain", server, "--force")

    def replace(self, server):
        window = Window(self.label, now(), self.all_groups, frozenset([server]))
        self.record.replaced.append(window)
        output = self.command("server replace", server)
        # A try was refused after its drain and said so, or it asked for a drain.
        if "It may be drained by now" in output or asks_for_drain(output):
            self.command("server undrain", server)
        window.end = now()
        if not asks_for_force(output):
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
        self.record.sweeps.append(Sweep(now(), asked=last))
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
