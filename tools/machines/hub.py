"""The machine that formats the pod, runs the bench, and gathers what the hosts have recorded."""

import functools
import json
import os
import socket
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import Future
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from .plan import HUB_PORT, TETHER, Plan

WAIT_FOR_HOSTS_S = 60
AS_RUN_HERE = ["pod.durability=disk", "pod.keepalive=true", "fault=[]"]
Record = dict[str, Any]


class Hub(ThreadingHTTPServer):
    request_queue_size = 4096

    def __init__(self, plan: Plan) -> None:
        super().__init__(("", HUB_PORT), Handler)
        self.plan, self.options = plan, plan.options
        self.pod: Path = self.options.dir / "pod"
        self.gathered: Path = self.options.dir / "gathered"
        self.gathered.mkdir()
        self.addresses = {socket.gethostbyname(host) for host in plan.hosts}
        self.have_asked: dict[str, set[str]] = {"folders": set(), "zero": set(), "results": set()}
        self.is_formatted = threading.Event()
        self.zero: Future[float] = Future()  # When the measured time began. 0: never.
        self.is_over = threading.Event()

    def verify_request(self, _: Any, client: Any) -> bool:
        return client[0] in self.addresses

    def tenure(self, *words: str | Path) -> list[str | Path]:
        return [*TETHER, self.options.bin / "tenure", *words]

    def await_hosts(self, question: str) -> set[str]:
        """Returns those that have not asked it in time."""
        give_up = time.monotonic() + WAIT_FOR_HOSTS_S
        while (late := set(self.plan.hosts) - self.have_asked[question]) and (
            time.monotonic() < give_up
        ):
            time.sleep(0.05)
        return late

    def start_pod(self) -> bool:
        if late := self.await_hosts("folders"):
            print("These hosts are not up:", *sorted(late))
            return False
        plan_file = self.options.dir / "plan.toml"
        plan_file.write_text(self.plan.to_toml())
        init = self.tenure("init", plan_file, "--out", self.pod)
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        formatted = time.time()
        self.is_formatted.set()
        self.await_hosts("zero")
        began = time.time()
        give_up = began + self.options.start_s
        while subprocess.run(self.tenure("begin", "--dir", self.pod)).returncode != 0:
            if time.time() > give_up:
                return False
        print(
            f"`begin` came at {began:.3f}, {began - formatted:.1f} s after `init`,",
            f"and took {time.time() - began:.1f} s.",
        )
        while not self.serves():
            if time.time() > give_up:
                return False
            time.sleep(0.5)
        print(f"Every shard had a primary {time.time() - began:.1f} s after `begin` came.")
        return True

    def serves(self) -> bool:
        asked = subprocess.run(self.tenure("status", "--json", "--dir", self.pod), stdout=-1)
        servers = json.loads(asked.stdout or "{}").get("servers", [])
        return bool(
            sum(server.get("primaries", 0) for server in servers) == self.plan.settings["shards"]
        )

    @functools.cache
    def gather(self) -> dict[str, Record]:
        if not self.zero.done():
            self.zero.set_result(0)
        self.is_over.set()
        if late := self.await_hosts("results"):
            print("These hosts sent no results:", *sorted(late))
        self.shutdown()
        self.server_close()
        return {file.stem: json.loads(file.read_text()) for file in self.gathered.glob("*.json")}

    def write_faults(self, pipe: Path) -> None:
        """The bench opens the pipe when it has finished with the pod."""
        with pipe.open("w") as opened:
            text = fault_record(self.plan, self.gather())
            (self.options.out / "faults.txt").write_text(text)
            opened.write(text)

    def run_bench(self) -> int:
        options, pipe = self.options, self.options.dir / "faults"
        os.mkfifo(pipe)
        threading.Thread(target=self.write_faults, args=[pipe], daemon=True).start()
        command = self.tenure("bench", options.scenario, "--pod", self.pod / "pod.json")
        command += [f"--seconds={options.seconds}", f"--seed={options.seed}"]
        command += [f"--set={setting}" for setting in [*options.set, *AS_RUN_HERE]]
        command += ["--faults", pipe, "--notes", self.gathered]
        command += ["--json", options.out / "report.json"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bench:
            for line in bench.stderr or []:
                sys.stderr.write(line)
                if "worst settle" in line and not self.zero.done():
                    self.zero.set_result(time.time() - float(line.split()[0]))
        return bench.returncode


class Handler(BaseHTTPRequestHandler):
    server: Hub

    def do_GET(self) -> None:
        hub, answer = self.server, b""
        question, _, host = self.path[1:].partition("/")
        hub.have_asked.get(question, set()).add(host)
        if question == "folders":
            hub.is_formatted.wait()
            folders = [f"server-{server}" for server in hub.plan.servers_on(host)]
            answer = subprocess.check_output(["tar", "-czS", "-C", str(hub.pod), *folders])
        elif question == "zero":
            answer = str(hub.zero.result()).encode()
        elif question == "over":
            hub.is_over.wait()
        self.reply(answer)

    def do_POST(self) -> None:
        packed = self.rfile.read(int(self.headers["Content-Length"]))
        subprocess.run(["tar", "-x", "-C", self.server.gathered], input=packed, check=True)
        self.reply(b"")
        self.server.have_asked["results"].add(self.path.rpartition("/")[2])

    def reply(self, answer: bytes) -> None:
        self.send_response(200)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    def log_message(self, format: str, *args: Any) -> None:
        pass


def tell_time() -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as port:
        port.bind(("", HUB_PORT))
        while True:
            with suppress(OSError):
                sent, asker = port.recvfrom(8)
                port.sendto(sent + struct.pack("d", time.time()), asker)


def fault_record(plan: Plan, records: dict[str, Record]) -> str:
    """A fault runs from before the first host struck until the last had undone it."""
    lines = []
    for number, fault in enumerate(plan.faults):
        struck, undone = (
            [at for record in records.values() for at in record[turn].get(str(number), [])]
            for turn in ("struck", "undone")
        )
        if not struck or not undone:
            continue
        spread = max(struck) - min(struck)
        ended = max(undone) + (spread if fault.do == "cut" else 0)
        servers = ",".join(map(str, sorted(fault.servers)))
        lines += [f"# It took {spread * 1000:.1f} ms to strike them all."]
        lines += [f"{min(struck):.6f} {ended:.6f} {servers} {fault.do} {fault.what}"]
    return "\n".join(lines) + "\n"


def describe_hosts(records: dict[str, Record]) -> None:
    def line(title: str, values: list[float]) -> None:
        print(f"{title:32}{sorted(values)[len(values) // 2]:10.2f}{max(values):10.2f}")

    print(f"{'Each host':32}{'median':>10}{'worst':>10}")
    line("Least round trip, ms", [one["clock"][0] * 1000 for one in records.values()])
    line("Clock's error at the end, ms", [abs(one["clock"][1]) * 1000 for one in records.values()])
    ends = [(one["counts"][0], one["counts"][-1]) for one in records.values()]
    for name in sorted(set(ends[0][0]) - {"at"}):
        line(f"{name} a second", [(b[name] - a[name]) / (b["at"] - a["at"]) for a, b in ends])


def run(plan: Plan) -> int:
    sys.stdout = open(sys.stdout.fileno(), "w", buffering=1, closefd=False)
    hub, out = Hub(plan), plan.options.out
    out.mkdir(parents=True, exist_ok=True)
    threading.Thread(target=hub.serve_forever, daemon=True).start()
    threading.Thread(target=tell_time, daemon=True).start()
    has_started = hub.start_pod()
    if not has_started:
        print("The pod did not start.")
    has_passed = has_started and hub.run_bench() == 0
    records = hub.gather()
    archive = ["tar", "-czf", out / "hosts.tar.gz", "--exclude=*.tenures", "-C", hub.gathered, "."]
    subprocess.run(archive, check=True)
    if records:
        describe_hosts(records)
    errors = [f"{host}: {error}" for host, record in records.items() for error in record["errors"]]
    for error in errors:
        print("ERROR on", error)
    return 0 if has_passed and not errors and len(records) == len(plan.hosts) else 1
