"""Faults that end by themselves, and that stay within what the documents promise to survive."""

import contextlib
import random
import shutil
import signal
import subprocess
import threading
import time
import traceback
from collections.abc import Iterator

from clients import Clients
from lab import Lab, Program, now
from stores import KeyValues, Store

PARTS = "process", "daemon", "daemon", "process daemon", "memory", "process memory daemon"
WHOM = ["one"] * 4 + ["leader"] * 3 + ["set", "pair", "rack", "most", "all"]


class Faults:
    """Between two rests, at most one storage disk and one memory go bad."""

    def __init__(self, lab: Lab, clients: Clients, store: Store, seed: int) -> None:
        self.lab, self.clients, self.store = lab, clients, store
        self.draw = random.Random(seed)
        self.lock = threading.Lock()
        self.taken: set[int] = set()
        self.may_lose: list[str] = []
        self.focus: list[int] = []  # If not empty, faults are short, and hit only these.
        self.leaving: set[int] = set()  # The command stops their programs.
        self.threads: list[threading.Thread] = []

    @property
    def is_dealing(self) -> bool:
        return any(thread.is_alive() for thread in self.threads)

    @contextlib.contextmanager
    def take(self, servers: list[int]) -> Iterator[list[int]]:
        """Yields those of them that no other fault or act has."""
        with self.lock:
            free = sorted(set(servers) - self.taken - self.lab.removed)
            self.taken |= set(free)
        try:
            yield free
        finally:
            with self.lock:
                self.taken -= set(free)

    def pick(self, whom: str, draw: random.Random) -> list[int]:
        if self.focus:
            return draw.sample(self.focus, draw.choice([1, 1, 2]))
        servers = self.lab.servers()
        one = draw.choice(servers)
        if whom == "leader" and (status := self.clients.status()):
            return [max(0, draw.choice(status.groups).leader)]
        if whom in ("set", "pair"):
            members = self.clients.listed.get(draw.choice(self.clients.shards), {}).get("set")
            return list(members or [one])[: 2 if whom == "pair" else None]
        if whom == "rack":
            racks = [entry["rack"] for entry in self.lab.json["servers"]]
            return [server for server in servers if racks[server] == racks[one]]
        if whom == "most":
            return draw.sample(servers, draw.randint(len(servers) // 2 + 1, len(servers) - 1))
        return servers if whom == "all" else [one]

    def note(self, kind: str, **facts: object) -> None:
        self.lab.record.add("fault", kind=kind, **facts)
        self.lab.say("fault:", kind, facts)

    def old_copy(self, program: Program) -> str:
        return f"{self.lab.folder}/old/{program.log.stem}"

    def olds(self, part: str) -> list[int]:
        return [s for s in self.lab.servers() if (self.lab.folder / f"old/{part}-{s}").exists()]

    def keep_old_copies(self) -> None:
        """Of one server's files, as a snapshot would take them."""
        server = self.draw.choice(self.focus or self.lab.servers())
        for program in self.lab.programs(server, "memory daemon"):
            shutil.rmtree(self.old_copy(program), ignore_errors=True)
            (self.lab.folder / "old").mkdir(exist_ok=True)
            program.signal(signal.SIGSTOP)
            time.sleep(0.05)
            subprocess.run(["cp", "-a", program.folder, self.old_copy(program)])
            program.signal(signal.SIGCONT)

    def spoil(self, server: int, part: str, is_old: bool) -> None:
        """The program must be down."""
        [program] = self.lab.programs(server, part)
        self.note(f"{'old' if is_old else 'blank'} disk of {part}", server=server)
        program.wipe()
        if is_old:
            subprocess.run(["cp", "-aT", self.old_copy(program), program.folder], check=True)

    def lose_disk(self, draw: random.Random, seconds: float) -> None:
        with self.lock:
            if not self.may_lose:
                return
            part = self.may_lose.pop(draw.randrange(len(self.may_lose)))
        olds = self.olds(part)
        is_old = bool(olds) and draw.random() < 0.5
        among = olds if is_old else self.lab.servers()
        with self.take([draw.choice(sorted(set(among) & set(self.focus)) or among)]) as servers:
            for server in servers:
                programs = self.lab.programs(server, draw.choice([part, f"{part} process"]))
                for program in programs:
                    program.kill()
                self.spoil(server, part, is_old)
                if len(programs) > 1 and not is_old:
                    self.spoil(server, "process", False)
                time.sleep(seconds)
                for program in programs:
                    program.start()

    def one(self, draw: random.Random) -> None:
        kind = draw.choice(["kill"] * 4 + ["pause"] * 3 + ["cut", "cut", "disk", "disk", "data"])
        seconds, whom = draw.choice([0.05, 0.3, 0.8, 1.5, 3]), draw.choice(WHOM)
        seconds = min(seconds, 0.8) if self.focus else seconds
        parts = draw.choice(PARTS if self.lab.daemons else ["process"] * 3 + ["process memory"])
        if kind == "disk":
            return self.lose_disk(draw, seconds)
        with self.take(self.pick(whom, draw)) as servers:
            programs = [one for server in servers for one in self.lab.programs(server, parts)]
            if kind in ("kill", "pause") and programs:
                self.note(kind, parts=parts, servers=servers, seconds=seconds)
                self.ended_unasked(servers)
                for program in programs:
                    program.signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
                time.sleep(seconds)
                for program in programs:
                    if kind == "kill":
                        program.kill()
                        program.start()
                    program.signal(signal.SIGCONT)
            elif kind == "cut" and servers:
                how = draw.choice(
                    ["--links=both", "--one-way", "--links=messages", "--links=memory"]
                )
                pick = "--pick=ids:" + ",".join(map(str, servers))
                words = "fault", "cut", pick, f"--for-ms={int(seconds * 1000)}", how
                status, said = self.lab.tenure(*words, is_quiet=True)
                self.note(kind if status == 0 else "failed cut", words=words, said=said * status)
            elif kind == "data" and servers and isinstance(self.store, KeyValues):
                self.note("bad data network", servers=servers, seconds=seconds)
                cut = [[a, b] for a in servers[:2] for b in self.lab.servers()]
                cut += [[b, a] for a, b in cut if draw.random() < 0.7]
                self.store.set_network(cut=cut, loss=draw.choice([0, 0.1]), repeat=0.1)
                time.sleep(seconds)
                self.store.set_network()

    def ended_unasked(self, servers: list[int]) -> None:
        for server in set(servers) - self.leaving:
            for program in self.lab.programs(server):
                if program.fd >= 0 and not program.is_running():
                    text = f"{program.log.stem}: {program.child and program.child.poll()}"
                    self.lab.record.add("broken", rule="no program ends by itself", text=text)
                    self.lab.say("ended by itself:", text)
                    program.kill()
                    program.start()

    @contextlib.contextmanager
    def meanwhile(self, least_s: float = 7, most_s: float = 16) -> Iterator[None]:
        """Two lines of faults overlap each other and the block."""
        began, is_over = now(), threading.Event()

        def deal(draw: random.Random) -> None:
            try:
                while now() < began + (least_s if is_over.is_set() else most_s):
                    time.sleep(draw.random() * (0.4 if self.focus else 1.2))
                    self.one(draw)
            except Exception:
                self.lab.record.add("broken", rule="rig", text=traceback.format_exc())

        draws = [random.Random(self.draw.random()) for _ in range(2)]
        self.threads = [threading.Thread(target=deal, args=[draw], daemon=True) for draw in draws]
        for thread in self.threads:
            thread.start()
        try:
            time.sleep(0.5 + 2 * self.draw.random())
            yield
        finally:
            is_over.set()
            for thread in self.threads:
                thread.join()
