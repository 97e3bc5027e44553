#!/usr/bin/python3
"""Runs a pod under load and faults, records what clients are told, and checks the promises."""

import argparse
import asyncio
import os
import pickle
import random
import shutil
import signal
import tempfile
from collections import Counter
from math import inf
from pathlib import Path

os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"  # Children only ever exec.

from acts import ACTS, cuts_cross
from clients import Clients, Load, generate_messages, leave
import daemons
import hops
import lasting
from narrowing import narrow
from pod import Pod
from record import DECIDED, REFUSED, UNAVAILABLE, UNDECIDED, Record
from recovery import too_much_lost
from restore import restore_and_read
from rules import check
from stage import Stage, Stuck

FLAGS = ["--epoch-ms=100", "--candidates=4"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--bin", type=Path, default=Path(__file__).resolve().parents[2] / "build" / "bin")
    add("--seed", type=int, default=1, help="fixes the choice of faults, but not their timing")
    add("--seconds", type=float, default=0, help="repeat the acts for so long; 0: each once")
    add("--servers", type=int, default=11)
    add("--shards", type=int, default=331)
    add("--durability", choices=("memory", "disk"), default="memory")
    add("--own-watchers", type=int, default=3, help="servers that watch their own shards")
    every_act = {**ACTS, **lasting.ACTS, "cuts_cross": cuts_cross}
    add("--acts", nargs="+", choices=every_act, metavar="ACT", help=" ".join(every_act))
    add("--lasting", action="store_true", help="in place of the acts: disks, power and clocks")
    add("--hops", action="store_true", help="in place of the acts: failovers within long epochs")
    add("--daemons", action="store_true", help="in place of the acts: faults of storage daemons")
    add("--keepalive", action="store_true", help="storage daemons call throughout the acts")
    add("--keep", action="store_true", help="keep the logs and the record even if all is well")
    add("flags", nargs="*", help="after --: more flags for `tenure up`")
    options = parser.parse_args()
    acts = lasting.ACTS if options.lasting else ACTS
    options.acts = [every_act[name] for name in options.acts or acts]
    options.flags = options.flags or (hops.FLAGS if options.hops else FLAGS)
    if options.lasting:
        options.durability, options.flags = "disk", [*options.flags, *lasting.FLAGS]
    if options.daemons:
        options.flags = [*options.flags, *daemons.FLAGS]
    elif options.keepalive:
        options.flags = [*options.flags, "--keepalive"]
    options.early = "--failover=tick" not in options.flags
    return options


async def perform(stage: Stage, options: argparse.Namespace) -> None:
    async def play(act) -> None:
        print(f"{stage.clients.now():8.3f} s  {act.__name__}", flush=True)
        await act(stage)
        await stage.heal()

    if options.hops:
        return await hops.hops(stage)
    if options.daemons:
        return await daemons.daemons(stage)
    await stage.heal()
    acts = stage.rng.sample(options.acts, len(options.acts))
    async with stage.meanwhile(*narrow(stage.clients, options.seed)):
        while acts or stage.clients.now() < options.seconds:
            await play(acts.pop() if acts else stage.rng.choice(options.acts))
        await stage.sweep()
    await play(lasting.log_ahead if options.lasting else too_much_lost)
    await stage.sweep()


async def observe(pod: Pod, messages, options: argparse.Namespace) -> Record:
    clients = Clients(messages, pod.description)
    record = await clients.open()
    load = Load(clients, random.Random(f"load {options.seed}"), options.own_watchers)
    stage = Stage(pod, clients, random.Random(options.seed), options.durability)
    stage.fails_over_early = options.early
    load.start()
    callers = daemons.Daemons(stage)
    callers.start(pod.servers if options.keepalive else ())
    try:
        async with stage.meanwhile(*map(callers.run, callers.lives)):
            await perform(stage, options)
    except Stuck:
        print(f"{clients.now():8.3f} s  gave up", flush=True)
    finally:
        await load.stop()
        await clients.close()
    record.mishaps += [f"{program} ended by itself" for program in pod.crashed()]
    if stage.backup and record.sweeps:
        await restore_and_read(pod, messages, record, *stage.backup)
    return record


def tally(record: Record) -> Counter:
    """How often each kind of thing was seen. A run that lacks one has not tested its rule."""
    names = {
        DECIDED: "decided",
        UNDECIDED: "undecided",
        UNAVAILABLE: "unavailable",
        REFUSED: "refused",
    }
    seen = Counter(
        dict.fromkeys([*names.values(), "won at the tick", "won at once", "lost", "watched"], 0)
    )
    for call in record.calls:
        seen.update(names.get(answer.outcome, "other") for answer in call.answers)
        won = "won at once" if call.at_once else "won at the tick"
        seen.update(
            won if answer.value == value else "lost"
            for value, answer in zip(call.values or (), call.answers)
            if answer.outcome == DECIDED
        )
    seen["watched"] = sum(len(watch.settled) for watch in record.watches)
    seen.update("failed over early" for w in record.watches for f in w.failovers for _ in f.values)
    seen.update("lists set" for one in record.listings if one.tenure and one.known_at < inf)
    seen.update("pushed back" for call in record.calls if call.code == "RESOURCE_EXHAUSTED")
    seen.update("held" for call in record.held for a in call.answers if a.outcome == DECIDED)
    seen.update("restored" for r in record.restores for call in r.calls for _ in call.answers)
    return seen


def main() -> int:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="tenure-audit-"))
    messages = generate_messages(folder)
    pod = Pod(options.bin.resolve(), folder)
    pod.up(
        [
            f"--servers={options.servers}",
            f"--shards={options.shards}",
            f"--durability={options.durability}",
            f"--candidate-seed={options.seed}",
            *options.flags,
        ]
    )
    try:
        record = asyncio.run(observe(pod, messages, options))
    finally:
        pod.revive(set(pod.paused))
        pod.down()

    seen, broken = tally(record), check(record)
    if options.hops or options.daemons:  # They are too short to meet every kind of answer.
        seen = +seen
    else:
        seen.setdefault("lists set", 0)
    if options.early:
        seen.setdefault("failed over early", 0)
    elif "failed over early" in seen:
        broken.setdefault("no_mishap", []).append("a pod that is set to ticks sent a Failover")
    print(f"{len(record.calls)} calls:", ", ".join(f"{n} {what}" for what, n in seen.items()))
    for name, breaches in broken.items():
        print(f"BROKEN {name}, {len(breaches)} times:", *breaches[:3], sep="\n  ")
    if not broken and not all(seen.values()):
        print("The run proves too little: some kind of answer never came.")
    passed = not broken and all(seen.values())
    if passed and not options.keep:
        shutil.rmtree(folder)
    else:
        (folder / "record.pickle").write_bytes(pickle.dumps(record))
        print(f"The record and the pod's logs are in {folder}")
    print(f"Seed {options.seed}: {'every rule held' if passed else 'FAILED'}")
    return 0 if passed else 1


if __name__ == "__main__":
    leave(main())
