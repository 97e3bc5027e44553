"""The pod, its daemons and their clients, and the wait after each act until all of them agree."""
import asyncio
import json
import os
import random
import signal
import subprocess
import sys
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from time import sleep
import tenure
from pod import HALVES, until
from tenure import tenure_pb2 as pb
from wire import Peers, noter, notes_in

SET_FIELDS = "version", "lost_through", "in_doubt", "born", "is_new"


class Stage:
    def __init__(self, pod, args):
        self.pod, self.args, self.work = pod, args, pod.work
        self.rng, self.note = random.Random(args.seed), noter(pod.work / "notes")
        self.daemons, self.options, self.load, self.client = {}, {}, None, None
        self.founders, self.shards = list(range(args.servers)), set(range(args.shards))
        self.sets, self.primaries, self.noted = {}, {}, set()
        self.is_old, self.has_old_daemons = bool(args.old), bool(args.old)
        self.wanted, self.historian, self.table = {}, None, None

    def spawn(self, program, *words, is_old=False):
        env = os.environ | {"PYTHONPATH": str(self.work / "old" if is_old else self.work)}
        with open(self.work / "programs.log", "ab") as log:
            command = [sys.executable, Path(__file__).with_name(program), self.work, *words]
            return subprocess.Popen(command, stdout=log, stderr=log, env=env)

    def begin(self):
        args = self.args
        flags = dict(servers=args.servers, racks=4, shards=args.shards, candidates=3)
        flags |= {"timeout-ms": args.timeout_ms} | (
            {} if args.old else {"min-copies": args.min_copies}
        )
        flags |= {"replace-after-ms": 6000, "rollbacks": 1}
        flags |= dict(flag.split("=") for flag in args.flag)
        self.note("pod", min_copies=args.min_copies)
        self.pod.run("up", "--detach", "--keepalive", *(f"--{k}={v}" for k, v in flags.items()))
        self.client = tenure.Client.for_dir(self.pod.dir, timeout=3)
        until(lambda: not self.look(), 30)
        self.homes = {shard: self.sets[shard]["servers"] for shard in self.shards}
        (self.work / "homes.json").write_text(json.dumps(self.homes))
        (self.work / "runs").mkdir()
        self.publish()
        self.revive("daemon", self.founders)
        self.load, self.historian = self.spawn("load.py"), self.spawn("historian.py")
        self.table = tenure.Primaries(self.client)

    def publish(self):
        """Tells the daemons which servers are in service."""
        (self.work / "next.json").write_text(json.dumps(self.founders))
        (self.work / "next.json").rename(self.work / "servers.json")

    def strike(self, how, what, servers):
        """`what` is a process, a memory, a daemon, a server (the first two) or a machine (all three)."""
        self.note("fault", how=how, what=what, servers=list(servers))
        print(f"    {how} {what} {sorted(servers)}", flush=True)
        for server in servers if what in ("daemon", "machine") else ():
            if daemon := self.daemons.get(server):
                daemon.send_signal(signal.SIGKILL if how == "kill" else signal.SIGSTOP)
                if how == "kill":
                    self.daemons.pop(server).wait()
        self.pod.strike(how, self.programs(what, servers))

    def programs(self, what, servers):
        halves = [half for half in HALVES if what in (half, "server", "machine")]
        return [(half, server) for half in halves for server in servers]

    def revive(self, what, servers):
        self.note("revived", what=what, servers=list(servers))
        self.pod.revive(self.programs(what, servers))
        for server in servers if what in ("daemon", "machine") else ():
            if server in self.daemons:
                self.daemons[server].send_signal(signal.SIGCONT)
                continue
            self.options[server] = dict(
                server=server,
                address=self.pod.entries[server]["grpc"],
                library="0.5.0" if self.has_old_daemons else self.args.library,
                keeps_sets=not self.has_old_daemons and self.rng.random() >= self.args.unaware,
                drops_the_dead=self.rng.random() < 0.4,
                min_copies=self.args.min_copies,
                ttl=2 * self.args.timeout_ms / 1000,
            )
            is_own = self.has_old_daemons or not self.args.library
            program = "daemon.py" if is_own else "library_daemon.py"
            words = json.dumps(self.options[server])
            self.daemons[server] = self.spawn(program, words, is_old=self.has_old_daemons)

    def command(self, command, *words, killed_after=None):
        child = self.pod.spawn(command, *words)
        if killed_after is not None:
            with suppress(subprocess.TimeoutExpired):
                child.wait(killed_after)
            child.kill()
        output = child.communicate()[0]
        print(f"    {command} {str(words)[:60]}: {child.returncode} {output[-300:]!r}", flush=True)
        self.pod.adopt()
        return not child.returncode

    def look(self):
        """Reads and notes every set. Says whether the pod answered."""
        shards = sorted(self.shards)
        try:
            request = pb.GetCandidatesRequest(shards=shards)
            rows = self.client._call("GetCandidates", request, pb.GetCandidatesResponse).candidates
            answers = self.client.read(shards, early=True)
        except tenure.Error:
            return False
        self.primaries = {a.shard: a.value.primary if a.value else None for a in answers}
        self.sets = {}
        for shard, row in zip(shards, rows):
            if not row.vacant:
                self.sets[shard] = dict(servers=list(row.servers), homes=list(row.homes))
                self.sets[shard] |= {name: getattr(row, name) for name in SET_FIELDS}
                if (words := f"{shard}{self.sets[shard]}") not in self.noted:
                    self.noted.add(words)
                    self.note("set", shard=shard, **self.sets[shard])
        return True

    def ask_daemons(self, requests):
        async def ask():
            peers = Peers(self.work)
            return await asyncio.gather(*(peers.call(s, 5, **fields) for s, fields in requests))

        return asyncio.run(ask())

    def disagreement(self):
        if not self.look():
            return "the pod does not answer"
        states = self.ask_daemons([(server, dict(op="state")) for server in self.daemons])
        held = defaultdict(list)
        for server, state in zip(self.daemons, states):
            if not state or state["unanswered"]:
                return (
                    f"daemon {server} has unanswered changes: {state and state['unanswered'][:3]}"
                )
            for shard, token, servers, homes, *fields in state["held"]:
                homes = self.sets[shard]["homes"] if homes is None else homes
                held[shard].append(
                    (server, dict(zip(SET_FIELDS, fields), servers=servers, homes=homes))
                )
                watched = self.table.last_known(shard)
                if not watched or watched.primary != server:
                    return f"daemon {server} has shard {shard} with {token}, and a watch {watched}"
        for shard in sorted({*self.sets, *held}):
            wanted = [(self.primaries.get(shard), self.sets.get(shard))]
            if held[shard] != wanted:
                return f"shard {shard}: the pod has {wanted}, and daemons have {held[shard]}"
            if self.sets[shard]["homes"] not in self.wanted.get(shard, [self.sets[shard]["homes"]]):
                return f"shard {shard} was given {self.wanted[shard]}, and has {wanted}"
        reads = [(self.primaries[s], dict(op="serve", shard=s, write=None)) for s in self.homes]
        for (shard, homes), reply in zip(self.homes.items(), self.ask_daemons(reads)):
            homes = self.sets[shard]["servers" if self.has_old_daemons else "homes"]
            if not reply or set(homes) != set(self.sets[shard]["servers"]):
                return f"shard {shard} on {self.primaries[shard]} is not whole: {self.sets[shard]}"
        return None

    def settle(self, act):
        for child in list(self.pod.switches):
            self.pod.unswitch(child)
        self.revive("machine", self.founders)
        for sick in self.work.glob("*.sick"):
            sick.unlink()
        lack = until(self.disagreement, self.args.patience, 0.3)
        self.note("settled", act=act, lack=lack)
        ended = [("daemon", s) for s, daemon in self.daemons.items() if daemon.poll() is not None]
        for program in self.pod.crashed() + ended:
            self.note("crashed", program=program)
        if lack:
            self.command("doctor")
        return not lack

    def read_back(self):
        self.load.kill()
        sleep(0.5)
        left = set(self.homes)

        def lack():
            self.look()
            shards = [shard for shard in left if self.primaries.get(shard) in self.daemons]
            asks = [(self.primaries[s], dict(op="all_writes", shard=s)) for s in shards]
            for shard, reply in zip(shards, self.ask_daemons(asks)):
                if reply:
                    self.note("final", shard=shard, **reply)
                    left.remove(shard)
            return left and f"shards {sorted(left)} cannot be read"

        self.note("settled", act="the end", lack=until(lack, self.args.patience))
        gains = defaultdict(set)
        for note in (note for run in self.work.glob("runs/*") for note in notes_in(run)):
            if note["kind"] == "GAINED":
                gains[note["token"]].add(note["shard"])
        for token, shards in gains.items():
            with suppress(tenure.Error):
                for answer in self.client.read(shards, epoch=token):
                    if answer.value:
                        self.note("owner", shard=answer.shard, token=token, primary=answer.value[0])

    def stop(self):
        for child in filter(None, [self.load, self.historian, *self.daemons.values()]):
            child.kill()
            child.wait()
        self.pod.stop()
