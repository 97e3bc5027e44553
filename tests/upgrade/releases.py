"""Three releases, and a local pod in which each server has its own installation of one."""

import os
import subprocess
from pathlib import Path

import grpc
import tenure_pb2 as pb
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, TENURE, eventually, tenure

BUILT = Path(os.environ["TENURE_BUILD"]) / "tests" / "upgrade"


class Release:
    def __init__(self, folder):
        self.folder = folder
        said = subprocess.check_output([folder / "tenure-server", "--release"], text=True)
        facts = dict(line.split() for line in said.splitlines())
        self.protocol, self.version = int(facts["protocol"]), facts["version"]

    def start(self, *arguments):
        command = [self.folder / "tenure", *map(str, arguments)]
        return subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def run(self, *arguments, status=0):
        """Returns all that its `tenure` printed. A status of None lets it exit with any."""
        command = self.start(*arguments)
        said = command.communicate(timeout=4 * PATIENCE_S)[0]
        assert status in (None, command.returncode), said
        return said


PRESENT = Release(TENURE.parent)
NEXT = Release(BUILT / "90.0.0")
WITH_NEW_FORMAT = Release(BUILT / "91.0.0")
# No stall of the test's machine is that long.
LONG_RESTART = "--for", "10m"


class Machines:
    def __init__(self, make_pod, folder, flags):
        self.pod = pod = make_pod(**{"candidates": 3, **SLOW_TO_SUSPECT, **flags})
        self.folder = folder
        self.install(PRESENT)
        tenure("restart", "begin", "--dir", pod.dir, *LONG_RESTART)
        for program in pod.programs():
            program.stop()
        for server in pod.servers:
            for program in pod.memories[server], pod.processes[server]:
                program.command[0] = str(self.bin(server) / Path(program.command[0]).name)
                program.start()
        tenure("restart", "end", "--dir", pod.dir)

    def bin(self, server):
        return self.folder / str(server) / "bin"

    def install(self, release, servers=None):
        """In one step for each program, as dpkg does."""
        for server in self.pod.servers if servers is None else servers:
            self.bin(server).mkdir(parents=True, exist_ok=True)
            for name in "tenure-server", "tenure-memory":
                (self.bin(server) / "new").symlink_to(release.folder / name)
                (self.bin(server) / "new").replace(self.bin(server) / name)

    def upgrade(self, release, *flags, status=0):
        return release.run("upgrade", "--dir", self.pod.dir, *flags, status=status)

    def start_upgrade(self, release, *flags):
        return release.start("upgrade", "--dir", self.pod.dir, *flags)

    def ping(self, server):
        """Across the moment at which the process replaces its program."""

        def answer():
            try:
                return self.pod.call("Ping", pb.PingRequest(), server, timeout=1)
            except grpc.RpcError:
                return None

        return eventually(answer, f"server {server} answers")

    def all_come_to_run(self, release):
        for server in self.pod.servers:
            eventually(lambda: self.ping(server).protocol == release.protocol, "it has switched")
        self.pod.becomes_whole()

    def logs(self, words, times=1):
        log = self.pod.dir / "restarted.log"
        eventually(lambda: log.read_text().count(words) >= times, f"the log has {words}")

    def restart_hosts(self):
        for server in self.pod.servers:
            self.pod.memories[server].stop()
            self.pod.memories[server].start()
            self.pod.becomes_whole()

    def moves_since(self, epoch, shards):
        """The shards that have had more than one primary in the epochs from that one on."""
        history = [self.pod.decided(one, shards) for one in range(epoch, self.pod.epoch_now() + 2)]
        primaries = zip(*([primary for primary, _ in values] for values in history))
        return [shard for shard, had in zip(shards, primaries) if len(set(had)) > 1]
