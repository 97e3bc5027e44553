"""A local pod and the harm that can be done to it, through `tenure`, pod.json, signals and files."""
import json
import os
import resource
import shutil
import signal
import subprocess
from contextlib import contextmanager, suppress
from datetime import datetime
from pathlib import Path
from time import monotonic as now, sleep, time
from typing import NamedTuple

HALVES = "memory", "process"


class CannotTell(RuntimeError):
    """The run itself went wrong."""


class Program(NamedTuple):
    half: str  # "process" or "memory"
    server: int


def processes(servers):
    return [Program("process", server) for server in servers]


def memories(servers):
    return [Program("memory", server) for server in servers]


def ids(servers):
    return ",".join(map(str, sorted(servers)))


def states(pid):
    with suppress(OSError):
        return {
            path.read_text().rpartition(")")[2].split()[0]
            for path in Path(f"/proc/{pid}/task").glob("*/stat")
        }
    return {"?"}  # A thread ended meanwhile.


class Pod:
    """A program is (half, server). It is signalled only while its pid still has its command line.

    Each method returns only once its harm is certain, since the rules rely on those times.
    """

    def __init__(self, programs, work):
        self.tenure, self.work, self.dir = programs / "tenure", work, work / "pod"
        self.pids, self.children, self.switches = {}, [], []
        self.down, self.removed = {}, set()  # down: by program, "kill" or "pause".
        self.entries, self.servers, self.spoiled = {}, [], set()

    def spawn(self, command, *words):
        return subprocess.Popen(
            [self.tenure, *command.split(), "--dir", self.dir, *map(str, words)],
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    def run(self, command, *words):
        child = self.spawn(command, *words)
        output = child.communicate()[0]
        if child.returncode:
            raise CannotTell(f"tenure {command} {' '.join(map(str, words))}: {output}")
        if (self.dir / "pod.json").exists():
            self.adopt()

    def up(self, flags=()):
        """Servers that it does not start had been removed from a pod that was restored."""
        self.run("up", "--detach", *flags)
        self.removed |= {id for id, entry in self.entries.items() if not entry["process"]["pid"]}
        self.adopt()

    def fault(self, *words):
        """`tenure fault`, for what signals cannot do."""
        self.run("fault", *words)

    def adopt(self):
        """Learns of servers, and of the programs that `tenure` has started."""
        self.description = json.loads((self.dir / "pod.json").read_text())
        self.entries = self.entries | {entry["id"]: entry for entry in self.description["servers"]}
        self.servers = sorted(set(self.entries) - self.removed)
        for program in ((half, server) for half in HALVES for server in self.entries):
            if (pid := self.entry(program)["pid"]) and self.is_running(program, pid):
                self.pids[program] = pid

    def entry(self, program):
        return self.entries[program[1]][program[0]]

    def is_running(self, program, pid=None):
        with suppress(OSError):
            words = (
                Path(f"/proc/{pid or self.pids.get(program)}/cmdline").read_text().split("\0")[:-1]
            )
            return bool(words) and words == self.entry(program)["command"]
        return False

    def live(self):
        return [server for server in self.servers if ("process", server) not in self.down]

    @property
    def killed(self):
        return self.struck("kill")

    @property
    def paused(self):
        return self.struck("pause")

    def struck(self, how):
        return {
            Program(*program)
            for program, state in list(self.down.items())
            if state == how and program[1] in self.servers
        }

    def crashed(self):
        return [
            (half, s)
            for half in HALVES
            for s in self.servers
            if (half, s) not in self.down and not self.is_running((half, s))
        ]

    def strike(self, how, programs):
        """They count as down even if an operator's command has just stopped them."""
        programs = [program for program in programs if self.down.get(program) != "kill"]
        self.down.update(dict.fromkeys(programs, how))
        pids = [self.pids[program] for program in programs if self.is_running(program)]
        for pid in pids:
            with suppress(ProcessLookupError):  # A process that is removed stops by itself.
                os.kill(pid, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        for pid in pids:
            while not states(pid) <= ({"Z"} if how == "kill" else {"T", "Z"}):
                sleep(0.001)

    def kill(self, programs):
        """One that has ended by itself is left as it is, so that `crashed` names it."""
        self.strike("kill", [program for program in set(programs) if self.is_running(program)])

    def pause(self, programs):
        self.strike("pause", [program for program in set(programs) if self.is_running(program)])

    def bring_back(self, programs):
        """Wakes all that are paused before it starts any."""
        self.revive(sorted(set(programs), key=lambda one: (self.down.get(one) == "kill", one)))

    def revive(self, programs):
        """In this order."""
        for program in programs:
            if self.down.get(program) == "pause" and self.is_running(program):
                os.kill(self.pids[program], signal.SIGCONT)
            elif self.down.get(program) == "kill":
                with open(self.dir / f"servers/{program[1]}/{program[0]}.log", "ab") as log:
                    child = subprocess.Popen(
                        self.entry(program)["command"],
                        stdin=subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                    )
                self.children.append(child)
                self.pids[program] = child.pid
                while child.poll() is None and not self.is_running(
                    program
                ):  # Its command line shows a moment after the exec.
                    sleep(0.0005)
            self.down.pop(program, None)
        self.children = [child for child in self.children if child.poll() is None]

    @contextmanager
    def stuck_loops(self, servers):
        """Begins once the main loop of each of these processes stands still. See stuck_loop.c."""
        receipts = [self.dir / f"servers/{server}/loop-is-stuck" for server in servers]
        programs = [("process", server) for server in servers]
        self.down.update(dict.fromkeys(programs, "pause"))
        try:
            for receipt in receipts:
                receipt.with_name("stick-loop").touch()
            if running := until(lambda: [r for r in receipts if not r.exists()], 10, 0.002):
                raise CannotTell(f"a loop did not stick: there is no {running[0]}")
            yield
        finally:
            for receipt in receipts:
                receipt.with_name("stick-loop").unlink(missing_ok=True)
                receipt.unlink(missing_ok=True)
            self.revive(programs)

    def switch(self, *words):
        """Begins a `tenure fault` that lasts until `unswitch`. (`tenure fault undo` would undo all.)"""
        child = self.spawn("fault", *words, "--for-ms", 900000)
        if "done" not in (line := child.stdout.readline()):
            child.kill()
            raise CannotTell(f"tenure fault {words}: {line}{child.communicate()[0]}")
        self.switches.append(child)
        return child

    def unswitch(self, child):
        child.send_signal(signal.SIGINT)
        child.communicate()
        self.switches.remove(child)

    def signal(self, program, number):
        if self.is_running(program):
            os.kill(self.pids[program], number)

    def fill_disks(self, servers, is_full):
        """Unlike those of `spoil`, these disks still take writes to a file's first page."""
        for server in servers:
            self.limit_files(server, 4096 if is_full else resource.RLIM_INFINITY)

    def limit_files(self, server, size):
        if self.is_running(program := ("memory", server)):
            resource.prlimit(
                self.pids[program], resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY)
            )

    def spoil(self, servers, fault):
        """A limit on the size of files stands in for a full disk. For the other faults see disk_faults.c."""
        for server in servers:
            self.spoiled.add((server, fault))
            self.limit_files(server, 1) if fault == "full" else (
                self.dir / f"servers/{server}/{fault}"
            ).touch()

    def mend_disks(self):
        while self.spoiled:
            server, fault = self.spoiled.pop()
            self.limit_files(server, resource.RLIM_INFINITY) if fault == "full" else (
                self.dir / f"servers/{server}/{fault}"
            ).unlink()

    def give_archive(self, server):
        """From its memory host's next start."""
        (archive := self.dir / f"servers/{server}/archive").mkdir(exist_ok=True)
        if "archive_dir" not in (text := (file := archive.with_name("server.toml")).read_text()):
            file.write_text(f'{text}archive_dir = "{archive}"\narchive_keep_mib = 1\n')

    def chunks(self, server):
        return sorted(self.dir.glob(f"servers/{server}/archive/*/*/0*"))

    def logged(self, text):
        """When processes logged a line with this text, on the monotonic clock."""
        return [
            datetime.fromisoformat(line.split()[0].removeprefix("time=")).timestamp()
            - (time() - now())
            for log in self.dir.glob("servers/*/process.log")
            for line in log.read_text(errors="replace").splitlines()
            if text in line
        ]

    def folder(self, program):
        return Path(self.entry(program)["dir"])

    def witness(self, server):
        return Path(
            f"/dev/shm/tenure-{os.getuid()}/{self.description['pod_id']}/memory-{server}.witness"
        )

    def lose_ram(self, servers):
        """What a power cut does to servers that have been killed."""
        for server in servers:
            self.witness(server).unlink()
            self.witness(server).with_name(f"process-{server}.map").unlink(missing_ok=True)

    def copy_machine(self, server):
        """A second machine with that server's files of this moment, and an address of its own."""
        own, copy = self.dir / f"servers/{server}", self.dir / f"servers/copy-of-{server}"
        shutil.rmtree(copy, ignore_errors=True)
        copy.mkdir()
        if (own / "map").exists():
            shutil.copy(own / "map", copy)
        for half in HALVES:
            (copy / self.folder((half, server)).name).mkdir()
        ram = self.witness(server).with_name(copy.name)
        lines = (own / "server.toml").read_text().splitlines()
        lines = [line for line in lines if not line.startswith(("ram_dir", "archive_"))]
        lines += [f'ram_dir = "{ram}"', 'listen = "127.0.0.9"', ""]
        (copy / "server.toml").write_text("\n".join(lines))
        return copy / "server.toml"

    def boot(self, server, config, seconds):
        """Runs both daemons of such a machine until its process ends. Says what is wrong, if anything."""
        log = config.with_name("log")
        with open(log, "wb") as out:
            memory, process = (
                subprocess.Popen(
                    [*self.entry((half, server))["command"][:-1], config],
                    stdin=subprocess.DEVNULL,
                    stdout=out,
                    stderr=out,
                )
                for half in ("memory", "process")
            )
        with suppress(subprocess.TimeoutExpired):
            process.wait(seconds)
        for child in memory, process:
            child.kill()
            child.wait()
        text = log.read_text()
        return "event=retired" not in text and f"a copy of server {server} stayed: {text[-300:]}"

    def save_copy(self, server):
        shutil.rmtree(copy := self.work / f"copy-{server}", ignore_errors=True)
        subprocess.run(
            ["cp", "-aT", self.folder(("memory", server)), copy], stderr=subprocess.DEVNULL
        )

    def back_up(self, programs):
        """`save_copy` of memories that are paused meanwhile."""
        for program in programs:
            self.pause([program])
            self.save_copy(program.server)
            self.revive([program])

    def damage(self, program, back, rng):
        """Leaves the disk of a dead program "empty", "old" (as at `save_copy`), "corrupt" (up to 6
        bytes of every file are wrong) or "scrambled" (up to 20 bytes of most files are)."""
        for file in sorted(self.folder(program).glob("*")):
            if back not in ("corrupt", "scrambled"):
                file.unlink()
            elif (back == "corrupt" or rng.random() < 0.7) and (
                data := bytearray(file.read_bytes())
            ):
                for _ in range(rng.randint(0, 6) if back == "corrupt" else rng.randint(1, 20)):
                    data[rng.randrange(len(data))] ^= rng.randint(1, 255)
                file.write_bytes(data)
        if back == "old":
            shutil.copytree(
                self.work / f"copy-{program[1]}", self.folder(program), dirs_exist_ok=True
            )

    def swap_machine(self, server):
        """Exchanges a dead memory's disk and RAM with those of a machine that is blank at first."""
        folder, witness = self.folder(("memory", server)), self.witness(server)
        for path in folder, witness:
            other = Path(f"{path}.other")
            if other.exists():
                shutil.rmtree(path) if path == folder else path.unlink(missing_ok=True)
                other.rename(path)
            else:
                path.rename(other)
        folder.mkdir(mode=0o700, exist_ok=True)

    def shut_down(self):
        """`tenure down`, which must succeed."""
        self.run("down")
        for child in self.children:
            child.wait()

    def stop(self):
        """Ends every program, in whatever state the pod is."""
        self.mend_disks()
        for child in list(self.switches):
            self.unswitch(child)
        if (self.dir / "pod.json").exists():
            self.removed = set()
            self.adopt()
            self.down.clear()
            self.strike("kill", list(self.pids))
            self.spawn("down").communicate()
            shutil.rmtree(self.witness(0).parent, ignore_errors=True)
        for child in self.children:
            child.kill()
            child.wait()


def until(lack, seconds, pause=0.1):
    """Calls `lack` until it finds nothing lacking or the time is up. Returns what it last found."""
    deadline = now() + seconds
    while (found := lack()) and now() < deadline:
        sleep(pause)
    return found or None
