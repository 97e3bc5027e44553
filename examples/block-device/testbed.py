"""Storage daemons, gateways and fio beside a local pod: what the demo and the tests have in common."""

import json
import random
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "tests/promises"))

from program import Program  # noqa: E402

BLOCK = 4096
PORT = 10900
PATIENCE_S = 120


def wait_until(condition, what):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.02)


class Testbed:
    """Volume v has its copies on the servers `homes[v]`. `settings` go into the configuration."""

    def __init__(self, folder, build, pod_dir, homes, volume_bytes, **settings):
        self.folder, self.build, self.homes, self.volume_bytes = folder, build, homes, volume_bytes
        servers = len(json.loads((pod_dir / "pod.json").read_text())["servers"])
        # Loopback addresses of its own, so that several can run at once.
        network = "127.{}.{}".format(*random.SystemRandom().choices(range(1, 255), k=2))
        self.hosts = [f"{network}.{server + 1}" for server in range(servers)]
        self.config = settings | {
            "pod": str(pod_dir / "pod.json"),
            "daemons": [f"{host}:{PORT}" for host in self.hosts],
            "volumes": [{"bytes": volume_bytes} for _ in homes],
        }
        self.daemons, self.gateways = [], []
        choices = [f"{v}={','.join(map(str, servers))}" for v, servers in enumerate(homes)]
        command = [build / "bin/tenure", "shards", "--dir", pod_dir, *choices]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def _write_config(self, name, **changes):
        file = self.folder / f"{name}.json"
        file.write_text(json.dumps(self.config | changes))
        return file

    def _start(self, name, command):
        entry = {"pid": None, "command": command, "dir": self.folder / name}
        program = Program(entry, self.folder / f"{name}.log")
        program.start()
        return program

    def start_daemon(self, program=None, **changes):
        """That of the next server."""
        program = program or self.build / "examples/block-device/block-daemon"
        server = len(self.daemons)
        name = f"daemon-{server}"
        command = [program, self._write_config(name, **changes), str(server), self.folder / name]
        self.daemons.append(self._start(name, command))

    def start_gateway(self, **changes):
        """Returns the NBD address of each volume."""
        name = f"gateway-{len(self.gateways)}"
        path = self.folder / f"{name}.socket"
        plugin = self.build / "examples/block-device/block-gateway.so"
        config = self._write_config(name, **changes)
        command = ["nbdkit", "--exit-with-parent", "--unix", path, plugin, config]
        self.gateways.append(self._start(name, command))

        def listens():
            with socket.socket(socket.AF_UNIX) as probe:
                return probe.connect_ex(str(path)) == 0

        wait_until(listens, "the gateway listens")
        return [f"nbd+unix:///{volume}?socket={path}" for volume in range(len(self.homes))]

    def stop(self):
        for program in self.gateways + self.daemons:
            program.release()

    def fio(self, uris, stamp, *options):
        """The command that writes each block once, in random order, and then verifies them all."""
        return [
            *"fio --ioengine=nbd --thread --rw=randwrite --verify=pattern".split(),
            *[f"--bs={BLOCK}", f"--size={self.volume_bytes}", "--verify_state_save=0"],
            f"--verify_pattern=0x{stamp:016x}%o",
            *options,
            *[word for n, uri in enumerate(uris) for word in (f"--name={n}", f"--uri={uri}")],
        ]

    def wrong_blocks(self, uri, stamp):
        """How many do not hold what fio wrote, as nbdcopy reads them."""
        data = subprocess.check_output(["nbdcopy", uri, "-"], timeout=PATIENCE_S)
        return sum(
            data[at : at + BLOCK]
            != (struct.pack(">Q", stamp) + struct.pack("Q", at)) * (BLOCK // 16)
            for at in range(0, self.volume_bytes, BLOCK)
        )
