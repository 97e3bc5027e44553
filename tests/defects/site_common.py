"""Pods from `tenure init` on free ports of the loopback, and the shipped alert rules run over their metrics."""
import contextlib
import glob
import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request

from clients_common import ROOT
from harness import BIN, Pod, tenure, until
from user_pods import must


def sh(command):
    return must(subprocess.run(command, shell=True, capture_output=True, text=True)).stdout


def in_own_namespaces():
    """Starts this script again with its own mounts, /dev/shm and loopback. Needs root."""
    if os.environ.get("IN_OWN_NAMESPACES") != "1":
        if os.system("unshare -nm true") != 0:
            sys.exit(print("cannot make namespaces") or 2)
        os.execvpe(
            "unshare",
            ["unshare", "-nm", sys.executable, "-B", *sys.argv],
            {**os.environ, "IN_OWN_NAMESPACES": "1"},
        )
    if os.system("ip link set lo up && mount -t tmpfs tmpfs /dev/shm") != 0:
        sys.exit(2)


def free_port():
    """The first of four in a row, below those that the kernel hands out."""
    while True:
        first = random.randrange(24000, 32000, 4)
        with contextlib.suppress(OSError), contextlib.ExitStack() as sockets:
            for port in range(first, first + 4):
                sockets.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first


class Site:
    """Each server has a ram_dir of its own, as on separate machines."""

    run, json, show, status, read, now = Pod.run, Pod.json, Pod.show, Pod.status, Pod.read, Pod.now

    def __init__(self, hosts=("127.0.0.1",) * 5, begins=True, **settings):
        self.top = tempfile.mkdtemp(prefix="defect-")
        self.dir, self.hosts, self.begins, self.ids = (
            f"{self.top}/pod",
            hosts,
            begins,
            range(len(hosts)),
        )
        self.settings = (
            dict(shards=50, groups_per_cell=1, timeout_ms=1000, heartbeat_ms=50) | settings
        )
        self.daemons, self.ram, self.ports = (
            {},
            tempfile.mkdtemp(prefix="defect-", dir="/dev/shm"),
            [],
        )

    def __enter__(self):
        try:
            while len(self.ports) < len(self.hosts):
                self.ports += {free_port()} - set(self.ports)
            servers = "".join(
                f'{{ address = "{self.hosts[id]}:{self.ports[id]}", rack = {id} }},\n'
                for id in self.ids
            )
            settings = "".join(
                f"{key} = {json.dumps(value)}\n" for key, value in self.settings.items()
            )
            open(f"{self.top}/plan.toml", "w").write(f"servers = [\n{servers}]\n[pod]\n{settings}")
            must(tenure("init", f"{self.top}/plan.toml", "--out", self.dir))
            self.info = json.load(open(f"{self.dir}/pod.json"))
            for id in self.ids:
                self.edit(id, "server.toml", r'ram_dir = ".*"', f'ram_dir = "{self.ram}/{id}"')
            if self.begins:
                self.begin()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.daemons.values():
            child.kill()
            child.wait()
        for folder in (self.top, self.ram):
            shutil.rmtree(folder, ignore_errors=True)

    def folder(self, id):
        return f"{self.dir}/server-{id}"

    def edit(self, id, name, pattern, text):
        path = f"{self.folder(id)}/{name}"
        new, count = re.subn(pattern, lambda _: text, open(path).read(), count=1)
        assert count == 1, f"{name} has no {pattern}"
        open(path, "w").write(new)

    def begin(self):
        self.start(self.ids)
        assert until(lambda: self.run("begin").returncode == 0, 30), "the pod does not begin"
        assert until(lambda: self.read(0)[0][0] == "DECIDED", 30), "the pod settles no epoch"

    def spawn(self, key, command, **options):
        log = open(f"{self.top}/{key[1]}-{key[0]}.log", "ab")
        self.daemons[key] = subprocess.Popen(
            list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options
        )
        return self.daemons[key]

    def start(self, ids, halves=("memory", "server"), prefix=(), **options):
        for id in ids:
            for half in halves:
                self.spawn(
                    (id, half),
                    [*prefix, f"{BIN}/tenure-{half}", "--config", f"{self.folder(id)}/server.toml"],
                    **options,
                )

    def stop(self, ids, halves=("server", "memory"), how=signal.SIGTERM):
        for half in halves:
            children = [self.daemons.pop((id, half)) for id in ids if (id, half) in self.daemons]
            for child in children:
                child.send_signal(how)
            for child in children:
                child.wait()

    def log(self, id, half="server"):
        return open(f"{self.top}/{half}-{id}.log").read()

    def new_machine(self, like=0):
        """The flags of `tenure server replace` that describe it."""
        files = "--like", f"{self.folder(like)}/server.toml", "--out", f"{self.top}/new"
        return "--address", f"127.0.0.1:{free_port()}", *files

    def is_well(self):
        return self.run("doctor", "--timeout", 5).returncode == 0

    def get(self, id, path):
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl._create_unverified_context()),
        )
        try:
            return (
                opener.open(f"https://127.0.0.1:{self.ports[id] + 1}{path}", timeout=5)
                .read()
                .decode()
            )
        except OSError:
            return None

    def scrape(self):
        """Every series of every server, labelled as Prometheus would."""
        samples = {}
        for id in self.ids:
            page, target = self.get(id, "/metrics"), f'job="tenure",instance="s{id}"'
            samples[f"up{{{target}}}"] = int(page is not None)
            for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", page or "", re.M):
                if not name.endswith("_bucket"):
                    samples[f"{name}{{{target}{',' * bool(labels)}{labels}}}"] = float(value)
        return samples


def alerts(minutes):
    """The names of the shipped alerts that ever fire, given one scrape for each minute. promtool's clock begins at 0."""
    began = time.time()
    shift = (
        lambda name, value: value - began
        if name.split("{")[0].endswith("timestamp_seconds")
        else value
    )
    series = []
    for name in sorted(set().union(*minutes)):
        values = [f"{shift(name, one[name]):f}" if name in one else "stale" for one in minutes]
        series.append({"series": name, "values": " ".join(values)})
    ask = {
        "expr": f'count by (alertname) (count_over_time(ALERTS{{alertstate="firing"}}[{len(minutes)}m]))',
        "eval_time": f"{len(minutes) - 1}m",
    }
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump(
            {
                "rule_files": [f"{ROOT}/deploy/prometheus/alerts.yml"],
                "evaluation_interval": "1m",
                "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [ask]}],
            },
            file,
        )
        file.flush()
        done = subprocess.run(
            ["promtool", "test", "rules", file.name], capture_output=True, text=True
        )
    assert done.returncode == 0 or "got:" in done.stdout + done.stderr, done.stdout + done.stderr
    return set(re.findall(r'alertname="(\w+)"', (done.stdout + done.stderr).partition("got:")[2]))


def start_volume(pod, size):
    """Begins the pod, with volume 0 of examples/block-device on servers 0 to 2."""
    example, port = f"{BIN}/../examples/block-device", free_port()
    pod.begin()
    must(pod.run("shards", "0=0,1,2"))
    daemons = [f"127.0.0.1:{port + id}" for id in pod.ids]
    config = {"pod": "pod/pod.json", "daemons": daemons, "volumes": [{"bytes": size}]}
    with open(f"{pod.top}/daemons.json", "w") as file:
        json.dump(config | {"keepalive_ttl_ms": 1500, "copy_timeout_ms": 1500}, file)
    for id in pod.ids:
        pod.spawn(
            (id, "storage"),
            [f"{example}/block-daemon", f"{pod.top}/daemons.json", id, f"{pod.top}/copies/{id}"],
        )
    assert until(lambda: len(glob.glob(f"{pod.top}/copies/*/volume-0")) == 3, 40)
