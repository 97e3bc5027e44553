"""A local pod whose programs can be killed, and the record of one run."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from multiprocessing.connection import wait as readable
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
now = time.monotonic
PROGRAMS = "tenure", "tenure-server", "tenure-memory"
# No rule judges speed. What has not happened after this long counts as stuck.
PATIENCE_S = 120


class Record:
    """One JSON object on each line. `t0` is from before a call, and `t1` from after its answer."""

    def __init__(self, file: Path) -> None:
        self.file = os.open(file, os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def add(self, what: str, **facts: object) -> None:
        os.write(self.file, json.dumps({"is": what, "t1": now(), **facts}).encode() + b"\n")


class Program:
    """Signals go through a pidfd, so they never reach a stranger that has the pid now."""

    def __init__(self, command: Sequence[object], folder: Path, log: Path, pid: int = 0) -> None:
        self.command, self.folder, self.log = [str(word) for word in command], folder, log
        self.pid, self.fd = pid, -1
        self.child: subprocess.Popen[bytes] | None = None
        self.lock = threading.RLock()
        if pid:
            with contextlib.suppress(ProcessLookupError):
                self.fd = os.pidfd_open(pid)

    def is_running(self) -> bool:
        with self.lock:
            return self.fd >= 0 and not readable([self.fd], 0)

    def signal(self, number: int) -> None:
        with self.lock, contextlib.suppress(ProcessLookupError):
            if self.fd >= 0:
                signal.pidfd_send_signal(self.fd, number)

    def kill(self) -> None:
        with self.lock:
            if self.fd >= 0:
                self.signal(signal.SIGKILL)
                readable([self.fd])
                os.close(self.fd)
                self.fd = -1
            if self.child:
                self.child.wait()

    def start(self) -> None:
        with self.lock, open(self.log, "ab") as log:
            if self.fd < 0:
                self.child = subprocess.Popen(self.command, stdout=log, stderr=log)
                self.pid, self.fd = self.child.pid, os.pidfd_open(self.child.pid)

    def wipe(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir()


class Lab:
    """All servers share one installation, which keeps old programs as the Debian package does."""

    def __init__(self, folder: Path, kit: Path, name: str) -> None:
        self.folder, self.kit, self.name, self.dir = folder, kit, name, folder / "pod"
        (folder / "bin").mkdir(parents=True)
        self.record = Record(folder / "record.jsonl")
        self.began = now()
        self.processes: dict[int, Program] = {}
        self.memories: dict[int, Program] = {}
        self.daemons: dict[int, Program] = {}
        self.others: list[Program] = []
        self.removed: set[int] = set()
        self.json: Entry = {}
        self.protocols: dict[str, int] = {}
        self.release = ""
        self.install("present")

    def say(self, *words: object) -> None:
        with open(self.folder / "story.log", "a") as story:
            print(f"{now():.2f} {time.strftime('%T')}", *words, file=story)

    def install(self, release: str) -> None:
        server = self.kit / release / "tenure-server"
        said = subprocess.check_output([server, "--release"], text=True).split()
        self.protocols[release] = int(said[said.index("protocol") + 1])
        kept = self.folder / f"lib/tenure/protocol-{self.protocols[release]}"
        if not kept.exists():
            kept.mkdir(parents=True)
            os.link(server, kept / "tenure-server")
        for name in PROGRAMS if release != self.release else ():
            os.link(self.kit / release / name, self.folder / "bin/new")
            os.replace(self.folder / "bin/new", self.folder / "bin" / name)
        self.release = release

    def tenure(self, *words: object, is_quiet: bool = False) -> tuple[int, str]:
        t0, command = now(), [str(word) for word in words]
        done = subprocess.run(
            [self.folder / "bin/tenure", *command, "--dir", self.dir],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=3 * PATIENCE_S,
        )
        if not is_quiet:
            self.record.add("command", t0=t0, words=command, status=done.returncode)
            said = " / ".join(done.stdout.splitlines()[-8:])[-900:]
            self.say("$ tenure", *command, f"-> {done.returncode} in {now() - t0:.1f} s:", said)
        return done.returncode, done.stdout

    def up(self, flags: Entry) -> None:
        words = [f"--{name.replace('_', '-')}={value}" for name, value in flags.items()]
        status, said = self.tenure("up", "--detach", *words)
        if status:
            raise RuntimeError(said)
        self.adopt()

    def adopt(self, again: Sequence[int] = ()) -> None:
        """Takes charge of the programs that a command has started."""
        self.json = json.loads((self.dir / "pod.json").read_text())
        for server, entry in enumerate(self.json["servers"]):
            for kind, known in ("process", self.processes), ("memory", self.memories):
                if kind in entry and (server not in known or server in again):
                    one, log = entry[kind], self.folder / f"{kind}-{server}.log"
                    self.others += [known[server]] if server in known else []
                    known[server] = Program(one["command"], Path(one["dir"]), log, one["pid"] or 0)

    def servers(self) -> list[int]:
        return sorted(set(self.processes) - self.removed)

    def programs(self, server: int, kinds: str = "process memory daemon") -> list[Program]:
        groups = {"process": self.processes, "memory": self.memories, "daemon": self.daemons}
        return [groups[kind][server] for kind in kinds.split() if server in groups[kind]]

    def down(self) -> None:
        for program in self.others + [one for s in self.processes for one in self.programs(s)]:
            program.kill()
        self.tenure("down", is_quiet=True)
