"""A pod of any release, and the record of its answers. Both `make` and the tests use this.

A stored pod has fixed ports and a fixed folder in RAM, so it runs in namespaces of its own.
"""

import ctypes
import fcntl
import hashlib
import json
import os
import signal
import socket
import struct
import subprocess
from pathlib import Path

import grpc
import tenure_pb2 as pb
from local_pod import CHANNEL_OPTIONS, PATIENCE_S, eventually
from tenure_pb2_grpc import TenureStub

RAM = Path("/dev/shm")
MOST_EPOCHS = 1000
CLONE_NEWNS, CLONE_NEWUSER, CLONE_NEWNET = 0x20000, 0x10000000, 0x40000000
SIOCSIFFLAGS, IFF_UP = 0x8914, 1


def isolate():
    """Gives this program a loopback and a /dev/shm of its own. Returns whether it could."""
    user, group = os.geteuid(), os.getegid()
    if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET | (CLONE_NEWUSER if user else 0)):
        return False
    if user:
        for name, text in (
            ("setgroups", "deny"),
            ("uid_map", f"0 {user} 1"),
            ("gid_map", f"0 {group} 1"),
        ):
            Path("/proc/self", name).write_text(text)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "ram", RAM], check=True)
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    return True


class StoredPod:
    """A local pod in `dir`, or one from `init`, whose machines are the folders machine-* beside it."""

    def __init__(self, programs, directory):
        self.programs, self.dir = programs, directory
        self.daemons = {}  # By machine and name.
        self._stubs = {}
        self.needs_word = False  # Its next start takes it on from a release that could switch.

    def tenure(self, *words, check=True):
        command = [self.programs / "tenure", *map(str, words)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=3 * PATIENCE_S)
        assert not check or done.returncode == 0, (words, done.stdout + done.stderr)
        return done

    def cli(self, *words, **options):
        return self.tenure(*words, "--dir", self.dir, **options)

    def is_local(self):
        return (self.dir / "servers").exists()

    def machines(self):
        return sorted(self.dir.glob("servers/*" if self.is_local() else "../machine-*"))

    def start_daemon(self, machine, name):
        with open(machine / f"{name}.log", "a") as log:
            command = [self.programs / name, "--config", machine / "server.toml"]
            self.daemons[machine.name, name] = subprocess.Popen(command, stderr=log)

    def start_machine(self, machine):
        for name in "tenure-memory", "tenure-server":
            self.start_daemon(machine, name)

    def stop_daemon(self, machine, name, how=signal.SIGTERM):
        daemon = self.daemons.pop((machine, name))
        daemon.send_signal(how)
        daemon.wait(PATIENCE_S)

    def start(self, *flags):
        if flags or self.is_local():
            word = ("--after-epoch", 0) if (self.dir / "unstarted").exists() else ()
            self.cli("up", "--detach", *flags, *word)
        else:
            for machine in self.machines():
                self.start_machine(machine)
            if self.needs_word:
                config = self.machines()[0] / "server.toml"
                command = [self.programs / "tenure-server", "--config", config, "--upgrade"]
                eventually(lambda: subprocess.call(command) == 0, "its folder in RAM is there")
                self.needs_word = False
        self._stubs.clear()
        self.json = json.loads((self.dir / "pod.json").read_text())
        admin = self.dir / "admin.token"
        self.token = admin.read_text().strip() if admin.exists() else self.json["token"]

    def stop(self):
        """Every process, and then every memory host."""
        if self.is_local():
            self.cli("down")
        for machine, name in sorted(self.daemons, key=lambda key: key[1], reverse=True):
            self.stop_daemon(machine, name)

    def stub(self, via=0):
        if via not in self._stubs:
            address = self.json["servers"][via]["grpc"]
            self._stubs[via] = TenureStub(grpc.insecure_channel(address, CHANNEL_OPTIONS))
        return self._stubs[via]

    def begin_call(self, name, request, via=0):
        metadata = [("authorization", f"Bearer {self.token}")]
        method = getattr(self.stub(via), name)
        return method.future(request, timeout=PATIENCE_S, metadata=metadata, wait_for_ready=True)

    def call(self, name, request, via=0):
        """Repeats a call that the pod cannot answer yet."""

        def attempt():
            call = self.begin_call(name, request, via)
            is_early = call.code() in (
                grpc.StatusCode.UNAVAILABLE,
                grpc.StatusCode.RESOURCE_EXHAUSTED,
            )
            return None if is_early else [call.result()]

        return eventually(attempt, f"{name} is answered")[0]

    def status(self):
        return self.call("Status", pb.StatusRequest())

    def read(self, epoch, shards):
        return self.call("Read", pb.ReadRequest(epoch=epoch, shards=shards))

    def settled(self):
        """The newest epoch that every group has decided."""

        def attempt():
            answers = self.read(0, range(self.status().shards))
            return set(answers.outcomes) == {pb.OUTCOME_DECIDED} and min(answers.epochs)

        return eventually(attempt, "every group decides")

    def becomes_whole(self):
        since, replicas = self.settled() + 10, self.status().replicas

        def whole(group):
            return group.settled_epoch >= since and group.whole_memories == replicas

        eventually(lambda: all(map(whole, self.status().groups)), "every memory is whole")

    def digest(self, epoch, shards):
        """Of an epoch's answers. It begins with the number of shards that have no value."""
        answers = self.read(epoch, range(shards))
        rows = zip(answers.outcomes, answers.primaries, answers.tags)
        values = [
            (primary, tag) if how == pb.OUTCOME_DECIDED else how for how, primary, tag in rows
        ]
        lacking = shards - list(answers.outcomes).count(pb.OUTCOME_DECIDED)
        return f"{lacking}:{hashlib.sha256(json.dumps(values).encode()).hexdigest()[:16]}"

    def candidates(self, shards):
        """Each shard's servers, and the version of its set, which is 0 for a list."""
        reply = self.call("GetCandidates", pb.GetCandidatesRequest(shards=range(shards)))
        return [[list(one.servers), one.version] for one in reply.candidates]

    def homes(self, shards):
        reply = self.call("GetCandidates", pb.GetCandidatesRequest(shards=range(shards)))
        return [list(one.homes) for one in reply.candidates]

    def standings(self):
        return [pb.Standing.Name(server.standing) for server in self.status().servers]

    def taken_out(self):
        """The servers that this release takes out of the sets, once it has done so."""

        def is_done(group):
            return group.HasField("copy_moves") and group.copy_moves.sets_with_removed == 0

        eventually(
            lambda: all(map(is_done, self.status().groups)), "the removed have left the sets"
        )
        if "\nsets = false" in self.call("Describe", pb.DescribeRequest()).pod_toml:
            return set()
        return {
            id for id, standing in enumerate(self.standings()) if standing == "STANDING_REMOVED"
        }

    def births(self, numbers):
        """Each number's `born`, or None if no shard has it."""
        reply = self.call("GetCandidates", pb.GetCandidatesRequest(shards=range(numbers)))
        return [None if one.vacant else one.born for one in reply.candidates]

    def sets(self, numbers):
        """All that the pod says of each number's candidates."""
        reply = self.call("GetCandidates", pb.GetCandidatesRequest(shards=range(numbers)))
        fields = "version", "is_new", "born", "vacant", "in_doubt", "lost_through"
        return [
            {"servers": list(one.servers), **{name: getattr(one, name) for name in fields}}
            for one in reply.candidates
        ]

    def renewals(self, last):
        """Each group's epochs in which shards got new tokens, up to `last` or the first lost one."""
        metadata, found = [("authorization", f"Bearer {self.token}")], []
        for group in self.status().groups:
            request = pb.WatchRequest(from_epoch=1, groups=[group.id])
            watch = self.stub().Watch(request, PATIENCE_S, metadata, wait_for_ready=True)
            try:
                for settled in (settled for response in watch for settled in response.settled):
                    if settled.renewed:
                        found.append([group.id, settled.epoch, list(settled.renewed)])
                    if settled.epoch >= last:
                        break
            except grpc.RpcError as error:
                assert error.code() == grpc.StatusCode.DATA_LOSS, error
            watch.cancel()
        return found

    def creation(self, request):
        """The outcome of a request that has been tried before."""
        answer = self.call("CreateShard", request)
        return [answer.Verdict.Name(answer.verdict), answer.shard, answer.born]

    def record(self, numbers=None):
        """Of a restored pod, whose epochs have leapt, it has the first and the last."""
        shards, last = numbers or self.status().shards, self.settled()
        epochs = {*range(1, min(last, MOST_EPOCHS) + 1), *range(max(last - 50, 1), last + 1)}
        return {
            "shards": shards,
            "history": [(epoch, self.digest(epoch, shards)) for epoch in sorted(epochs)],
            "candidates": self.candidates(shards),
            "standings": self.standings(),
        }


def keep_ram(top):
    """As when the machine has stayed on."""
    subprocess.run(["cp", "-a", "--sparse=always", f"{top}/ram/.", RAM], check=True)


def recorded(top, name):
    return json.loads((top / f"{name}.json").read_text())


def check_epochs(pod, record):
    assert len(record["history"]) > 20
    for epoch, digest in record["history"]:
        eventually(
            lambda: pod.digest(epoch, record["shards"]) == digest, f"epoch {epoch} is as it was"
        )


def without(removed, servers, version):
    """A removed server leaves a set that has another member, and each raises the version."""
    rest = [id for id in servers if id not in removed] or servers
    return rest, version + len(set(servers) - set(rest))
