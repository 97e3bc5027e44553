"""A pod made by `tenure init`, whose servers' folders have been moved as if to their machines."""

import re
import signal
import subprocess

from harness import pod_json
from local_pod import TENURE, eventually, tenure
from ram import own_ram_dir


def plan_for(addresses, pod_table="", shards=30):
    servers = [f'{{ address = "{a}", rack = {rack} }}' for rack, a in enumerate(addresses)]
    return (
        f"servers = [{', '.join(servers)}]\n[pod]\nreplicas = 3\nshards = {shards}\n{pod_table}\n"
    )


class Machine:
    def __init__(self, folder, place, spawn):
        self.dir = folder.rename(place)
        self.bin = TENURE.parent
        self._spawn = spawn
        self.edit("server.toml", "ram_dir = .*", f'ram_dir = "{own_ram_dir()}"')

    def edit(self, name, pattern, new):
        text, count = re.subn(pattern, new, (self.dir / name).read_text(), flags=re.M)
        assert count == 1
        (self.dir / name).write_text(text)

    def start(self, half, **options):
        command = [self.bin / f"tenure-{half}", "--config", "server.toml"]
        with open(self.dir / f"{half}.log", "a") as log:
            return self._spawn(command, cwd=self.dir, **({"stderr": log} | options))

    def start_both(self):
        self.memory, self.process = self.start("memory"), self.start("server")

    def events(self, pattern):
        return re.findall(f"event={pattern}.*", (self.dir / "server.log").read_text())

    def reload(self):
        """Sends SIGHUP to both daemons. Returns what the process then says."""
        before = len(self.events("reload"))
        for program in self.memory, self.process:
            program.send_signal(signal.SIGHUP)
        return eventually(lambda: self.events("reload")[before:], "it has reloaded")[0]

    def check(self):
        command = [self.bin / "tenure-server", "--config", "server.toml", "--check"]
        return subprocess.run(command, cwd=self.dir, capture_output=True, text=True)


class Machines(list):
    """Three servers with TLS, at 127.0.0.2 and on. `dir` is what the operator keeps."""

    def __init__(self, top, ports, spawn, shards=30, network="127.0.0"):
        self.dir, self.ports = top / "pod", ports
        self._top, self._spawn = top, spawn
        addresses = [f"{network}.{2 + i}:{port}" for i, port in enumerate(ports[:3])]
        (top / "plan.toml").write_text(plan_for(addresses, "timeout_ms = 1500", shards))
        tenure("init", top / "plan.toml", "--out", self.dir)
        self.json = pod_json(self.dir)
        self.admin_token = (self.dir / "admin.token").read_text().strip()
        for i in range(3):
            self.receive(self.dir / f"server-{i}")

    def receive(self, folder):
        self.append(Machine(folder, self._top / f"machine{len(self)}", self._spawn))
        return self[-1]

    def await_decisions(self):
        read = "read", "--dir", self.dir, "0-29"
        eventually(lambda: tenure(*read, check=False).returncode == 0, "it decides")
