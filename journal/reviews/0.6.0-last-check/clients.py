"""The clients of the pod itself. Each call goes to a server that is drawn anew, even a sick one."""

import contextlib
import itertools
import random
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from typing import Any

import grpc
import tenure
from lab import PATIENCE_S, Entry, Lab, now
from tenure import tenure_pb2 as pb

ANSWERS = {"Propose": pb.Answers, "Read": pb.Answers, "GetShard": pb.ShardResponse}


class Clients:
    """The first `recorded` shards are judged. Any others only make the logs large."""

    def __init__(self, lab: Lab, recorded: int) -> None:
        self.lab, self.record, self.shards = lab, lab.record, list(range(recorded))
        self.is_stopping = False
        self.threads: list[threading.Thread] = []
        self.channels: dict[str, Any] = {}
        self.library = tenure.Client.for_dir(lab.dir, timeout=5)
        self.pod = self.library.ping()
        self.tags = itertools.count(1)
        self.listed: dict[int, Entry] = {}
        facts = {name: getattr(self.pod, name) for name in ("groups", "epoch_ms")}
        self.record.add(
            "pod", genesis=self.pod.genesis_unix_ns / 1e9 - time.time() + now(), **facts
        )

    def repeat(self, work: Callable[[], object], pause_s: float) -> None:
        def loop() -> None:
            try:
                while not self.is_stopping:
                    work()
                    time.sleep(pause_s * 2 * random.random())
            except Exception:
                self.record.add("broken", rule="rig", text=traceback.format_exc())

        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()

    def call(self, name: str, request: Any, server: int = -1, timeout_s: float = 3) -> Any:
        """Returns None if no answer came."""
        server = random.choice(self.lab.servers()) if server < 0 else server
        address = self.lab.json["servers"][server]["grpc"]
        if address not in self.channels:
            options = [(f"grpc.{one}_reconnect_backoff_ms", 200) for one in ("initial", "max")]
            self.channels[address] = grpc.insecure_channel(address, options)
        method = self.channels[address].unary_unary(f"/tenure.v1.Tenure/{name}")
        token = [("authorization", "Bearer " + self.lab.json["token"])]
        try:
            answer = method(request.SerializeToString(), timeout=timeout_s, metadata=token)
        except grpc.RpcError:
            return None
        return (ANSWERS.get(name) or getattr(pb, name + "Response")).FromString(answer)

    def epoch(self) -> int:
        return int((time.time_ns() - self.pod.genesis_unix_ns) / 1e6 / self.pod.epoch_ms)

    def read(self, epoch: int, shards: Iterable[int], early: bool = False, at: int = -1) -> bool:
        t0, request = now(), pb.ReadRequest(epoch=epoch, shards=shards, early=early)
        if not (got := self.call("Read", request, at)):
            self.record.add("unanswered")
            return False
        rows = list(zip(request.shards, got.outcomes, got.epochs, got.primaries, got.tags))
        self.record.add("read", t0=t0, epoch=epoch, early=early, rows=rows)
        return all(outcome == pb.OUTCOME_DECIDED for outcome in got.outcomes)

    def read_something(self) -> None:
        present = self.epoch()
        near, old = max(1, present + random.randint(-3, 3)), random.randint(1, max(1, present))
        epoch = random.choice([0, 0, near, old])
        self.read(epoch, random.sample(self.shards, 6), not epoch and random.random() < 0.5)

    def propose(self, shards: list[int]) -> None:
        values = []
        for shard in random.sample(shards, 2):
            members = self.listed.get(shard, {}).get("set")
            among = members if members and random.random() < 0.8 else self.lab.servers()
            values.append((shard, random.choice(among), next(self.tags)))
        request = pb.ProposeRequest(epoch=self.epoch() + random.randint(1, 3))
        request.at_once = random.random() < 0.3
        for column, numbers in zip((request.shards, request.primaries, request.tags), zip(*values)):
            column.extend(numbers)
        t0 = now()
        self.record.add("proposed", epoch=request.epoch, values=values)
        if got := self.call("Propose", request):
            rows = list(zip(request.shards, got.outcomes, got.epochs, got.primaries, got.tags))
            self.record.add("propose", t0=t0, epoch=request.epoch, values=values, rows=rows)

    def move_ballast(self) -> None:
        first = random.randrange(len(self.shards), self.pod.shards - 20_000)
        primaries = random.choices(self.lab.servers(), k=20_000)
        request = pb.ProposeRequest(shards=range(first, first + 20_000), primaries=primaries)
        request.tags.extend(range(20_000))
        request.epoch = self.epoch() + 2
        self.call("Propose", request)

    def list_sets(self) -> dict[int, Entry]:
        """Leaves out the shards for which no answer came."""
        t0, request = now(), pb.GetCandidatesRequest(shards=self.shards, partial=True)
        got = self.call("GetCandidates", request)
        sets = {
            shard: {"version": one.version, "set": list(one.servers), "homes": list(one.homes)}
            for shard, one in zip(self.shards, got.candidates if got else [])
            if not one.unavailable
        }
        self.record.add("sets", t0=t0, rows=[[shard, *one.values()] for shard, one in sets.items()])
        self.listed.update(sets)
        return sets

    def all_sets(self) -> dict[int, Entry]:
        sets: dict[int, Entry] = {}
        deadline = now() + PATIENCE_S
        while len(sets := sets | self.list_sets()) < len(self.shards):
            if now() > deadline:
                raise TimeoutError("every group answers")
            time.sleep(0.1)
        return sets

    def status(self) -> Any:
        if got := self.call("Status", pb.StatusRequest()):
            servers = [[one.id, one.standing, one.cell, one.rack] for one in got.servers]
            most = max((len(one.remote_accessors) for one in got.servers), default=0)
            self.record.add("status", map=got.map_version, servers=servers, accessors=most)
        return got

    def watch(self, number: int, early: bool) -> None:
        client = tenure.Client.for_dir(self.lab.dir, timeout=2)
        with client, client.watch(early=early, skip_unchanged=False) as watch:
            while not self.is_stopping:
                with contextlib.suppress(tenure.Stalled):
                    news = next(watch)
                    rows = [[s, *news.values[s]] for s in self.shards if s in news.values]
                    kind = "settled" if isinstance(news, tenure.Settled) else "failover"
                    self.record.add(kind, by=number, group=news.group, epoch=news.epoch, rows=rows)

    def start(self, contested: list[int], has_ballast: bool) -> None:
        for _ in range(3):
            self.repeat(self.read_something, 0.03)
            self.repeat(lambda: self.propose(contested), 0.1)
        self.repeat(self.list_sets, 0.08)
        self.repeat(self.list_sets, 0.08)
        self.repeat(self.status, 0.5)
        if has_ballast:
            self.repeat(self.move_ballast, 0.02)
        else:
            self.repeat(lambda: self.watch(0, True), 0)
            self.repeat(lambda: self.watch(1, False), 0)

    def stop(self) -> None:
        self.is_stopping = True
        for thread in self.threads:
            thread.join(10)

    def read_history(self) -> None:
        """Every recorded shard in every epoch."""
        epochs, deadline = iter(range(1, self.epoch())), now() + 2 * PATIENCE_S
        self.record.add("history", epochs=self.epoch() - 1, shards=len(self.shards))

        def work() -> None:
            for epoch in epochs:
                while not self.read(epoch, self.shards) and now() < deadline:
                    time.sleep(0.1)

        readers = [threading.Thread(target=work) for _ in range(8)]
        for reader in readers:
            reader.start()
        for reader in readers:
            reader.join()
