"""A real pod, driven only through `tenure`, pod.json and the generated gRPC stubs."""

import itertools
import json
import os
import random
import shutil
import subprocess
import time
import tomllib
from pathlib import Path

import grpc
import tenure_pb2 as pb
import tenure_pb2_grpc
from ledger import Ledger
from program import Program

TENURE = Path(os.environ["TENURE_BUILD"]) / "bin" / "tenure"
# Of every wait. It is far beyond what is needed: these tests are not about speed.
PATIENCE_S = 60
# For a test that needs the living never to be taken for dead, which a busy machine may cause.
SLOW_TO_SUSPECT = {"timeout_ms": 1500, "heartbeat_ms": 20}
# For a test that must see what happens between two ticks. The first comes as the pod starts.
LONG_EPOCHS = {"epoch_ms": 30_000, **SLOW_TO_SUSPECT}
LOG_START = 4096  # In a log's file.
CHANNEL_OPTIONS = [
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", -1),
]


def eventually(condition, what):
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)
    return result


def tenure(*arguments, check=True, **options):
    command = [TENURE, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, **options)
    assert not check or done.returncode == 0, done.stdout + done.stderr
    return done


def values_of(answers):
    return list(zip(answers.primaries, answers.tags))


def outcomes_of(answers):
    return set(answers.outcomes)


class LocalPod:
    """Its ledger checks every answer to propose, read and watch against all that came before."""

    def __init__(self, directory):
        self.dir = directory
        self.ledger = Ledger()
        self.processes = []
        self.memories = []
        self.contested = ()  # The shards for which background traffic is proposing.
        self._stubs = {}
        self._tags = itertools.count(1)

    def up(self, **flags):
        if (self.dir / "unstarted").exists():  # A busy machine may take over a minute to get here.
            flags.setdefault("after_epoch", 0)
        words = [f"--{name.replace('_', '-')}={value}" for name, value in flags.items()]
        tenure("up", "--dir", self.dir, "--detach", *words)
        self.attach()

    def attach(self):
        """To a pod that is running. One that is not local has no programs to control."""
        self.json = json.loads((self.dir / "pod.json").read_text())
        servers = self.json["servers"]
        log = self.dir / "restarted.log"
        self.processes = [Program(server.get("process"), log) for server in servers]
        self.memories = [Program(server.get("memory"), log) for server in servers]
        self.shape = self.status()
        self.servers = range(len(servers))
        self.shards = range(self.shape.shards)
        self.groups = range(len(self.shape.groups))

    def down(self):
        tenure("down", "--dir", self.dir)
        assert not any(program.running() for program in self.programs())
        for program in self.programs():
            program.release()

    def destroy(self):
        for program in self.programs():
            program.release()
        tenure("down", "--dir", self.dir, check=False)
        for log in sorted(self.dir.rglob("*.log")):  # pytest shows them if the test has failed.
            print(f"--- {log}", *log.read_text().splitlines()[-15:], sep="\n")
        shutil.rmtree(self.dir, ignore_errors=True)

    def programs(self):
        return self.processes + self.memories

    def crashed(self):
        return [p.command for p in self.programs() if p.expected_up and not p.running()]

    def cli(self, command, *arguments, **options):
        return tenure(command, "--dir", self.dir, *arguments, **options)

    def _stub(self, server):
        # One for each life of the process: a call over the connection to an earlier one would fail.
        life = server, self.processes[server].pid
        if life not in self._stubs:
            channel = grpc.insecure_channel(self.json["servers"][server]["grpc"], CHANNEL_OPTIONS)
            self._stubs.setdefault(life, tenure_pb2_grpc.TenureStub(channel))
        return self._stubs[life]

    def call(self, name, request, via=0, timeout=PATIENCE_S):
        """A `Change` that names no map is given one, as by the libraries."""
        if name != "Change" or request.HasField("made_on_map"):
            return self.call_as_it_is(name, request, via, timeout)
        dated = pb.ChangeRequest(made_on_map=self.call("Ping", pb.PingRequest(), via).map_version)
        dated.MergeFrom(request)
        while (answer := self.call_as_it_is(name, dated, via, timeout)).overtaken:
            dated.made_on_map = answer.map_version
        return answer

    def call_as_it_is(self, name, request, via=0, timeout=PATIENCE_S):
        metadata = [("authorization", f"Bearer {self.json['token']}")]
        method = getattr(self._stub(via), name)
        return method(request, timeout=timeout, metadata=metadata, wait_for_ready=True)

    def begin_run(self, server):
        """Begins a new run of that server's storage, whose tenures begin anew. Returns its life."""
        life, groups = random.getrandbits(64), set(range(len(self.status(server).groups)))
        watch = self.call("Watch", pb.WatchRequest(primary=server, life=life), server)
        while groups:
            groups -= {settled.group for settled in next(watch).settled}
        watch.cancel()
        return life

    def set_as_primary(self, shard, servers, **fields):
        """A new run of the shard's primary asks for this set. Returns the verdict."""
        primary = self.read(shards=[shard]).primaries[0]
        request = pb.SetCandidatesRequest(primary=primary, life=self.begin_run(primary))
        [listed] = self.call("GetCandidates", pb.GetCandidatesRequest(shards=[shard])).candidates
        entry = {"epoch": self.read(shards=[shard]).epochs[0], "version": listed.version, **fields}
        request.entries.add(shard=shard, servers=servers, **entry)
        return self.call("SetCandidates", request, primary).verdicts[0]

    def status(self, via=0):
        return self.call("Status", pb.StatusRequest(), via)

    def epoch_now(self):
        """The newest epoch that has ticked."""
        return (time.time_ns() - self.shape.genesis_unix_ns) // (self.shape.epoch_ms * 1_000_000)

    def await_tick(self, epoch):
        eventually(lambda: self.epoch_now() >= epoch, f"epoch {epoch} ticks")

    def fresh_tag(self):
        return next(self._tags)

    def propose(self, epoch, values, via=0, at_once=False, timeout=PATIENCE_S):
        """`values` maps shards to (primary, tag)."""
        primaries, tags = zip(*values.values())
        request = pb.ProposeRequest(
            epoch=epoch, shards=list(values), primaries=primaries, tags=tags, at_once=at_once
        )
        began = self.ledger.before_proposal(request)
        answers = self.call("Propose", request, via, timeout)
        self.ledger.after_call(began, request, answers)
        return answers

    def read(self, epoch=0, shards=None, via=0, timeout=PATIENCE_S):
        request = pb.ReadRequest(epoch=epoch, shards=self.shards if shards is None else shards)
        began = self.ledger.before_call()
        answers = self.call("Read", request, via, timeout)
        self.ledger.after_call(began, request, answers)
        return answers

    def watch(self, via=0, **fields):
        """Yields each Settled. Fails on a gap or a repeat."""
        last = {}
        for response in self.call("Watch", pb.WatchRequest(**fields), via):
            for settled in response.settled:
                assert settled.epoch == last.get(settled.group, settled.epoch - 1) + 1
                last[settled.group] = settled.epoch
                self.ledger.settled(settled.epoch, dict(zip(settled.shards, values_of(settled))))
                yield settled

    def decided(self, epoch, shards=None, via=0):
        """Waits until these shards have decided in this epoch, and returns their values."""

        def read():
            answers = self.read(epoch, shards, via)
            return outcomes_of(answers) == {pb.OUTCOME_DECIDED} and values_of(answers)

        return eventually(read, f"epoch {epoch} is decided")

    def settles(self, shards=None, via=0):
        """Waits until an epoch that has not ticked yet has settled, and returns its values."""
        return self.decided(self.epoch_now() + 1, shards, via)

    def in_time(self, attempt, ticks=2):
        """Tries a proposal for an epoch ever further ahead, in case the machine is slow."""
        ahead = (min(ticks << doublings, 60) for doublings in itertools.count())
        return eventually(lambda: attempt(self.epoch_now() + next(ahead)), "a proposal wins")

    def move(self, shards, primary, via=0, at_once=False):
        """Proposes until the shards have gone to `primary`. Returns the epoch and the value.

        Those that are contested must decide too, but may rightly go to a rival.
        """

        def attempt(epoch):
            value = (primary, self.fresh_tag())
            answers = self.propose(epoch, dict.fromkeys(shards, value), via, at_once)
            ours = {
                v for shard, v in zip(shards, values_of(answers)) if shard not in self.contested
            }
            return (
                outcomes_of(answers) == {pb.OUTCOME_DECIDED} and ours == {value} and (epoch, value)
            )

        return self.in_time(attempt, ticks=20 if at_once else 2)

    def churn(self, primary):
        """Moves all shards, with unlike tags so that the log grows. Returns the epoch."""

        def attempt(epoch):
            first = (self.fresh_tag() % 2**11 + 1) << 20
            values = {shard: (primary, first + shard * 648_055 % 2**20) for shard in self.shards}
            answers = self.propose(epoch, values)
            has_won = list(values_of(answers)) == list(values.values())
            return outcomes_of(answers) == {pb.OUTCOME_DECIDED} and has_won and epoch

        return self.in_time(attempt)

    def becomes_whole(self, via=0):
        """Waits until every memory of every group votes and has all of the history."""
        # A status may lag, so only that of a leader who has sealed since now counts.
        epoch = self.epoch_now() + 5

        def whole(group):
            return group.settled_epoch >= epoch and group.whole_memories == self.shape.replicas

        eventually(lambda: all(map(whole, self.status(via).groups)), "every memory is whole")

    def restart_processes(self):
        """Afterwards, whatever the pod says comes from its memories."""
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wipe()
            process.start()

    def await_kept_watermarks(self, server):
        """Waits until that process's file has all that it knows now. One write may be under way."""
        read = lambda: [file.read_bytes() for file in self.processes[server].dir.glob("watermarks")]
        for _ in range(2):
            eventually(lambda before=read(): read() != before, "it has been written")

    def ram_dir(self):
        return Path(tomllib.loads(Path(self.memories[0].command[-1]).read_text())["ram_dir"])

    def ports_open_to_other_pods(self):
        """The first ports of those of its servers that its claim leaves out."""
        runs = [line.split()[:2] for line in (self.ram_dir() / "claim").read_text().splitlines()]
        claimed = {int(first) + i for first, count in runs for i in range(int(count))}
        return {int(server["grpc"].rsplit(":", 1)[1]) for server in self.json["servers"]} - claimed

    def cut_power(self):
        """Kills everything, and takes what the daemons kept in RAM, as a power cut would."""
        self.kill_everything()
        witnesses = list(self.ram_dir().glob("*.witness"))
        assert len(witnesses) == len(self.memories)
        for witness in *witnesses, *self.ram_dir().glob("process-*.map"):
            witness.unlink()
        self.lose_reaches(self.servers)

    def lose_reaches(self, servers):
        """Takes from these stopped processes what a reboot would take."""
        for server in servers:
            (self.ram_dir() / f"process-{server}.reaches").unlink(missing_ok=True)

    def rot_everywhere(self, group, position):
        """Spoils that byte of the group's log on every memory, and restarts the pod."""
        # Until a host has started once more, its journal would put the byte right.
        self.down()
        self.up()
        self.down()
        for log in self.dir.glob(f"servers/*/memory/log-{group}"):
            assert log.stat().st_size > LOG_START + position, "the log is too short to spoil"
            with open(log, "r+b") as file:
                file.seek(LOG_START + position)
                file.write(b"rot")
        self.up()

    def kill_everything(self):
        for program in self.programs():
            program.pause()
        for program in self.programs():
            program.kill()

    def restart_dead(self):
        for program in self.programs():
            if not program.expected_up:
                program.start()

    def read_back(self, via=0):
        """Reads again every decision that anyone has been told."""
        told = self.ledger.decided()
        assert told
        for epoch, shards in told.items():
            self.decided(epoch, shards, via)
