#!/usr/bin/python3
"""Takes most of every core from a large pod for 5 s, and shows how soon it is on time again.

Run it as root, for the real-time priority, and on a machine that has nothing else to do.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from multiprocessing import Process
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = Path(os.environ.get("TENURE_BUILD", ROOT / "build"))
CALM_S = 10
STARVED_S = 5
EPOCHS_IN_A_SECOND = 5


def steal(core, until):
    """Holds the core in bursts, as a crowded host does to a VM."""
    dice = random.Random(core)
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while time.monotonic() < until:
        burst_ends = min(until, time.monotonic() + dice.uniform(0.02, 0.15))
        while time.monotonic() < burst_ends:
            pass
        time.sleep(dice.uniform(0.005, 0.04))


def starve():
    until = time.monotonic() + STARVED_S
    thieves = [Process(target=steal, args=(core, until)) for core in os.sched_getaffinity(0)]
    for thief in thieves:
        thief.start()
    for thief in thieves:
        thief.join()


def run(servers, scratch):
    pod, report = scratch / "pod", scratch / "report.json"
    settings = [f"pod.servers={servers}", "pod.shards=1000000", "fault=[]"]
    settings += ["load.moves_per_epoch=1000", "load.reads_per_second=1000"]
    command = [BUILD / "bin/tenure", "bench", ROOT / "scenarios/thousand.toml", "--quiet"]
    command += ["--seconds=25", "--dir", pod, "--json", report]
    command += [f"--set={setting}" for setting in settings]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
        while bench.poll() is None and not (pod / "pod.json").exists():
            time.sleep(0.1)
        time.sleep(CALM_S)
        if bench.poll() is not None:
            raise SystemExit("the bench has ended early")
        starve()
    return json.loads(report.read_text())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=550, help="the default suits 8 cores")
    servers = parser.parse_args().servers
    if os.geteuid() != 0:
        parser.error("run it as root")
    with tempfile.TemporaryDirectory() as scratch:
        report = run(servers, Path(scratch))
    for key in "violations", "missed_epochs", "needless_failovers", "ballots":
        print(key, report[key])
    print("settle ms, once a second:", report["settle_ms_by_epoch"][::EPOCHS_IN_A_SECOND])


if __name__ == "__main__":
    main()
