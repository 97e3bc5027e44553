"""Large local pods, whose storage daemons are limits_daemon.c or `tenure serve`."""
import array
import collections
import mmap
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time

from clients_common import BUILD, ROOT
from harness import BIN, Pod, T0, rows, say, until

COUNTS = "held acked failed gained lost lost_all changed decided refused release dead fills logs wrong jobs".split()
TICKS = os.sysconf("SC_CLK_TCK")


def confine(count):
    cores = sorted(os.sched_getaffinity(0))
    assert len(cores) >= count, f"it needs {count} cores"
    os.sched_setaffinity(0, cores[-count:])


def stolen(cores=None):
    """Seconds that the host has withheld from those cores, or this script's."""
    own = {f"cpu{core}" for core in cores or os.sched_getaffinity(0)}
    return (
        sum(int(line.split()[8]) for line in open("/proc/stat") if line.split()[0] in own) / TICKS
    )


def usage(pid):
    """Seconds of CPU, and MB of RAM that no file backs."""
    try:
        fields = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / TICKS, int(
            re.search(r"RssAnon:\s+(\d+)", open(f"/proc/{pid}/status").read())[1]
        ) / 1024
    except (OSError, TypeError):
        return 0, 0


class LargePod(Pod):
    """It has the heartbeat and the timeout of `tenure init`, and three homes for each shard."""

    def __init__(self, servers, shards, *flags, **settings):
        shape = f"--servers {servers} --shards {shards} --candidates 3"
        usual = "--keepalive --heartbeat-ms 10 --timeout-ms 150 --durability memory"
        super().__init__(*shape.split(), *usual.split(), *flags)
        self.settings = {key.upper(): str(value) for key, value in settings.items()}
        self.shards, self.last = shards, None
        self.data = tempfile.mkdtemp(prefix="limits-", dir="/dev/shm")
        subprocess.run(
            [
                "cc",
                "-O2",
                "-o",
                f"{self.top}/daemon",
                os.path.join(os.path.dirname(os.path.abspath(__file__)), "limits_daemon.c"),
                f"-I{ROOT}/clients/replica/include",
                f"-I{ROOT}/clients/c/include",
                f"-L{BUILD}/clients/replica",
                f"-Wl,-rpath,{BUILD}/clients/replica",
                "-ltenure-replica",
            ],
            check=True,
        )
        self.board = self.map("board", 64 + 1024 * 128).cast("Q")
        self.done = self.map("done", 4 * shards)

    def __exit__(self, *_):
        self.signal(
            list(self.servers) if hasattr(self, "servers") else [],
            ("process", "memory"),
            signal.SIGCONT,
        )
        for child in self.children:
            child.kill()
        super().__exit__()
        shutil.rmtree(self.data, ignore_errors=True)

    def map(self, name, size):
        with open(f"{self.data}/{name}", "a+b") as file:
            file.truncate(size)
            return memoryview(mmap.mmap(file.fileno(), size))

    def start_daemons(self, ids):
        for id in ids:
            log = open(f"{self.top}/daemon-{id}.log", "ab")
            child = subprocess.Popen(
                [
                    f"{self.top}/daemon",
                    self.data,
                    str(id),
                    "1024",
                    str(self.shards),
                    self.servers[id]["grpc"],
                ],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
                env=os.environ | self.settings | {"TENURE_TOKEN": self.info["write_token"]},
            )
            self.children.append(child)
            self.pids[id, "daemon"] = child.pid

    def signal(self, ids, halves, how):
        for pid in [self.pids.get((id, half)) for id in ids for half in halves]:
            if pid and self.owns(pid):
                os.kill(pid, how)

    def set_rate(self, writes_a_second_at_each_daemon):
        self.board[1] = writes_a_second_at_each_daemon

    def fail_disks(self, ids):
        """These daemons finish no more jobs, as docs/replica.md tells them to when their disks fail."""
        self.board[2] = sum(1 << id for id in ids)

    def limit_disks(self, jobs_a_second):
        """0: no limit."""
        self.board[3] = jobs_a_second

    def new_round(self):
        """Every shard's client now makes one write."""
        self.board[0] += 1

    def unwritten(self):
        return self.shards - array.array("I", self.done.tobytes()).count(self.board[0])

    def counts(self, ids=None):
        return {
            name: sum(self.board[8 + 16 * id + place] for id in ids or self.ids)
            for place, name in enumerate(COUNTS)
        }

    def short(self):
        status = self.json("status", "--timeout", 3)
        return (
            sum(int(group.get("short_sets", 0)) for group in status["groups"]) if status else None
        )

    def report(self):
        """One line of what has happened since the last."""
        used = {pid: (half, *usage(pid)) for (_, half), pid in self.pids.items()}
        now, counts, taken = time.monotonic(), self.counts(), stolen()
        then, before, had_used, was_taken = self.last or (T0, dict.fromkeys(COUNTS, 0), {}, taken)
        self.last = now, counts, used, taken
        cores, largest = collections.Counter(), collections.Counter()
        for pid, (half, seconds, mb) in used.items():
            cores[half] += max(seconds - had_used.get(pid, (0, 0))[1], 0) / (now - then)
            largest[half] = max(largest[half], mb)
        news = " ".join(
            f"{name}={counts[name] - before[name]}"
            for name in COUNTS[1:]
            if counts[name] != before[name]
        )
        unwritten, short = self.unwritten(), self.short()
        say(
            f"unwritten={unwritten} short={short} | {news} |",
            " ".join(f"{half}:{cores[half]:.1f}c/{largest[half]:.0f}MB" for half in cores),
            f"stolen={taken - was_taken:.1f}s",
        )
        return unwritten, short

    def settle(self, seconds, short=0, every=2):
        """The seconds until every shard has taken a new write and the sets are full, or None."""
        self.new_round()
        began = time.monotonic()
        while time.monotonic() < began + seconds:
            time.sleep(every)
            unwritten, now_short = self.report()
            if not unwritten and (short is None or now_short == short):
                return time.monotonic() - began
        return None


class Crowd(LargePod):
    """A pod with the shipped `tenure serve --keep-sets` as its daemons, on so many cores.

    The script and its commands have one more to themselves.
    """

    def __init__(self, cores, *args, **options):
        confine(cores + 1)
        *self.cores, self.own_core = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, self.cores)
        super().__init__(*args, **options)

    def start_daemons(self, ids):
        os.sched_setaffinity(0, [self.own_core])
        for id in ids:
            pinned = "taskset", "-c", ",".join(map(str, self.cores))
            serve = f"{BIN}/tenure", "serve", "--dir", self.dir, str(id)
            command = [*pinned, *serve, "--keep-sets", "--ttl-ms", "150"]
            self.children.append(
                subprocess.Popen(
                    command,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                    stdin=subprocess.DEVNULL,
                    start_new_session=True,
                )
            )
            self.pids[id, "daemon"] = self.children[-1].pid

    def await_calm(self):
        self.clock = self.status()
        assert until(lambda: self.short() == 0, 60, 2), "the pod did not start"
        assert until(
            lambda: all(self.look() == 0 and self.busy < 0.85 for _ in range(2)), 60
        ), "the pod has no calm"

    def look(self):
        """The share of the groups for which a read of one shard gives no epoch of the last two seconds."""
        groups, began = len(self.clock["groups"]), time.monotonic()
        before = self.cpu(), stolen(self.cores)
        epoch = self.now(self.clock)
        answers = rows(self.json("read", f"0-{groups - 1}", "--timeout", 2))
        late = groups - sum(
            outcome == "DECIDED" and settled >= epoch - 10 for outcome, settled, *_ in answers
        )
        time.sleep(max(began + 2.5 - time.monotonic(), 0))
        span = time.monotonic() - began
        self.busy = (self.cpu() - before[0]) / span / len(self.cores)
        logs = "".join(open(f"{self.dir}/servers/{id}/process.log").read() for id in self.ids)
        say(
            f"{late} of {groups} groups are late; {self.busy * len(self.cores):.1f} of {len(self.cores)} cores busy, {(stolen(self.cores) - before[1]) / span:.1f} stolen;",
            f"{logs.count('event=leading ')} takeovers and {logs.count('event=verdict ')} verdicts so far",
        )
        return late / groups

    def cpu(self):
        return sum(usage(pid)[0] for pid in self.pids.values())

    def stays_down(self, seconds):
        """Whether a quarter of the groups are late, on average, in the last third of so many seconds.

        It stops at five good looks in a row.
        """
        began, taken, looks = time.monotonic(), stolen(self.cores), []
        while time.monotonic() < began + seconds:
            looks.append((self.look(), time.monotonic()))
            if len(looks) >= 5 and not any(late for late, _ in looks[-5:]):
                return False
        last = [late for late, at in looks if at > began + seconds * 2 / 3]
        assert (
            stolen(self.cores) - taken < seconds * len(self.cores) / 3
        ), "the host withheld too much CPU"
        return sum(last) / len(last) >= 0.25
