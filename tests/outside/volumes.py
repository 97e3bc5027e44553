#!/usr/bin/python3
"""Records what NBD clients of examples/block-device are told while faults overlap, and checks it."""

import argparse
import asyncio
import itertools
import json
import logging
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"  # Children only ever exec.
sys.path.append(str(Path(__file__).resolve().parents[1] / "block"))

import grpc

from advice import advised_copy
from blocks import BLOCK, Disk, Refused, violations
from clients import generate_messages
from pod import Pod, Program

SERVERS, GATEWAYS = range(5), range(3)
HOMES = [[0, 1, 2], [3, 2, 1], [4, 0, 3], [2, 4, 1]]
BLOCKS, HOT_BLOCKS = 160, 4  # Most accesses go to a few, so that a wrong one is soon read.
TIMEOUT_MS = 120
RETRANSMISSION_S = 1  # At most. So new connections overtake those that were cut.
PATIENCE_S = 60


class Child:
    """A storage daemon or a gateway."""

    def __init__(self, command: list, log: Path):
        self._command, self._log, self.process = command, log, None

    def revive(self) -> None:
        if not self.process:
            with open(self._log, "ab") as log:
                self.process = subprocess.Popen(self._command, stdout=log, stderr=log)
        self.process.send_signal(signal.SIGCONT)

    def pause(self) -> None:
        if self.process:
            self.process.send_signal(signal.SIGSTOP)

    def kill(self) -> None:
        if process := self.process:
            self.process = None
            process.kill()
            process.wait()


class Link:
    """To a storage daemon. While it is cut it keeps what is sent, and delivers that later."""

    async def open(self, host: str, port: int) -> str:
        self.works, self._to, self._tasks = asyncio.Event(), (host, port), set()
        self.works.set()
        server = await asyncio.start_server(self._connect, host, 0)
        return f"{host}:{server.sockets[0].getsockname()[1]}"

    async def _connect(self, near_in, near_out) -> None:
        self._tasks.add(task := asyncio.current_task())  # The loop's own references are weak.
        with suppress(OSError, asyncio.CancelledError):
            await self.works.wait()
            far_in, far_out = await asyncio.open_connection(*self._to)
            await asyncio.gather(self._carry(near_in, far_out), self._carry(far_in, near_out))
            far_out.close()
        near_out.close()
        self._tasks.remove(task)

    async def _carry(self, source, sink) -> None:
        with suppress(OSError):
            while data := await source.read(1 << 20):
                if not self.works.is_set():
                    await self.works.wait()
                    await asyncio.sleep(random.uniform(0, RETRANSMISSION_S))
                sink.is_closing() or sink.write(data)
        await self.works.wait()
        with suppress(OSError):
            sink.write_eof()


class Run:
    def __init__(self, options: argparse.Namespace, folder: Path, pod: Pod):
        self.options, self.folder, self.pod = options, folder, pod
        self.rng, self.pb = random.Random(options.seed), generate_messages(folder)
        self.daemons, self.gateways, self.links = [], [], {}
        self.record, self.faults = [], Counter()
        self.erased = set()  # Each (server, volume) that has not been refilled since.
        self.runs = set()  # Of the daemons, when every copy was last in sync.

    async def start(self) -> None:
        self.pod.run("shards", *(f"{v}={','.join(map(str, h))}" for v, h in enumerate(HOMES)))
        host = "127.{}.{}.1".format(*random.SystemRandom().choices(range(1, 255), k=2))
        example = self.options.build / "examples/block-device"
        for kind, me in [*(("daemon", s) for s in SERVERS), *(("gateway", g) for g in GATEWAYS)]:
            addresses = [f"{host}:{10900 + server}" for server in SERVERS]
            for to in SERVERS:
                if (kind, me) != ("daemon", to):
                    link = self.links[kind, me, to] = Link()
                    addresses[to] = await link.open(host, 10900 + to)
            own = self.folder / f"{kind}-{me}"
            config = {"pod": "pod/pod.json", "daemons": addresses}
            config["volumes"] = [{"bytes": BLOCKS * BLOCK} for _ in HOMES]
            config["least_copies"] = self.options.least_copies
            config["keepalive_ttl_ms"] = config["copy_timeout_ms"] = TIMEOUT_MS
            (file := own.with_suffix(".json")).write_text(json.dumps(config))
            if kind == "daemon":
                command = [self.options.daemon or example / "block-daemon", file, str(me), own]
                self.daemons.append(Child(command, own.with_suffix(".log")))
            else:
                command = ["sh", "-c", 'rm -f "$0"; exec nbdkit -f -U "$0" "$@"', own]
                command += [example / "block-gateway.so", file]
                self.gateways.append(Child(command, own.with_suffix(".log")))
        await self.mend()

    async def use(self, volume: int, writes: bool) -> None:
        """It keeps to one gateway until that dies. So a volume has one writer, as it must.

        A write whose gateway died may land after the next connection has opened, and then fails that
        one's first write. No other I/O error is allowed."""
        rng, numbers = random.Random(), itertools.count(1)
        unanswered = 0  # Writes that may yet land.
        while True:
            with suppress(ConnectionError, FileNotFoundError, EOFError):
                disk = Disk(volume, self.record)
                await disk.open(self.folder / f"gateway-{rng.choice(GATEWAYS)}")
                while True:
                    first = rng.randrange(HOT_BLOCKS if rng.random() < 0.9 else BLOCKS)
                    length = 100 if rng.random() < 0.01 else rng.randint(1, HOT_BLOCKS)
                    blocks = range(first, min(first + length, BLOCKS))
                    unanswered += writes
                    try:
                        await (disk.write(blocks, next(numbers)) if writes else disk.read(blocks))
                    except Refused:
                        unanswered -= 2  # This one, and the one that has landed.
                        if unanswered < 0:
                            raise
                        self.faults["late write before a first one"] += 1
                        break
                    unanswered = 0
                    await asyncio.sleep(rng.uniform(0, 0.01))
            await asyncio.sleep(0.01)

    async def in_sync(self) -> list[list[int]]:
        """Each volume's candidates, or none where the pod does not say."""
        return [[] if each.unavailable else list(each.servers) for each in await self.sets()]

    async def sets(self) -> list:
        request = self.pb.GetCandidatesRequest(shards=range(len(HOMES)), partial=True)
        token = [("authorization", f"Bearer {self.pod.description['token']}")]
        for server in list(self.pod.live())[:1]:
            async with grpc.aio.insecure_channel(
                self.pod.description["servers"][server]["grpc"]
            ) as channel:
                call = channel.unary_unary("/tenure.v1.Tenure/GetCandidates")
                with suppress(grpc.RpcError):
                    answer = await call(request.SerializeToString(), timeout=0.2, metadata=token)
                    return list(self.pb.GetCandidatesResponse.FromString(answer).candidates)
        return []

    async def admit_erasures(self) -> None:
        """A primary may wait for a blank disk only if every member has restarted."""
        folders = [self.folder / f"daemon-{server}" for server in SERVERS]
        while True:
            await asyncio.sleep(1)
            log = "".join(each.read_text() for each in self.folder.glob("daemon-*.log"))
            for volume, present in enumerate(await self.sets()):
                runs = {self.daemons[server].process for server in present.servers}
                may_count = HOMES[volume] if len(present.servers) == 1 else present.servers
                is_erased = any((server, volume) in self.erased for server in may_count)
                if present.unavailable or runs & self.runs or not is_erased:
                    continue
                if (newest := advised_copy(log, volume, folders)) is not None:
                    reset = "shards", f"{volume}={newest}", "--force", "--reset"
                    with suppress(RuntimeError):  # The set has just changed.
                        await asyncio.to_thread(self.pod.run, *reset)
                        self.faults["reset by an operator"] += 1

    async def mend(self) -> None:
        """Undoes every fault, and waits until all is read and every copy is in sync."""

        async def is_whole() -> bool:
            for gateway in self.gateways:  # One that finds no process at its start gives up.
                if gateway.process and gateway.process.poll() == 1:
                    gateway.kill()
                gateway.revive()
            with suppress(ConnectionError, FileNotFoundError, EOFError):
                for volume in range(len(HOMES)):
                    disk = Disk(volume, self.record)
                    await disk.open(self.folder / f"gateway-{self.rng.choice(GATEWAYS)}")
                    await disk.read(range(BLOCKS))
                return await self.in_sync() == HOMES

        self.pod.revive(self.pod.killed | self.pod.paused)
        for link in self.links.values():
            link.works.set()
        for daemon in self.daemons:
            daemon.revive()
        async with asyncio.timeout(PATIENCE_S), asyncio.TaskGroup() as group:
            operator = group.create_task(self.admit_erasures())
            while not await is_whole():
                await asyncio.sleep(0.05)
            operator.cancel()
        self.erased.clear()
        self.runs = {daemon.process for daemon in self.daemons}
        crashed = [child for child in self.daemons if child.process.poll() is not None]
        assert not crashed and not self.pod.crashed(), "a program has ended by itself"

    async def roll_back(self, server: int) -> None:
        """Never the last copy in sync, which the example says that it cannot make up for."""
        self.daemons[server].kill()
        for volume, servers in enumerate(await self.in_sync()):
            if server in HOMES[volume] and set(servers) - {server}:
                file = self.folder / f"daemon-{server}/volume-{volume}"
                file.unlink(missing_ok=True)
                if self.rng.random() < 0.7:
                    shutil.copy(self.folder / f"old-{server}" / file.name, file)
                else:
                    self.erased.add((server, volume))
                self.faults["old or empty copy"] += 1
        self.daemons[server].revive()

    async def storm(self) -> None:
        """Faults come and go without waiting for each other. One server's files may go back."""
        rng, loop = self.rng, asyncio.get_running_loop()
        forgetful, undoings = rng.choice(SERVERS), []
        if rng.random() < 0.3 or not (self.folder / f"old-{forgetful}").exists():
            own, old = (self.folder / f"{kind}-{forgetful}" for kind in ("daemon", "old"))
            shutil.copytree(own, old, dirs_exist_ok=True)

        def hit(name, do, undo, victims):
            self.faults[name] += 1
            for_s = rng.choice([0, rng.uniform(0, 0.3), rng.uniform(0.2, 1.5)])
            for victim in victims:
                do(victim)
                undoings.append(loop.call_later(for_s, undo, victim))

        for _ in range(20):
            some = rng.sample(SERVERS, rng.choice([1, 1, 1, 1, 2, 3, 4]))
            how = rng.choice(["kill", "pause"])
            kinds = ["daemon", "process", "daemon process", "daemon process link", "process link"]
            kinds += ["link", "memory", "gateway", "gateway-link", "files", "fabric"]
            for kind in rng.choice(kinds).split():
                if kind in ("daemon", "gateway"):
                    victims = [self.daemons[s] for s in some]
                    victims = victims if kind == "daemon" else [rng.choice(self.gateways)]
                    hit(f"{how} {kind}", getattr(Child, how), Child.revive, victims)
                elif kind in ("process", "memory"):
                    victims = [[Program(kind, server) for server in some]]
                    hit(f"{how} {kind}", getattr(self.pod, how), self.pod.revive, victims)
                elif kind.endswith("link"):
                    source = "daemon" if kind == "link" else "gateway"
                    victims = [
                        link.works
                        for (who, me, to), link in self.links.items()
                        if who == source and some[0] in (me, to) and rng.random() < 0.8
                    ]
                    hit(f"cut {source}", asyncio.Event.clear, asyncio.Event.set, victims)
                elif kind == "files":
                    await self.roll_back(forgetful)
                else:
                    self.faults["cut server"] += 1
                    cut = "fault", "cut", f"--pick=ids:{some[0]}", f"--for-ms={3 * TIMEOUT_MS}"
                    await asyncio.to_thread(self.pod.run, *cut)
            await asyncio.sleep(rng.uniform(0, 0.4))
        for undoing in undoings:
            undoing.cancel()
        await self.mend()

    async def run(self) -> None:
        await self.start()
        async with asyncio.TaskGroup() as group:
            uses = itertools.product(range(len(HOMES)), [True, False, False])
            clients = [group.create_task(self.use(*use)) for use in uses]
            end = time.monotonic() + self.options.seconds
            while time.monotonic() < end:
                await self.storm()
            for client in clients:
                client.cancel()
        for child in self.gateways + self.daemons:
            child.kill()
        await self.mend()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    add("--daemon", type=Path, help="another storage daemon, such as one that lacks a rule")
    add("--seed", type=int, default=1, help="fixes the choice of faults, but not their timing")
    add("--seconds", type=float, default=30)
    add("--least-copies", type=int, default=1, help="the example's own default is 2")
    add("flags", nargs="*", help="after --: more flags for `tenure up`")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    logging.disable()  # Or asyncio names each connection that is still open at the end.
    folder = Path(tempfile.mkdtemp(prefix="volumes-", dir="/dev/shm"))
    pod = Pod(options.build / "bin", folder)
    shape = [f"--servers={len(SERVERS)}", f"--racks={len(SERVERS)}", "--shards=100"]
    pod.up([*shape, "--keepalive", f"--timeout-ms={TIMEOUT_MS}", *options.flags])
    run, mishaps = Run(options, folder, pod), []
    try:
        asyncio.run(run.run())
    except Exception as error:
        mishaps.append(repr(error))
    finally:
        for child in run.gateways + run.daemons:
            child.kill()
        pod.down()
    wrong = violations(run.record)
    writes = sum(access.is_write for access in run.record)
    print(f"{run.faults.total()} faults: {dict(sorted(run.faults.items()))}")
    print(f"{writes} blocks written, {len(run.record) - writes} read, {len(wrong)} wrong")
    if wrong or mishaps:
        print(*mishaps, *wrong[:5], f"The logs are in {folder}", sep="\n")
        return 1
    shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
