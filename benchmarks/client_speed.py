#!/usr/bin/python3
"""How soon a Python client's table is right when its server dies with many others.

The table is that of a server that survives, and gains shards. A second client, whose own server
survives, has the same table: the gap between the two is what changing servers costs. Run it with the
client installed (clients/python/README.md).
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import Manager
from pathlib import Path

import tenure

TENURE = Path(os.environ.get("TENURE_BUILD", Path(__file__).parents[1] / "build")) / "bin/tenure"
CALM_S = 3.0
OUTAGE_S = 1.0


def observe(pod_dir, heir, tell):
    """Returns when its table last changed, and the cores that it used in calm."""
    changed_at = [0.0]

    def note(*_):
        changed_at[0] = time.monotonic()

    with tenure.Client.for_dir(pod_dir) as client:
        with tenure.Primaries(client, primary=heir, on_tenure=note, exclusive=False) as table:
            table.wait_for()
            used_s = time.process_time()
            time.sleep(CALM_S)
            cores = (time.process_time() - used_s) / CALM_S
            tell.put(client.ping().server)
            time.sleep(OUTAGE_S)
    return changed_at[0], cores


def time_fault(flags, pod_dir):
    """Returns None if the clients chose servers that do not suit."""
    servers = json.loads((pod_dir / "pod.json").read_text())["servers"]
    heir = 0
    with Manager() as manager, ProcessPoolExecutor(2) as pool:
        queues = [manager.Queue(), manager.Queue()]
        clients = [pool.submit(observe, pod_dir, heir, queue) for queue in queues]
        unlucky, lucky = (queue.get(timeout=60) for queue in queues)
        if unlucky in (lucky, heir):
            return None
        others = [id for id in range(len(servers)) if id not in (unlucky, lucky, heir)]
        victims = [unlucky, *random.sample(others, min(flags.silent - 1, len(others)))]
        time.sleep(random.uniform(0, 0.2))
        fault = time.monotonic()
        for id in victims:
            os.kill(servers[id]["process"]["pid"], signal.SIGKILL if flags.exit else signal.SIGSTOP)
        (unlucky_at, cores), (lucky_at, _) = (client.result() for client in clients)
        for id in [] if flags.exit else victims:
            os.kill(servers[id]["process"]["pid"], signal.SIGCONT)
    return {
        "ms until its table is right": 1e3 * (unlucky_at - fault),
        "ms for one whose server lived": 1e3 * (lucky_at - fault),
        "ms between the two": 1e3 * (unlucky_at - lucky_at),
        "millicores in calm": 1e3 * cores,
    }


def on_fresh_pod(flags):
    with tempfile.TemporaryDirectory() as scratch:
        pod_dir = Path(scratch, "pod")
        try:
            up = [TENURE, "up", "--dir", pod_dir, "--detach", f"--servers={flags.servers}"]
            subprocess.run(up, check=True, capture_output=True)
            return time_fault(flags, pod_dir)
        finally:
            subprocess.run([TENURE, "down", "--dir", pod_dir], capture_output=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=48)
    parser.add_argument("--silent", type=int, default=25)
    parser.add_argument("--exit", action="store_true", help="kill them, and do not pause them")
    parser.add_argument("--rounds", type=int, default=10)
    flags = parser.parse_args()
    rounds = [result for _ in range(flags.rounds) if (result := on_fresh_pod(flags))]
    for name in rounds[0]:
        values = [result[name] for result in rounds]
        median = statistics.median(values)
        print(f"{name}: median {median:.1f}, worst {max(values):.1f} of {len(values)}")
