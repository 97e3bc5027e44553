"""A machine that runs some of the servers, and strikes them when the plan says so."""

import io
import json
import os
import resource
import signal
import socket
import struct
import subprocess
import tarfile
import threading
import time
import tomllib
import urllib.request
from contextlib import suppress
from pathlib import Path
from typing import Any

from .plan import HUB_PORT, PROGRAMS_HIT, TETHER, Fault, Plan

# As in deploy/systemd. This program runs above them all, so that faults come on time.
OWN_NICE = -20
NICE = {"memory": -10, "process": -10, "daemon": 0}
OPEN_FILES = 65536
USUAL_TIMEOUT_MS = 150
CLOCK_SAMPLES = 60
BETWEEN_COUNTS_S = 0.1
COUNTED = {"Tcp": ["ActiveOpens", "InSegs", "OutSegs", "RetransSegs"], "Udp": ["OutDatagrams"]}


def ask(hub: str, path: str, data: bytes | None = None) -> bytes:
    """The hub answers when it has the answer. It may not be up yet."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        with suppress(OSError), direct.open(f"http://{hub}:{HUB_PORT}/{path}", data) as reply:
            return bytes(reply.read())
        time.sleep(0.5)


def clock_error(hub: str) -> tuple[float, float]:
    """The least round trip to the hub, and how far this clock was ahead by that one."""
    samples: list[tuple[float, float]] = []
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as port:
        port.connect((hub, HUB_PORT))
        port.settimeout(0.2)
        while len(samples) < CLOCK_SAMPLES:
            with suppress(OSError):
                port.send(struct.pack("d", time.time()))
                sent, there = struct.unpack("dd", port.recv(16))
                now = time.time()
                samples.append((now - sent, (now + sent) / 2 - there))
            time.sleep(0.03)
    return min(samples)


def counts() -> dict[str, float]:
    """Of the whole machine since its boot. CPU time is in seconds."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    hertz = os.sysconf("SC_CLK_TCK")
    found = {"at": time.time(), "stolen": ticks[7] / hertz}
    found["busy"] = (sum(ticks[:3]) + sum(ticks[5:7])) / hertz
    rows = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for names, values in zip(rows[::2], rows[1::2]):
        found |= {n: int(values[names.index(n)]) for n in COUNTED.get(names[0][:-1], [])}
    return found


class Host:
    def __init__(self, plan: Plan) -> None:
        self.plan, self.options = plan, plan.options
        self.servers = set(plan.servers_on(self.options.name))
        self.programs: dict[tuple[int, str], subprocess.Popen[bytes]] = {}
        self.record: dict[str, Any] = {"struck": {}, "undone": {}, "counts": [], "errors": []}
        self.is_over = threading.Event()

    def folder(self, server: int) -> Path:
        return Path(self.options.dir, f"server-{server}")

    def start(self, server: int, kind: str) -> None:
        ttl_ms = self.plan.settings.get("timeout_ms", USUAL_TIMEOUT_MS)
        words = {
            "memory": ["tenure-memory"],
            "process": ["tenure-server"],
            "daemon": ["tenure", "serve", "--keep-notes", f"--ttl-ms={ttl_ms}"],
        }[kind]
        if kind == "daemon" and self.plan.keeps_sets:
            words.append("--keep-sets")
        nice = ["nice", "-n", str(NICE[kind] - os.nice(0))]
        command = [*TETHER, *nice, str(self.options.bin / words[0]), *words[1:]]
        with (self.folder(server) / f"{kind}.log").open("ab") as log:
            self.programs[server, kind] = subprocess.Popen(
                [*command, "--config", self.folder(server) / "server.toml"], stdout=log, stderr=log
            )

    def victims(self, fault: Fault) -> list[tuple[int, str]]:
        servers = sorted(self.servers & fault.servers)
        return [(server, kind) for kind in PROGRAMS_HIT[fault.what] for server in servers]

    def cut(self, fault: Fault) -> None:
        """Drops what comes from the other side. The kernel forgets those addresses by itself."""
        is_picked = bool(self.servers & fault.servers)
        others = {
            socket.gethostbyname(self.plan.host_of(server))
            for server in range(len(self.plan.hosts))
            if (server in fault.servers) != is_picked
        }
        elements = ", ".join(f"{one} timeout {round(fault.lasts * 1000)}ms" for one in others)
        rules = f"""table ip tenure {{}}
            delete table ip tenure
            table ip tenure {{
              set cut {{ type ipv4_addr; flags timeout; elements = {{ {elements} }} }}
              chain arriving {{ type filter hook input priority 0; ip saddr @cut drop; }}
            }}"""
        done = subprocess.run(["nft", "-f", "-"], input=rules, text=True, capture_output=True)
        if done.returncode != 0:
            self.record["errors"].append(f"could not cut: {done.stderr}")

    def strike(self, fault: Fault) -> None:
        if fault.do == "cut":
            return self.cut(fault)
        for victim in self.victims(fault):
            self.programs[victim].send_signal(
                signal.SIGSTOP if fault.do == "power" else signal.SIGKILL
            )

    def undo(self, fault: Fault) -> None:
        victims = [] if fault.do == "cut" else self.victims(fault)
        self.kill(victims)
        for server, kind in victims:
            if fault.do == "power" and kind == "memory":
                for file in self.ram_dir().glob(f"*-{server}.*"):
                    file.unlink()
        for victim in victims:
            self.start(*victim)

    def kill(self, victims: list[tuple[int, str]]) -> None:
        for victim in victims:
            self.programs[victim].kill()
        for victim in victims:
            self.programs[victim].wait()

    def ram_dir(self) -> Path:
        settings = (self.folder(min(self.servers)) / "server.toml").read_text()
        return Path(tomllib.loads(settings)["ram_dir"])

    def follow_timetable(self, zero: float) -> None:
        self.record["zero"] = zero
        turns = []
        for number, fault in enumerate(self.plan.faults):
            if fault.do == "cut" or self.servers & fault.servers:
                turns += [(fault.at, "struck", number), (fault.at + fault.lasts, "undone", number)]
        for at, turn, number in sorted(turns):
            time.sleep(max(0, zero + at - time.time()))
            began = time.time()
            (self.strike if turn == "struck" else self.undo)(self.plan.faults[number])
            self.record[turn][number] = (began, time.time())

    def keep_counts(self) -> None:
        while not self.is_over.wait(BETWEEN_COUNTS_S):
            self.record["counts"].append(counts())

    def finish(self) -> bytes:
        """Ends the programs, and packs all that the hub needs."""
        self.is_over.set()
        for (server, kind), program in self.programs.items():
            if program.poll() is not None:
                self.record["errors"].append(f"{kind} {server} ended with {program.returncode}")
        self.kill(list(self.programs))
        for file in self.ram_dir().glob("*"):
            file.unlink()
        self.record["clock"] = clock_error(self.options.hub)
        own = self.options.dir / f"{self.options.name}.json"
        own.write_text(json.dumps(self.record))
        packed = io.BytesIO()
        with tarfile.open(fileobj=packed, mode="w") as tar:
            tar.add(own, own.name)
            for server in self.servers:
                for file in self.folder(server).glob("*.tenures"):
                    tar.add(file, file.name)
                for file in self.folder(server).glob("*.log"):
                    tar.add(file, f"{server}-{file.name}")
        return packed.getvalue()


def run(plan: Plan) -> int:
    options, host = plan.options, Host(plan)
    with suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, OWN_NICE)
    most_files = min(OPEN_FILES, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    ask(options.hub, "up")
    if options.set_clock:
        ahead = clock_error(options.hub)[1]
        time.clock_settime(time.CLOCK_REALTIME, time.time() - ahead)
    folders = ask(options.hub, f"folders/{options.name}")
    subprocess.run(["tar", "-xz", "-C", options.dir], input=folders, check=True)
    os.sync()
    threading.Thread(target=host.keep_counts, daemon=True).start()
    for kind in NICE:
        for server in host.servers:
            host.start(server, kind)
    if zero := float(ask(options.hub, f"zero/{options.name}")):
        host.follow_timetable(zero)
    ask(options.hub, "over")
    ask(options.hub, f"results/{options.name}", host.finish())
    return 0
