#!/usr/bin/python3
"""Ages a real pod by a day of epochs, at 1 ms each, and compares it with itself when new.

It takes about 8 minutes. Build with `make test` first.
"""

import argparse
import os
import random
import re
import shutil
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = Path(os.environ.setdefault("TENURE_BUILD", str(ROOT / "build")))
sys.path += [str(ROOT / "tests/promises"), str(BUILD / "tests/promises")]
sys.dont_write_bytecode = True

import tenure_pb2 as pb  # noqa: E402
from local_pod import LocalPod, eventually, values_of  # noqa: E402

SHARDS = 3000
# Each call waits for its tick, so this many callers move shards in nearly every epoch.
CALLERS = 24
EPOCHS_AHEAD = 20
TAKEOVERS = 15


def move_shards(pod, until_epoch):
    """Moves 1% of the shards with each call. Returns some of what was decided."""
    samples = []
    while (now := pod.epoch_now()) < until_epoch:
        shards = random.sample(range(SHARDS), SHARDS // 100)
        request = pb.ProposeRequest(
            epoch=now + EPOCHS_AHEAD,
            shards=shards,
            primaries=random.choices(pod.servers, k=len(shards)),
            tags=[pod.fresh_tag() for _ in shards],
        )
        answers = pod.call("Propose", request, via=1)
        if random.random() < 0.005 and set(answers.outcomes) == {pb.OUTCOME_DECIDED}:
            samples.append((request.epoch, shards, values_of(answers)))
    return samples


def live(pod, epochs):
    until = pod.epoch_now() + epochs
    with ThreadPoolExecutor(CALLERS) as pool:
        lists = pool.map(lambda _: move_shards(pod, until), range(CALLERS))
    return [sample for samples in lists for sample in samples]


def resident_mb(programs):
    statuses = (Path(f"/proc/{program.pid}/status").read_text() for program in programs)
    return sum(int(re.search(r"VmRSS:\s+(\d+)", status)[1]) for status in statuses) / 1024


def history_bytes(pod):
    return sum(log.stat().st_size for memory in pod.memories for log in memory.dir.glob("log-*"))


def await_next_epoch(pod, via):
    watch = pod.call("Watch", pb.WatchRequest(from_epoch=pod.epoch_now() + 1), via)
    waiting = set(pod.groups)
    while waiting:
        waiting -= {settled.group for settled in next(watch).settled}
    watch.cancel()


def takeover_ms(pod):
    """From the leader's death until a client hears of an epoch that ticked after it."""
    pod.becomes_whole()
    leader = pod.status().groups[0].leader
    via = (leader + 1) % len(pod.servers)
    await_next_epoch(pod, via)
    began = time.monotonic()
    pod.processes[leader].kill()
    await_next_epoch(pod, via)
    elapsed = time.monotonic() - began
    pod.processes[leader].start()
    eventually(lambda: pod.call("Ping", pb.PingRequest(), leader).ready, "the process is back")
    return elapsed * 1000


def report(pod, age):
    processes, memories = resident_mb(pod.processes), resident_mb(pod.memories)
    takeovers = [takeover_ms(pod) for _ in range(TAKEOVERS)]
    print(
        f"{age} (epoch {pod.epoch_now()}): processes {processes:.0f} MB, hosts {memories:.0f} MB;"
        f" takeover median {statistics.median(takeovers):.1f} ms, worst {max(takeovers):.1f} ms",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochs", type=int, default=432_000)
    epochs = parser.parse_args().epochs

    pod = LocalPod(Path(tempfile.mkdtemp()) / "pod")
    try:
        pod.up(servers=3, replicas=3, shards=SHARDS, epoch_ms=1, heartbeat_ms=10, timeout_ms=60)
        samples = live(pod, 3000)
        report(pod, "new")
        bytes_before = history_bytes(pod)
        samples += live(pod, epochs)
        print(
            f"{history_bytes(pod) - bytes_before} bytes of history in {epochs} epochs, all copies"
        )
        report(pod, "aged")

        random.shuffle(samples)
        times = []
        for epoch, shards, values in samples:
            began = time.monotonic()
            answers = pod.call("Read", pb.ReadRequest(epoch=epoch, shards=shards))
            times.append((time.monotonic() - began) * 1000)
            assert values_of(answers) == values, f"epoch {epoch} reads differently"
        print(f"{len(times)} old epochs read right: median {statistics.median(times):.1f} ms")
    except BaseException:
        pod.destroy()
        raise
    pod.down()
    shutil.rmtree(pod.dir.parent)


if __name__ == "__main__":
    main()
