#!/usr/bin/python3
"""The audit of a pod that runs elsewhere. The faults are yours to make, and to write down.

  elsewhere.py record POD_JSON FILE --seconds N    Records the load, and then reads all of history
  elsewhere.py check FILE SPANS                    Checks that record

Each line of SPANS is `BEGAN ENDED KIND SERVERS`, in Unix seconds by the recorder's clock, and
with servers as `3,17`, `all` or `-`. Throughout that span:

  harm       the pod had reason to take these servers for dead
  demand     just these processes were dead, and every group must fail over and take a move
  outage     no group had a majority, so nothing may be decided
  readable   every group must give an epoch that it had settled before
  ahead      most clocks were ahead, or the log still was, so no rule goes by the ticks
"""

import argparse
import asyncio
import json
import pickle
import random
import tempfile
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

from audit import tally
from clients import DEADLINE_S, QUIET_SHARDS, Clients, Load, generate_messages, leave
from evidence import Evidence
from narrowing import narrow
from record import DECIDED, Demand, Harm, Outage, Record, Skew
from rules import check, entries
from stage import Stage, Stuck

OWN_WATCHERS = 3
LOOK_PERIOD_S = 0.1
LOOKS_FOR_A_ROUND = 8  # So many unanswered looks try every server, whatever the pod's size.
MOVE_PERIOD_S = 0.5
MOVE_EPOCHS_AHEAD = 5
RULES_OF_TICKS = ("not_before_the_tick", "few_hops", "refusals_have_cause")


class Followers(Clients):
    """They go by the pod's newest epoch when that is ahead of their clock, as the runbook says."""

    _answered = 0  # The server that last did.
    _tried = 0
    _is_unanswered = False

    async def look(self) -> None:
        """Reads every shard's newest epoch, at one server for as long as it answers.

        It does not wait for a silent server's deadline before it tries the next, or it might reach
        no live one during a demand.
        """
        servers = {self._answered}
        if self._is_unanswered:
            self._tried = (self._tried + 1) % LOOKS_FOR_A_ROUND
            servers.update(range(self._tried, self.shape.servers, LOOKS_FOR_A_ROUND))
        self._is_unanswered = True
        await asyncio.gather(*map(self._look_at, servers))

    async def _look_at(self, server: int) -> None:
        call = await self.read(server, 0, list(range(self.shape.shards)))
        if call.code == "OK":
            self._answered, self._is_unanswered = server, False
        self.newest = max([self.newest, *(a.epoch for a in call.answers if a.outcome == DECIDED)])

    async def move(self, rng: random.Random) -> None:
        """Proposes for a shard of every group, since the load alone seldom finds a last process."""
        shape = self.shape
        busy = range(shape.shards - QUIET_SHARDS)
        shards = [rng.choice(busy[group :: shape.groups]) for group in range(shape.groups)]
        primaries = {shard: rng.choice(sorted(shape.candidates[shard])) for shard in shards}
        await self.propose(self._answered, self.epoch() + MOVE_EPOCHS_AHEAD, primaries, True)


async def observe(messages, description: dict, options: argparse.Namespace):
    """Returns the record, and the pod's genesis in Unix seconds."""
    clients, rng = Followers(messages, description, options.deadline), random.Random(options.seed)
    record = await clients.open()
    genesis = (await clients.ask(0, "Status")).genesis_unix_ns / 1e9
    servers = list(range(record.shape.servers))
    load = Load(clients, rng, OWN_WATCHERS)
    load.start()
    load.repeat(LOOK_PERIOD_S, clients.look)
    load.repeat(MOVE_PERIOD_S, lambda: clients.move(rng))
    stage = Stage(SimpleNamespace(servers=servers), clients, rng, "disk")
    async with stage.meanwhile(*narrow(clients, options.seed)):
        await asyncio.sleep(options.seconds)
    await load.stop()
    with suppress(Stuck):  # The rule `kept` says what could not be read.
        await stage.read_back(clients.epoch())
    await clients.close()
    return record, genesis


def read_spans(file: Path, genesis: float, everyone: set[int]):
    for line in file.read_text().splitlines():
        if words := line.partition("#")[0].split():
            began, ended, kind, listed = words
            named = {"all": everyone, "-": set()}
            servers = named[listed] if listed in named else set(map(int, listed.split(",")))
            yield float(began) - genesis, float(ended) - genesis, kind, servers


def groups_answering(ev: Evidence, start: float, end: float, counts) -> set[int]:
    return {
        shard % ev.shape.groups
        for call, shard, answer in entries(ev)
        if start <= call.start and call.end <= end and answer.outcome == DECIDED
        if counts(call, shard, answer)
    }


def longest_wait(ev: Evidence, start: float, end: float) -> float:
    """The longest time for which clients saw no new epoch of some group."""
    last, newest, longest = [start] * ev.shape.groups, [0] * ev.shape.groups, 0.0
    for at, group, epoch in sorted((at, *seal) for seal, at in ev.seals.items() if at <= end):
        if epoch > newest[group] and at >= start:
            longest, last[group] = max(longest, at - last[group]), at
        newest[group] = max(newest[group], epoch)
    return max(longest, end - min(last))


def judge(record: Record, spans: list) -> dict[str, list[str]]:
    everyone, groups = set(range(record.shape.servers)), set(range(record.shape.groups))
    for start, end, kind, servers in spans:
        if kind == "harm":
            record.harms.append(Harm(start, servers, end))
        elif kind == "demand":
            record.demands.append(Demand(start, end, everyone - servers, everyone - servers))
        elif kind == "outage":
            record.outages.append(Outage(start, end, groups))
        elif kind not in ("readable", "ahead"):
            raise ValueError(f"no kind of span is called {kind}")
    record.skews.append(Skew(0))  # The recorder's clock is not the servers'.
    broken, ev = check(record), Evidence(record)
    if any(kind == "ahead" for _, _, kind, _ in spans):
        print("Not applied, since the log was ahead:", *RULES_OF_TICKS)
        broken = {name: found for name, found in broken.items() if name not in RULES_OF_TICKS}

    def has_won(call, shard, answer) -> bool:
        return bool(call.values) and answer.value in call.values

    for start, end, kind, servers in spans:

        def is_old(call, shard, _) -> bool:
            settled = ev.sealed_before(shard % ev.shape.groups, start)
            return not call.values and 0 < call.epoch <= settled

        name, counts = {
            "demand": ("takes_moves", has_won),
            "readable": ("history_is_read", is_old),
        }.get(kind, (None, None))
        if name and (silent := groups - groups_answering(ev, start, end, counts)):
            what = f"groups {sorted(silent)} did not, from {start:.1f} to {end:.1f} s"
            broken.setdefault(name, []).append(what)
        print(
            f"{start:7.1f} to {end:6.1f} s  {kind:8}  longest wait for an epoch",
            f"{longest_wait(ev, start, end):6.2f} s ",
            "all" if servers == everyone else ",".join(map(str, sorted(servers))),
        )
    return broken


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    recorder, checker = commands.add_parser("record"), commands.add_parser("check")
    recorder.add_argument("pod_json", type=Path)
    recorder.add_argument("file", type=Path)
    recorder.add_argument("--seconds", type=float, required=True)
    recorder.add_argument(
        "--deadline", type=float, default=DEADLINE_S, help="of a call, in seconds"
    )
    recorder.add_argument("--seed", type=int, default=1)
    checker.add_argument("file", type=Path)
    checker.add_argument("spans", type=Path)
    options = parser.parse_args()

    if options.command == "record":
        description = json.loads(options.pod_json.read_text())
        if description["ca_file"]:
            description["ca_file"] = options.pod_json.parent / description["ca_file"]
        with tempfile.TemporaryDirectory() as folder:
            seen = asyncio.run(observe(generate_messages(Path(folder)), description, options))
        options.file.write_bytes(pickle.dumps(seen))
        return 0

    record, genesis = pickle.loads(options.file.read_bytes())
    spans = list(read_spans(options.spans, genesis, set(range(record.shape.servers))))
    broken, seen = judge(record, spans), tally(record)
    print(f"{len(record.calls)} calls:", ", ".join(f"{n} {what}" for what, n in seen.items()))
    print(f"Asked again for every shard of epochs 1 to {record.sweeps[0].through}")
    for name, breaches in broken.items():
        print(f"BROKEN {name}, {len(breaches)} times:", *breaches[:3], sep="\n  ")
    print("FAILED" if broken else "Every rule held")
    return 1 if broken else 0


if __name__ == "__main__":
    leave(main())
