"""A real pod, and the harm that can be done to it: through pod.json, signals and `tenure`."""

import json
import os
import random
import resource
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

FULL_DISK_BYTES = 4096


class Program(NamedTuple):
    kind: str  # "process" or "memory"
    server: int


def processes(servers: Iterable[int]) -> list[Program]:
    return [Program("process", server) for server in servers]


def memories(servers: Iterable[int]) -> list[Program]:
    return [Program("memory", server) for server in servers]


def _thread_states(pid: int) -> set[str]:
    try:
        return {
            stat.read_text().rpartition(")")[2].split()[0]
            for stat in Path(f"/proc/{pid}/task").glob("*/stat")
        }
    except OSError:  # A thread ended meanwhile.
        return {"?"}


class Pod:
    """Each method returns only once its harm is certain, since the rules rely on those times."""

    def __init__(self, programs: Path, folder: Path):
        self._tenure = programs / "tenure"
        self._folder = folder
        self._dir = folder / "pod"
        self._children: dict[Program, subprocess.Popen] = {}
        self._pids: dict[Program, int] = {}
        self.killed: set[Program] = set()
        self.paused: set[Program] = set()

    def up(self, flags: Iterable[str] = ()) -> None:
        self.run("up", "--detach", *flags)
        self._adopt()
        self.servers = [s["id"] for s in self.description["servers"] if s["process"]["pid"]]

    def down(self) -> None:
        self.run("down")
        for child in self._children.values():
            child.wait()

    def fault(self, *words: object) -> None:
        """`tenure fault`, for what signals cannot do."""
        self.run("fault", *map(str, words))
        self._adopt()

    def add(self, count: int, wait_s: int, map_may_be_lost: bool) -> range:
        """`tenure server add`. These guests never count among `servers`."""
        first = len(self.description["servers"])
        command = "server add", f"--count={count}", f"--wait={wait_s}"
        try:
            self.run(*command)
        except RuntimeError as error:
            if not (map_may_be_lost and "the pod map's log has lost too much" in str(error)):
                raise
            self._restart_map(*command)
        self._adopt()
        return range(first, first + count)

    def _restart_map(self, *command: str) -> None:
        """With its word that the map is the newest."""
        print("            with --restart-map", flush=True)
        self.run(*command, "--restart-map", f"--map-is-newest={len(self.servers)}")

    def remove(self, guests: range, wait_s: int) -> None:
        self.run("server remove", f"{guests[0]}-{guests[-1]}", f"--wait={wait_s}")

    def destroy(self, programs: Iterable[Program]) -> None:
        """Kills programs of guests, for good."""
        for program in programs:
            with suppress(ProcessLookupError):  # A process that is removed stops by itself.
                self._signal({program}, signal.SIGKILL, until={"Z"})

    def save(self) -> Path:
        """`tenure backup`."""
        file = self._folder / "pod.backup"
        self.run("backup", file)
        return file

    def restore(self, file: Path, after_epoch: int) -> "Pod":
        """Another pod, which is not up yet."""
        (self._folder / "restored").mkdir()
        other = Pod(self._tenure.parent, self._folder / "restored")
        other.run("restore", file, f"--after-epoch={after_epoch}")
        return other

    def live(self) -> set[int]:
        return {s for s in self.servers if Program("process", s) not in self.killed | self.paused}

    def crashed(self) -> list[Program]:
        running = set(processes(self.servers) + memories(self.servers)) - self.killed
        return sorted(program for program in running if not self._is(program, self._pids[program]))

    def kill(self, programs: Iterable[Program]) -> None:
        programs = set(programs) - self.killed
        self.killed |= self._signal(programs, signal.SIGKILL, until={"Z"})
        self.paused -= programs

    def pause(self, programs: Iterable[Program]) -> None:
        self.paused |= self._signal(set(programs) - self.killed, signal.SIGSTOP, until={"T", "Z"})

    def revive(self, programs: Iterable[Program]) -> None:
        programs = set(programs)
        self._signal(programs & self.paused, signal.SIGCONT)
        for program in sorted(programs & self.killed):
            if program in self._children:
                self._children[program].wait()
            with open(self._folder / f"{program.kind}-{program.server}.log", "ab") as log:
                child = subprocess.Popen(self._entry(program)["command"], stdout=log, stderr=log)
            self._children[program], self._pids[program] = child, child.pid
            while child.poll() is None and not self._is(program, child.pid):
                time.sleep(0.001)
        self.killed -= programs
        self.paused -= programs

    def fill_disks(self, programs: Iterable[Program], full: bool) -> None:
        """A limit on the size of files stands in for a full disk."""
        limit = FULL_DISK_BYTES if full else resource.RLIM_INFINITY
        for program in programs:
            limits = limit, resource.RLIM_INFINITY
            resource.prlimit(self._pids[program], resource.RLIMIT_FSIZE, limits)

    def lose_witnesses(self, pod_id: str, servers: Iterable[int]) -> None:
        """What a power cut does to memory hosts that have been killed."""
        for server in servers:
            ram = Path(f"/dev/shm/tenure-{os.getuid()}/{pod_id}")
            (ram / f"memory-{server}.witness").unlink()
            (ram / f"process-{server}.map").unlink(missing_ok=True)

    def back_up(self, programs: Iterable[Program]) -> None:
        for program in programs:
            self.pause([program])
            shutil.rmtree(self._copy(program), ignore_errors=True)
            shutil.copytree(self._entry(program)["dir"], self._copy(program))
            self.revive([program])

    def damage(self, program: Program, how: str, rng: random.Random) -> None:
        """Leaves the disk of a killed program "empty", "old" (as last backed up) or "corrupt"."""
        disk = Path(self._entry(program)["dir"])
        for file in sorted(disk.iterdir()):
            if how != "corrupt":
                file.unlink()
            elif rng.random() < 0.7 and (data := bytearray(file.read_bytes())):
                for _ in range(rng.randint(1, 20)):
                    data[rng.randrange(len(data))] ^= rng.randint(1, 255)
                file.write_bytes(data)
        if how == "old":
            shutil.copytree(self._copy(program), disk, dirs_exist_ok=True)

    def run(self, command: str, *words: object) -> None:
        done = subprocess.run(
            [self._tenure, *command.split(), "--dir", self._dir, *words],
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        if done.returncode != 0:
            raise RuntimeError(f"tenure {command} {' '.join(map(str, words))}: {done.stdout}")

    def _adopt(self) -> None:
        """Learns the pids of the programs that `tenure` has started."""
        self.description = json.loads((self._dir / "pod.json").read_text())
        for server in self.description["servers"]:
            for kind in ("process", "memory"):
                program, pid = Program(kind, server["id"]), server[kind]["pid"]
                if self._is(program, pid) or program not in self._pids:
                    self._pids[program] = pid

    def _entry(self, program: Program) -> dict:
        return self.description["servers"][program.server][program.kind]

    def _copy(self, program: Program) -> Path:
        return self._folder / f"copy-of-{program.kind}-{program.server}"

    def _is(self, program: Program, pid: int) -> bool:
        try:
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
        except OSError:
            return False
        return words == self._entry(program)["command"]

    def _signal(self, programs: set[Program], number: int, until: set[str] | None = None):
        """Returns those that were there to be signalled: the others have crashed."""
        there = {program for program in programs if self._is(program, self._pids[program])}
        for program in there:
            os.kill(self._pids[program], number)
        for program in there:
            while until and not _thread_states(self._pids[program]) <= until:
                time.sleep(0.001)
        return there
