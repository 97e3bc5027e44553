"""A real pod on those links."""
import http.client
import json
import os
import random
import re
import shutil
import subprocess
import threading
import time

from capped_links import KINDS, CannotTell, address, shell

HEARTBEAT_MS, TIMEOUT_MS, EPOCH_MS = 10, 150, 200  # The defaults of `tenure init`.
SHARDS_PER_SERVER = 20
HOLD_S = 4  # For so long it must then stay well.
POLL_S = 0.3  # Between two looks at a leader.


class Pod:
    """While it runs, threads note the packets of each server and the state of each group."""

    def __init__(self, options, network, name):
        self.options, self.network, self.ids = options, network, range(options.servers)
        self.top = f"{os.environ['NARROW_NETWORK_DIR']}/{name}"
        self.dir, self.epoch = f"{self.top}/pod", EPOCH_MS * options.slow / 1000
        self.daemons, self.silent, self.samples, self.looks = {}, set(), [], []
        self.ending, self.threads = threading.Event(), []

    def __enter__(self):
        os.mkdir(self.top)
        servers = "".join(f'{{ address = "{address(id)}", rack = {id % 8} }},\n' for id in self.ids)
        slow = self.options.slow
        with open(f"{self.top}/plan.toml", "w") as plan:
            plan.write(
                f"servers = [\n{servers}]\n[pod]\nshards = {SHARDS_PER_SERVER * len(self.ids)}\n"
                f"heartbeat_ms = {HEARTBEAT_MS * slow}\ntimeout_ms = {TIMEOUT_MS * slow}\n"
                f"epoch_ms = {EPOCH_MS * slow}\ntls = false\nallow_plaintext = true\nfailback_after_ms = 0\n"
                f'[fabric]\ntransport = "tcp"\n'
            )
        shell(f"{self.options.bin}/tenure", "init", f"{self.top}/plan.toml", "--out", self.dir)
        for id in self.ids:
            with open(f"{self.dir}/server-{id}/server.toml", "r+") as file:
                text = re.sub("ram_dir = .*", f'ram_dir = "{self.top}/ram-{id}"', file.read())
                file.seek(0)
                file.truncate()
                file.write(text)
        self.samples.append(self.network.counts())
        self.threads = [
            threading.Thread(target=work, daemon=True) for work in (self.sample, self.look)
        ]
        self.threads += [
            threading.Thread(target=self.follow, args=(id,), daemon=True) for id in self.ids
        ]
        return self

    def __exit__(self, *_):
        self.ending.set()
        for thread in self.threads:
            if thread.is_alive():
                thread.join()
        self.kill(list(self.daemons))
        if self.options.keep:
            kept = f"{self.options.keep}/{os.path.basename(self.top)}"
            shutil.copytree(
                self.top, kept, ignore=shutil.ignore_patterns("pod", "ram-*"), dirs_exist_ok=True
            )
            with open(f"{kept}/samples.json", "w") as file:
                json.dump({"samples": self.samples, "looks": self.looks}, file)
        shutil.rmtree(self.top, ignore_errors=True)

    def tenure(self, *words):
        return subprocess.run(
            [f"{self.options.bin}/tenure", *map(str, words), "--dir", self.dir],
            text=True,
            capture_output=True,
            timeout=60,
        )

    def start(self, ids, *halves):
        """All at once, or the first would keep the cores from the last."""
        gate, opener = os.pipe()
        for id, half in ((id, half) for half in halves for id in ids):
            with open(f"{self.top}/{half}-{id}.log", "ab") as log:
                self.daemons[id, half] = subprocess.Popen(
                    [
                        *self.network.inside(id),
                        "sh",
                        "-c",
                        'read _; exec nice -n 5 "$@"',
                        "sh",
                        f"{self.options.bin}/tenure-{half}",
                        "--config",
                        f"{self.dir}/server-{id}/server.toml",
                    ],
                    stdin=gate,
                    stdout=log,
                    stderr=log,
                )
        os.close(gate)
        os.close(opener)

    def kill(self, keys):
        children = [self.daemons.pop(key) for key in keys]
        for child in children:
            child.kill()
        for child in children:
            child.wait()

    def check_daemons(self):
        for (id, half), child in self.daemons.items():
            if child.poll() is not None:
                raise CannotTell(
                    f"tenure-{half} {id} ended: {open(f'{self.top}/{half}-{id}.log').read()[-500:]}"
                )

    def get(self, id, path):
        connection = http.client.HTTPConnection(address(id), 7101, timeout=3)
        try:
            connection.request("GET", path)
            return connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def begin(self):
        """As docs/deploy.md says. Returns when all servers had begun."""
        self.threads[0].start()
        started = time.monotonic()
        self.start(self.ids, "memory", "server")
        waiting = self.ids
        while waiting := [id for id in waiting if self.get(id, "/livez") is None]:
            self.check_daemons()
            if time.monotonic() > started + 60:
                raise CannotTell("the daemons do not come up")
            time.sleep(0.2)
        while not (
            groups := re.search(r"\ntenure_pod_groups (\d+)", self.get(0, "/metrics") or "")
        ):
            if time.monotonic() > started + 90:
                raise CannotTell("the first process has no metrics")
        self.settled_until = [0.0] * int(groups[1])
        time.sleep(3)  # An operator is no quicker.
        asked = time.monotonic()
        while (done := self.tenure("begin")).returncode != 0:
            if time.monotonic() > asked + 60:
                raise CannotTell(f"tenure begin: {done.stdout}{done.stderr}")
        begun = time.monotonic()
        for thread in self.threads[1:]:
            thread.start()
        return begun

    def sample(self):
        while not self.ending.wait(0.2):
            self.samples.append(self.network.counts())

    def follow(self, id):
        """A process tells of the groups that it leads, which takes no packet between servers."""
        lags, asked = [], 0
        while not self.ending.wait(POLL_S * random.uniform(0.9, 1.1)):
            is_well = self.looks and self.looks[-1][1] == 1
            if id in self.silent or not lags and time.monotonic() < asked + (2 if is_well else 0.5):
                continue
            asked = time.monotonic()
            lags = re.findall(
                r'\ntenure_group_lag_seconds{group="(\d+)"} (\S+)', self.get(id, "/metrics") or ""
            )
            for group, lag in lags:
                self.settled_until[int(group)] = max(
                    self.settled_until[int(group)], asked - float(lag)
                )

    def look(self):
        """A group is on time if it is at most an epoch behind, besides the age of what is known."""
        while not self.ending.wait(0.1):
            now = time.monotonic()
            on_time = sum(until > now - self.epoch - 2 * POLL_S for until in self.settled_until)
            self.looks.append((now, on_time / len(self.settled_until)))

    def well_since(self, since):
        """From when on every look has found every group on time, or None."""
        first = None
        for at, on_time in list(self.looks):
            if at >= since:
                first = (first or at) if on_time == 1 else None
        return first

    def await_well(self, since, limit):
        """How long it took until the pod was well and stayed so, or None."""
        while True:
            time.sleep(0.2)
            self.check_daemons()
            first, now = self.well_since(since), time.monotonic()
            if first and now >= first + HOLD_S:
                return first - since
            if not first and now > since + limit:
                return None

    def on_time(self, seconds=3):
        """The mean share of the groups that have lately been on time."""
        late = [share for at, share in self.looks if at > time.monotonic() - seconds] or [0]
        return sum(late) / len(late)

    def settled_epoch(self):
        """By the pod's clock, the newest epoch whose tick has passed."""
        done = self.tenure("status", "--json")
        try:
            status = json.loads(done.stdout)
        except ValueError:
            raise CannotTell(f"tenure status: {done.stderr}")
        self.genesis = status["genesis_unix_ns"] / 1e9 - time.time() + time.monotonic()
        return self.epoch_at(time.monotonic())

    def epoch_at(self, at):
        return int((at - self.genesis) / self.epoch)

    def moves(self, since, until):
        """How often a shard got another primary in the epochs that ticked then."""
        first, last = self.epoch_at(since), self.epoch_at(until)
        done = self.tenure("watch", "--json", "--from-epoch", first, "--epochs", last - first + 1)
        if done.returncode != 0:
            raise CannotTell(f"tenure watch: {done.stderr}")
        primaries, moved = {}, 0
        for line in done.stdout.splitlines():
            settled = json.loads(line)
            for shard, primary in zip(settled["shards"], settled["primaries"]):
                moved += primaries.setdefault(shard, primary) != primary
                primaries[shard] = primary
        return moved

    def verdicts(self):
        return sum(
            open(f"{self.top}/server-{id}.log").read().count("event=verdict ") for id in self.ids
        )

    def traffic(self, name, since, until):
        """Packets a second that a server sent. A peak is that of about half a second."""
        samples = [sample for sample in self.samples if since <= sample["at"] <= until]
        if len(samples) < 2:
            return {"name": name}

        def rates(first, last):
            return [
                sum(last[kind][id] - first[kind][id] for kind in KINDS) / (last["at"] - first["at"])
                for id in self.ids
            ]

        first, last = samples[0], samples[-1]
        whole, length = rates(first, last), last["at"] - first["at"]
        ticks = max(1, last["ticks"] - first["ticks"])
        spans = [rates(*pair) for pair in zip(samples, samples[2:])] or [whole]
        return {
            "name": name,
            "mean": sum(whole) / len(whole),
            "worst": max(whole),
            "peak": max(sum(span) / len(span) for span in spans),
            "worst peak": max(map(max, spans)),
            **{kind: (sum(last[kind]) - sum(first[kind])) / length / len(whole) for kind in KINDS},
            "lost %": 100 * (last["lost"] - first["lost"]) / max(1, sum(whole) * length),
            "cpu %": 100 - 100 * (last["idle"] - first["idle"]) / ticks,
            "stolen %": 100 * (last["stolen"] - first["stolen"]) / ticks,
        }

    def rest(self, name, seconds):
        began = time.monotonic()
        time.sleep(seconds)
        return self.traffic(name, began, time.monotonic())
