"""What an operator does meanwhile. Each act begins and ends with the pod at rest."""

import contextlib
import random
import re
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from clients import Clients
from faults import Faults
from lab import PATIENCE_S, Lab, now
from stores import Store
from tenure import tenure_pb2 as pb

ADVICE = re.compile(r"still has version (\d+), `tenure shards (\d+)=(\d+) --force --reset`")


def listed(servers: list[int]) -> str:
    return ",".join(map(str, servers))


class Acts:
    def __init__(self, lab: Lab, clients: Clients, store: Store, faults: Faults, seed: int) -> None:
        self.lab, self.clients, self.store, self.faults = lab, clients, store, faults
        self.draw = random.Random(seed)
        self.size = len(lab.servers())
        self.log_sizes: dict[int, int] = {}

    def until(self, what: str, holds: Callable[[], object]) -> None:
        deadline = now() + PATIENCE_S
        while not holds():
            if now() > deadline:
                raise TimeoutError(what)
            time.sleep(0.3)

    def insist(self, *words: object) -> None:
        """Every command is safe to repeat, and must work once the faults are over."""

        def works() -> bool:
            if self.lab.tenure(*words)[0] == 0:
                return True
            self.follow_advice()
            return False

        self.until(f"tenure {' '.join(map(str, words))} succeeds", works)

    def expect(self, rule: str, holds: object, text: object) -> None:
        self.lab.record.add("kept" if holds else "broken", rule=rule, text=str(text))
        if not holds:
            self.lab.say("BROKEN", rule, text)

    def advice(self) -> dict[int, tuple[int, int]]:
        """By shard: the daemon that asks for a reset of its present set, and the server to use."""
        found = {}
        sets = self.clients.list_sets()
        for server in set(self.lab.daemons) - self.lab.removed:
            text = self.lab.daemons[server].log.read_bytes()[self.log_sizes.get(server, 0) :]
            for version, shard, newest in ADVICE.findall(text.decode()):
                if sets.get(int(shard), {}).get("version") == int(version):
                    found[int(shard)] = server, int(newest)
        return found

    def follow_advice(self) -> None:
        """With one bad disk, the copy that the log names must have every acknowledged write."""
        for shard, (asker, newest) in ({} if self.faults.is_dealing else self.advice()).items():
            self.lab.daemons[asker].signal(signal.SIGSTOP)
            self.lab.tenure("shards", f"{shard}={newest}", "--force", "--reset")
            self.lab.record.add("reset", shard=shard, server=newest)
            self.lab.daemons[asker].signal(signal.SIGCONT)

    def rest(self) -> None:
        t0, lab, clients = now(), self.lab, self.clients

        def is_whole() -> bool:
            self.faults.ended_unasked(lab.servers())
            status = clients.status()
            return bool(
                status
                and status.map_log.has_quorum
                and len(status.map_log.voting) == len(status.map_log.memories)
                and all(
                    status.servers[s].process_up for s in lab.servers() if s < len(status.servers)
                )
                and all(
                    one.settling and one.cell == one.goal_cell and len(one.whole) == status.replicas
                    for one in status.groups
                )
            )

        def is_full() -> bool:
            if now() > t0 + 5:
                self.follow_advice()
            sets = clients.all_sets().values()
            return all(set(one["set"]) == set(one["homes"]) for one in sets)

        def takes_writes() -> bool:
            if now() > t0 + 5:
                self.follow_advice()
            return all(self.store.written.get(shard, 0) > t0 for shard in self.store.busy)

        self.until("every log is whole", is_whole)
        self.until("every busy shard takes writes", takes_writes)
        if lab.daemons:
            self.until("every set equals its homes", is_full)
        self.log_sizes = {server: one.log.stat().st_size for server, one in lab.daemons.items()}
        lab.record.add("rest")
        lab.say(f"at rest after {now() - t0:.1f} s")

    def play(self, name: str) -> None:
        self.lab.say("=== act", name)
        self.lab.record.add("act", name=name)
        self.faults.keep_old_copies()
        self.faults.may_lose = ["memory"] + ["daemon"] * bool(self.lab.daemons)
        getattr(self, name)()
        if self.store.library != "unfenced.so":
            self.rest()

    @contextlib.contextmanager
    def faults_and_a_colleague(self) -> Iterator[None]:
        """A second operator moves and shrinks shards meanwhile, and may be refused."""
        draw = random.Random(self.draw.random())

        def work() -> None:
            while self.faults.is_dealing:
                shard, homes = draw.choice(self.clients.shards), draw.sample(self.lab.servers(), 3)
                members = self.clients.listed[shard]["set"]
                commands: list[list[object]] = [
                    ["shards", f"{shard}={listed(homes)}"],
                    ["shard", "move", shard, homes[0]],
                    ["rebalance", "--copies", "--confirm"],
                    ["rebalance", "--confirm"],
                ]
                if len(members) > 2:
                    commands += [
                        ["shards", f"{shard}={listed(draw.sample(members, 2))}", "--force"]
                    ]
                self.lab.tenure(*draw.choice(commands), "--wait=1", "--timeout=3")
                time.sleep(draw.random() * 0.5)

        colleague = threading.Thread(target=work if self.lab.daemons else None, daemon=True)
        with self.faults.meanwhile():
            colleague.start()
            yield
        colleague.join()

    def only_faults(self) -> None:
        with self.faults_and_a_colleague():
            pass

    def same_servers(self) -> None:
        """Every shard has its homes among four servers, and all faults hit those."""
        four = self.faults.focus = self.draw.sample(self.lab.servers(), 4)
        self.faults.keep_old_copies()
        with self.faults.meanwhile(12):
            while self.faults.is_dealing and self.draw.random() < 0.8:
                homes = (f"{s}={listed(self.draw.sample(four, 3))}" for s in self.clients.shards)
                self.lab.tenure("shards", *homes, "--wait=2", "--timeout=3")
                time.sleep(self.draw.random() * 3)
        self.faults.focus = []

    def drained_among_faults(self) -> None:
        """Sets come down to the drained server, which must then serve them itself."""
        four = self.faults.focus = self.draw.sample(self.lab.servers(), 4)
        self.insist(
            "shards", *(f"{s}={listed(self.draw.sample(four, 3))}" for s in self.clients.shards)
        )
        self.rest()
        self.drain_until_done(four[0])
        with self.faults.meanwhile(12):
            pass
        self.faults.focus, t0 = [], now()

        def is_served() -> bool:
            unserved = {shard for shard in self.store.busy if self.store.written[shard] < t0}
            return unserved <= set(self.advice())

        self.until("every shard takes writes, or asks for a reset", is_served)
        self.insist("server", "undrain", four[0], "--wait=10")

    def new_homes(self) -> None:
        with self.faults.meanwhile():
            for _ in range(3):
                shards = self.draw.sample(self.clients.shards, len(self.clients.shards) // 3)
                wanted = {shard: self.draw.sample(self.lab.servers(), 3) for shard in shards}
                self.insist("shards", *(f"{s}={listed(homes)}" for s, homes in wanted.items()))
                sets = self.clients.all_sets()
                wrong = [
                    (s, homes, sets[s]) for s, homes in wanted.items() if sets[s]["homes"] != homes
                ]
                self.expect("a command has done what it says", not wrong, wrong)
                time.sleep(self.draw.random() * 2)

    def move(self) -> None:
        with self.faults.meanwhile():
            # Rivals propose for the last busy shards, and would take those away again.
            for shard in self.draw.sample(self.clients.shards[:12], 10):
                server = self.draw.choice(self.lab.servers())
                self.insist("shard", "move", shard, server, "--wait=10")
                homes = self.clients.all_sets()[shard]["homes"]
                is_done = homes[0] == server and len(set(homes)) == 3
                self.expect("a command has done what it says", is_done, (shard, server, homes))
                time.sleep(0.2)

    def add_rack(self) -> None:
        before = len(self.lab.processes)
        count = max(1, self.size - len(self.lab.servers()))
        with self.faults_and_a_colleague():

            def is_added() -> bool:
                self.lab.tenure("server", "add", f"--count={count}", "--wait=20")
                self.lab.adopt()
                return len(self.lab.processes) > before

            self.until("servers are added", is_added)
            for server in range(before, len(self.lab.processes)):
                self.store.start_daemon(server)
            self.until("they serve", self.all_serve)
            self.insist("rebalance", "--copies", "--confirm", "--wait=15")

    def all_serve(self) -> bool:
        status = self.clients.status()
        serving = [one.id for one in status.servers if one.standing == 0] if status else []
        return serving == self.lab.servers()

    def remove(self, servers: list[int]) -> None:
        """Their disks are destroyed as soon as the command has succeeded."""
        self.faults.leaving = self.faults.leaving | set(servers)
        self.insist("server", "remove", listed(servers), "--wait=15")
        self.lab.removed |= set(servers)
        self.until("their faults end", lambda: not self.faults.taken & set(servers))
        for server in servers:
            for program in self.lab.programs(server):
                program.kill()
                program.wipe()
        self.lab.record.add("removed", servers=servers)

    def retire_rack(self) -> None:
        rack = self.faults.pick("rack", self.draw)[: self.size // 4]
        with self.faults_and_a_colleague():
            self.remove(rack)

    def replace(self) -> None:
        server = self.draw.choice(self.lab.servers())
        self.faults.may_lose = []
        with self.faults.take([server]), self.faults_and_a_colleague():
            if self.draw.random() < 0.5:
                self.drain_until_done(server)
            for program in self.lab.programs(server, "daemon"):
                program.kill()
            self.replace_stopped(server)

    def replace_stopped(self, server: int) -> None:
        """The old disk stays until the pod agrees, since it may have a last copy."""
        daemons = self.lab.programs(server, "daemon")

        def is_replaced() -> bool:
            if self.lab.tenure("server", "replace", server, "--wait=20")[0] == 0:
                return True
            status = self.clients.status()
            if status and not status.servers[server].awaits_swap and self.is_old(server):
                for program in daemons:
                    program.start()
                time.sleep(1)
                for program in daemons:
                    program.kill()
            return False

        self.until("the server is replaced", is_replaced)
        self.lab.adopt([server])
        for program in daemons:
            self.faults.spoil(server, "daemon", False)
            program.start()
        self.insist("server", "undrain", server, "--wait=10")

    def is_old(self, server: int) -> bool:
        return self.lab.memories[server].is_running()

    def drain_until_done(self, server: int) -> None:
        """A set may come down to the drained server, and doctor then advises an undrain."""

        def is_drained() -> bool:
            if self.lab.tenure("server", "drain", server, "--owner=check", "--wait=6")[0] == 0:
                return True
            if any(one["set"] == [server] for one in self.clients.all_sets().values()):
                self.lab.tenure("server", "undrain", server, "--wait=6")
                time.sleep(1)
            self.follow_advice()
            return False

        self.until("the server is drained", is_drained)

    def drain(self) -> None:
        server = self.draw.choice(self.lab.servers())
        with self.faults.take([server]), self.faults_and_a_colleague():
            self.drain_until_done(server)
            for program in self.lab.programs(server):
                program.kill()
                program.start()
            self.insist("server", "undrain", server, "--wait=10")

    def all_come_to_run(self, release: str) -> None:
        def runs(server: int) -> bool:
            answer = self.clients.call("Ping", pb.PingRequest(), server)
            return bool(answer and answer.protocol == self.lab.protocols[release])

        self.until(f"all run the {release} release", lambda: all(map(runs, self.lab.servers())))
        self.expect("a command has done what it says", True, release)

    def upgrade(self) -> None:
        """To the other release, so every second one goes back."""
        release = "next" if self.lab.release == "present" else "present"
        with self.faults_and_a_colleague():
            self.lab.install(release)
            self.insist("upgrade", "--for=8s", "--wait=20")
        self.all_come_to_run(release)

    def take_back(self, leavers: Sequence[int] = ()) -> None:
        """By the manual's steps, from a release whose processes work, hang or die."""
        if self.lab.release == "present":
            self.upgrade()
        how = self.draw.choice([signal.SIGCONT, signal.SIGSTOP, signal.SIGKILL])
        rest = self.draw.sample(self.lab.servers(), len(self.lab.servers()))
        rest.remove(first := next(server for server in rest if server not in leavers))
        self.faults.note("bad release", how=how.name, first=first)
        for server in first, *rest:
            self.lab.processes[server].signal(how)
        self.lab.install("present")
        process = self.lab.processes[first]
        subprocess.run([*process.command, "--take-back"], check=True, capture_output=True)
        process.kill()
        process.start()

        def has_taken_back() -> bool:
            answer = self.clients.call("Ping", pb.PingRequest(), first)
            is_back = answer and answer.protocol == self.lab.protocols["present"]
            return bool(is_back and self.clients.call("Status", pb.StatusRequest(), first))

        self.until("the first process answers", has_taken_back)
        for server in rest:
            self.lab.processes[server].signal(signal.SIGCONT)
        time.sleep(self.draw.random())
        for server in rest:
            self.lab.processes[server].kill()
            self.lab.processes[server].start()
        with self.faults.meanwhile(3):
            if leavers:
                self.remove(list(leavers))
            self.insist("upgrade", "--for=8s", "--wait=20")
        self.all_come_to_run("present")

    def take_back_in_removal(self) -> None:
        """The new release fails while a rack is leaving, and the old one must finish that."""
        if self.lab.release == "present":
            self.upgrade()
            self.rest()
        rack = self.faults.pick("rack", self.draw)[: self.size // 4]
        self.faults.leaving |= set(rack)
        self.lab.tenure("server", "remove", listed(rack), "--wait=1")
        self.faults.may_lose = []
        self.take_back(rack)

    def power_cut(self) -> None:
        """It drops no unsynced write. One memory and one storage disk come back as old copies."""
        with self.without(self.lab.servers(), "process memory daemon"):
            config = (self.lab.dir / f"servers/{self.lab.servers()[0]}/server.toml").read_text()
            ram = Path(tomllib.loads(config)["ram_dir"])
            for pattern in "*.witness", "process-*.map", "process-*.reaches":
                for file in ram.glob(pattern):
                    file.unlink()
            old = self.draw.choice(self.faults.olds("memory"))
            for part in self.faults.may_lose:
                self.faults.spoil(old, part, True)

        def has_resumed() -> bool:
            if "tenure vouch" in self.lab.tenure("doctor", is_quiet=True)[1]:
                self.lab.tenure(
                    "vouch", listed([s for s in self.lab.servers() if s != old]), "--confirm"
                )
            status = self.clients.status()
            return bool(status and status.map_log.has_quorum) and all(
                group.settling for group in status.groups
            )

        self.until("the pod resumes", has_resumed)

    @contextlib.contextmanager
    def without(self, servers: list[int], parts: str) -> Iterator[None]:
        programs = [one for server in servers for one in self.lab.programs(server, parts)]
        self.faults.note("kill", parts=parts, servers=servers)
        for program in programs:
            program.signal(signal.SIGKILL)
        for program in programs:
            program.kill()
        yield
        for program in programs:
            program.start()

    def one_process(self) -> None:
        last, *rest = self.draw.sample(self.lab.servers(), len(self.lab.servers()))
        with self.without(rest, "process"):
            if self.draw.random() < 0.5:
                with self.without([last], "process"):
                    self.faults.spoil(last, "process", False)
            epoch = self.clients.epoch() + 5
            self.until(
                "one process decides",
                lambda: self.clients.read(epoch, self.clients.shards, at=last),
            )
            self.expect("one process decides", True, last)
            # Daemons now claim their shards, and claim them again when one of them dies.
            with self.without(rest[:2], "daemon"):
                time.sleep(3)
            time.sleep(2)

    def no_majority(self) -> None:
        """A change that is asked for meanwhile must wait, and doctor must say why."""
        servers = self.draw.sample(self.lab.servers(), len(self.lab.servers()))
        with self.without(servers[2:], "memory"):
            t0 = now()
            with self.without(servers[-2:], "process"):
                self.lab.tenure(
                    "server", "weight", f"{servers[0]}={self.draw.randint(1, 2)}", "--timeout=2"
                )
            is_reported = False
            while not is_reported and now() < t0 + 20:
                is_reported = "pod map's log" in self.lab.tenure("doctor", is_quiet=True)[1]
            self.expect("doctor reports a map without a quorum", is_reported, len(servers))
            self.lab.record.add("outage", t0=t0)

    def lone_copy(self) -> None:
        """A removal must wait while a shard is down to one copy, whose disk is then lost."""
        lab, shard = self.lab, self.draw.choice(self.store.busy[:4])
        lone, *others = self.draw.sample(self.clients.all_sets()[shard]["set"], 3)
        removal = "server", "remove", listed(others), "--wait=2"
        is_asked_first, is_lost_first = (self.draw.random() < 0.5 for _ in range(2))
        self.faults.leaving |= set(others)

        def cut_off(these: set[int]) -> None:
            self.faults.note("bad data network", servers=sorted(these))
            pairs = [[a, b] for a in these for b in set(lab.servers()) - these]
            self.store.set_network(cut=pairs + [[b, a] for a, b in pairs])

        def lose_disk() -> None:
            with self.without([lone], "daemon"):
                self.faults.spoil(lone, "daemon", False)

        def members() -> list[int]:
            return list(self.clients.all_sets()[shard]["set"])

        if is_asked_first:
            cut_off({lone, *others})
            lab.tenure(*removal)
        with self.without(others, "daemon"):
            self.until("the set has lost them", lambda: not set(members()) & set(others))
            cut_off({lone})
        if is_lost_first:
            lose_disk()
        has_ended = lab.tenure(*removal)[0] == 0
        for whom in "leader", "all":
            with self.without([] if has_ended else self.faults.pick(whom, self.draw), "process"):
                time.sleep(self.draw.random())
            has_ended = has_ended or lab.tenure(*removal)[0] == 0
        is_kept = not has_ended or len(members()) > 1
        self.expect("a removal waits for a lone copy", is_kept, (shard, members()))
        if not is_lost_first:
            lose_disk()
        self.store.set_network()
        if has_ended:
            return self.remove(others)
        for server in others:
            self.insist("server", "undrain", server, "--wait=10")
        self.faults.leaving -= set(others)

    def replace_beside_lone_copy(self) -> None:
        """A lone member's disk is lost, so the two homes that it had dropped have the only data."""
        lab, shard = self.lab, self.draw.choice(self.store.busy[:4])
        lone, *others = self.clients.all_sets()[shard]["set"]
        with self.without(others, "daemon"):
            self.until("one copy is left", lambda: self.clients.all_sets()[shard]["set"] == [lone])
            with self.without([lone], "daemon"):
                self.faults.spoil(lone, "daemon", False)
        if self.draw.random() < 0.5:
            elsewhere = self.draw.sample(sorted(set(lab.servers()) - {lone, *others}), 2)
            self.insist("shards", f"{shard}={listed([lone, *elsewhere])}")
        self.replace_the_last_data(shard, others)

    def replace_beside_blank_member(self) -> None:
        """All daemons of a volume restart, one of them blank, so it waits with a full set."""
        shard = self.draw.choice(self.store.busy[:4])
        blank, *others = self.clients.all_sets()[shard]["set"]
        with self.without([blank, *others], "daemon"):
            self.faults.spoil(blank, "daemon", False)
        self.replace_the_last_data(shard, others)

    def replace_the_last_data(self, shard: int, others: list[int]) -> None:
        lab = self.lab
        replaced = []
        for server in others:
            lab.tenure("server", "drain", server, "--wait=5")
            if lab.tenure("server", "replace", server, "--wait=20")[0] == 0:
                replaced.append(server)
                lab.adopt([server])
                with self.without([server], "daemon"):
                    self.faults.spoil(server, "daemon", False)
            self.insist("server", "undrain", server, "--wait=10")
        self.expect("a replacement spares a shard's last data", replaced != others, shard)
        if replaced == others:
            raise TimeoutError(f"no disk has shard {shard}")

    def drained_last(self) -> None:
        """The two other daemons of a shard restart, with their disks, while a server is drained."""
        shard = self.draw.choice(self.store.busy[:4])
        drained, *others = self.draw.sample(self.clients.all_sets()[shard]["set"], 3)
        self.insist("server", "drain", drained, "--owner=check", "--wait=10")
        with self.without(others, "daemon"):
            pass
        t0 = now()
        while self.store.written[shard] < t0 + 2 and now() < t0 + 20:
            time.sleep(0.2)
        is_served = self.store.written[shard] > t0 + 2
        text = self.lab.tenure("shard", "show", shard)[1]
        self.expect("a shard whose daemons all run is served", is_served, text)
        self.insist("server", "undrain", drained, "--wait=10")

    def successors(self) -> None:
        """Kills leaders, and often the processes that are replaying their logs."""
        for _ in range(4):
            status = self.clients.status()
            leaders = sorted({one.leader for one in status.groups} - {-1}) if status else []
            rest = [server for server in self.lab.servers() if server not in leaders]
            how = self.draw.choice([signal.SIGKILL, signal.SIGSTOP])
            victims = leaders + rest[: self.draw.choice([0, 1, 3, len(rest) - 1])]
            self.faults.note("kill" if how == signal.SIGKILL else "pause", servers=victims)
            for server in victims:
                self.lab.processes[server].signal(how)
                time.sleep(self.draw.choice([0, 0.005, 0.03, 0.1]))
            time.sleep(0.7)
            for server in victims:
                if how == signal.SIGKILL:
                    self.lab.processes[server].kill()
                    self.lab.processes[server].start()
                self.lab.processes[server].signal(signal.SIGCONT)
            time.sleep(1)

    def deposed_primaries(self) -> None:
        """Their daemons run on and hear nothing, so only the fence stops them."""
        for shard in self.store.busy[:2] + self.clients.shards[-6:]:
            answer = self.clients.call("GetShard", pb.GetShardRequest(shard=shard))
            if answer and answer.primary >= 0:
                self.faults.note("pause", parts="process", servers=[answer.primary])
                self.lab.processes[answer.primary].signal(signal.SIGSTOP)
                self.store.stay_with(answer.primary, shard, 3)
                self.lab.processes[answer.primary].signal(signal.SIGCONT)
                time.sleep(0.5)
