"""A local pod with storage daemons and load, for the tools that time an operator's command."""

import json
import shutil
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PROGRAMS = "tenure", "tenure-server", "tenure-memory"
POD = "--tls", "--durability=disk", "--transport=tcp", "--keepalive"
EPOCH_S = 0.2


class TimedPod:
    """It runs its own copies of the programs, so that another release can be installed."""

    def __init__(self, cleanup: ExitStack, programs: Path, servers: int, shards: int) -> None:
        self.cleanup, self.programs, self.servers, self.shards = cleanup, programs, servers, shards
        self.folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.bin, self.dir = self.folder / "bin", self.folder / "pod"
        self.settled_at: list[float] = []
        self.bin.mkdir()
        self.install(programs)

    def up(self, *flags: str) -> None:
        self.run(
            "up", "--detach", f"--servers={self.servers}", f"--shards={self.shards}", *POD, *flags
        )
        self.cleanup.callback(self.run, "down", "--destroy")
        watch = self.start(self.command("watch"))
        threading.Thread(target=self._note_epochs, args=[watch], daemon=True).start()

    def install(self, release: Path) -> None:
        for name in PROGRAMS:
            shutil.copy(release / name, self.bin / "new")
            (self.bin / "new").replace(self.bin / name)

    def command(self, *words: str) -> list[str]:
        return [str(self.bin / "tenure"), *words, "--dir", str(self.dir)]

    def run(self, *words: str) -> str:
        return subprocess.check_output(self.command(*words), text=True)

    def start(self, command: list[str], folder: Path | None = None) -> "subprocess.Popen[str]":
        child = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, cwd=folder)
        self.cleanup.callback(child.kill)
        return child

    def start_stand_ins(self, ttl_ms: int) -> "list[subprocess.Popen[str]]":
        serve = "serve", "--keep-sets", f"--ttl-ms={ttl_ms}"
        daemons = [self.start(self.command(*serve, str(id))) for id in range(self.servers)]
        self.await_primaries()
        return daemons

    def start_bench(self, seconds: float) -> "subprocess.Popen[str]":
        """The bench reads, and checks the answers. It moves no shard."""
        target = [str(ROOT / "scenarios/steady.toml"), "--pod", str(self.dir / "pod.json")]
        load = ["--quiet", f"--seconds={seconds}", "--set=load.moves_per_epoch=0"]
        return self.start([str(self.programs / "tenure"), "bench", *target, *load])

    def primaries(self) -> list[int]:
        rows = json.loads(self.run("read", f"0-{self.shards - 1}", "--json"))
        return [row["primary"] for row in rows]

    def await_primaries(self) -> None:
        while -1 in self.primaries():
            time.sleep(1)

    def pause_since(self, began: float) -> str:
        """Of the times at which a watcher heard that every group had settled another epoch."""
        times = [*self.settled_at, time.monotonic()]
        gap_s = max(later - earlier for earlier, later in zip(times, times[1:]) if later > began)
        missed = max(0, int(gap_s / EPOCH_S) - 1)
        return f"Epochs came at most {gap_s * 1000:.0f} ms apart, so {missed} were missed."

    def _note_epochs(self, watch: "subprocess.Popen[str]") -> None:
        for _ in watch.stdout or ():
            self.settled_at.append(time.monotonic())
