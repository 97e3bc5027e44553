"""The example's testbed, with links that can be cut and a witness that knows what was acknowledged."""

import contextlib
import ctypes
import hmac
import itertools
import json
import os
import re
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import nbd
import tenure_pb2 as pb
from advice import advised_reset
from local_pod import PATIENCE_S, eventually

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/block-device"
sys.path.append(str(EXAMPLE))

from testbed import BLOCK, PORT, Testbed  # noqa: E402

BUILD = Path(os.environ["TENURE_BUILD"])
VOLUME_BYTES = 1 << 20
DATA_START = 4096  # In a copy's file.
TIMEOUT_MS = 300  # The pod's, a daemon's and a copy's.
SILENCE_S = 5 * TIMEOUT_MS / 1000  # A volume that waits answers nothing, and this is a refusal.
# As in wire.h.
FRAME = struct.Struct("IIQIIQQQ48xQ")  # The padding is `born`, `writer` and `connection`.
WRITER_FRAME = struct.Struct("II8xI36xQQQQQQ")  # The same, with its `writer` and `connection`.
VERSION = struct.Struct("QQQ")  # A copy's epoch, writes and set.
CLIENT_READ, CLIENT_WRITE, PREEMPT, DONE, REFUSED, OTHER_WRITER = range(6)
OF_LIBRARY, STALE = 8, 10
PROTOCOL = 1
NO_WRITER = 0, 0, 0, 0  # A new volume's id, number, sequence and key, as in writer.h.


class WrongData(AssertionError):
    """An acknowledged write was lost, or a read was stale."""


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Link:
    """From one daemon to another. While it is cut it keeps what is sent, and delivers that later."""

    def __init__(self, host):
        self.works = threading.Event()
        self.works.set()
        self.connects_in_s = 0
        self.is_cut_by = None  # Bytes that cut it when they come.
        self.listener = socket.create_server((host, 0))
        self.address = "{}:{}".format(*self.listener.getsockname())
        in_background(self._accept, host)

    def _accept(self, host):
        with contextlib.suppress(OSError):
            while True:
                in_background(self._connect, self.listener.accept()[0], host)

    def _connect(self, near, host):
        self.works.wait()
        time.sleep(self.connects_in_s)
        with contextlib.suppress(OSError), near, socket.create_connection((host, PORT)) as far:
            back = threading.Thread(target=self._carry, args=(far, near), daemon=True)
            back.start()
            self._carry(near, far)
            back.join()

    def _carry(self, source, sink):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                if self.is_cut_by and self.is_cut_by in data:
                    self.works.clear()
                self.works.wait()
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Disk:
    """An NBD client that keeps a number in the first block."""

    def __init__(self, uri):
        self._nbd = nbd.NBD()
        self._nbd.connect_uri(uri)

    def finish(self, cookie):
        deadline = time.monotonic() + PATIENCE_S
        while not self._nbd.aio_command_completed(cookie):
            assert time.monotonic() < deadline, "the volume does not answer"
            self._nbd.poll(100)

    def begin_write(self, number):
        return self._nbd.aio_pwrite(nbd.Buffer.from_bytearray(block_of(number)), 0)

    def write(self, number):
        self.finish(self.begin_write(number))

    def read(self):
        buffer = nbd.Buffer(BLOCK)
        self.finish(self._nbd.aio_pread(buffer, 0))
        return number_in(buffer.to_bytearray())


def block_of(number):
    return bytearray(struct.pack("Q", number) * (BLOCK // 8))


def write_frame(volume, number, follows):
    """The first write of a connection whose id is 1."""
    return WRITER_FRAME.pack(CLIENT_WRITE, volume, BLOCK, *follows, 1, BLOCK) + block_of(number)


def read_frame(volume):
    return FRAME.pack(CLIENT_READ, volume, 0, BLOCK, 0, 0, 0, 0, 0)


def varints(*numbers):
    """As the replica library writes the fields of its messages."""
    encoded = bytearray()
    for number in numbers:
        while number >= 0x80:
            encoded.append(number & 0x7F | 0x80)
            number >>= 7
        encoded.append(number)
    return bytes(encoded)


def sealed(header, sender, receiver):
    """A message of the replica library that has no data, as in clients/replica/frames.h."""
    frame = varints(2, len(header)) + header + varints(8)
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    checksum.argtypes = ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64
    checksum.restype = ctypes.c_uint64
    return frame + struct.pack("Q", checksum(frame, len(frame), sender << 32 | receiver))


def library_frame(sender, message, protocol=PROTOCOL):
    return FRAME.pack(OF_LIBRARY, sender, 0, protocol, 0, 0, 0, 0, len(message)) + message


def reply_from(connection):
    """Its kind, writer and data."""
    reply = connection.makefile("rb")
    kind, _, _, *writer, _, size = WRITER_FRAME.unpack(reply.read(FRAME.size))
    return kind, tuple(writer), reply.read(size)


def number_in(block):
    (number,) = struct.unpack_from("Q", block)
    if block != block_of(number):
        raise WrongData("a block is torn")
    return number


def name_from(preempt):
    """Waits until that command has succeeded."""
    name, complaint = preempt.communicate(timeout=PATIENCE_S)
    assert preempt.returncode == 0, complaint
    return name.strip()


def under(name, uri):
    """The address of the export with that name, at the same gateway."""
    return re.sub(r"(://[^/]*/)[^?]*", rf"\g<1>{name}", uri, count=1)


class Register:
    """A volume whose first block holds how often it has been written."""

    def __init__(self, rig, volume):
        self._rig, self._volume = rig, volume
        self._writer = Disk(rig.uris[volume])
        self._numbers = itertools.count(1)
        self.acknowledged = 0

    def reopen(self):
        """As it must once another connection has written."""
        self._writer = Disk(self._rig.uris[self._volume])

    def next_number(self):
        return next(self._numbers)

    def write(self):
        number = self.next_number()
        self._writer.write(number)
        self.acknowledged = number

    def expect(self, number):
        if number != self.acknowledged:
            raise WrongData(f"volume {self._volume} has {number}, not {self.acknowledged}")

    def check(self):
        """Through a gateway that has not seen the writes, and so cannot tell if they are lost."""
        self.expect(Disk(self._rig.other_uris[self._volume]).read())


class Rig(Testbed):
    def __init__(self, pod, folder, homes, volume_bytes=VOLUME_BYTES, least_copies=1):
        """Most faults are staged on a volume that goes on with one copy. None is the default."""
        settings = {"keepalive_ttl_ms": TIMEOUT_MS, "copy_timeout_ms": TIMEOUT_MS}
        if least_copies is not None:
            settings["least_copies"] = least_copies
        super().__init__(folder, BUILD, pod.dir, homes, volume_bytes, **settings)
        self.pod = pod
        self._erased = set()  # Each (server, volume) that has not been refilled since.
        self._preempts = []
        self._preempt_numbers = itertools.count()  # Several threads may draw from it.
        self._pids = set()  # Of the daemons, when every copy was last in sync.
        self.links = {
            (a, b): Link(self.hosts[b]) for a, b in itertools.permutations(pod.servers, 2)
        }

    def start(self, program=None):
        for a in self.pod.servers:
            direct = enumerate(self.config["daemons"])
            addresses = [own if a == b else self.links[a, b].address for b, own in direct]
            self.start_daemon(program, daemons=addresses)
        self.uris, self.other_uris = self.start_gateway(), self.start_gateway()
        for uri in self.other_uris:
            Disk(uri).read()

    def start_gateway_on_tcp(self):
        name, host, port = f"gateway-{len(self.gateways)}", self.hosts[0], PORT + 1
        plugin = BUILD / "examples/block-device/block-gateway.so"
        command = ["nbdkit", "--exit-with-parent", f"--ipaddr={host}", f"--port={port}", plugin]
        self.gateways.append(self._start(name, [*command, self._write_config(name)]))

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex((host, port)) == 0

        eventually(listens, "the gateway listens")
        return [f"nbd://{host}:{port}/{volume}" for volume in range(len(self.homes))]

    def begin_preempt(self, volume, **changes):
        """The running command. `changes` go into its configuration."""
        config = self._write_config(f"preempt-{next(self._preempt_numbers)}", **changes)
        command = [BUILD / "examples/block-device/block-preempt", config, str(volume)]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        preempt = subprocess.Popen(command, **pipes)
        self._preempts.append(preempt)
        return preempt

    def preempt(self, volume):
        """Returns the export's name for the next writer."""
        return name_from(self.begin_preempt(volume))

    def restart_on_a_bad_disk(self, server):
        """bad_disk.cc has the faults that `self.file(server, volume).with_suffix(...)` then deal."""
        daemon = self.daemons[server]
        daemon.release()
        preload = f"LD_PRELOAD={BUILD}/tests/block/libblock-bad-disk.so"
        daemon.command = ["env", preload, "ASAN_OPTIONS=verify_asan_link_order=0", *daemon.command]
        daemon.start()

    def stop(self):
        super().stop()
        for command in self._preempts:
            command.kill()
            command.wait()
        for link in self.links.values():
            link.works.set()
            link.listener.shutdown(socket.SHUT_RDWR)
        for log in sorted(self.folder.glob("*.log")):  # pytest shows them if the test has failed.
            print(f"--- {log}", *log.read_text().splitlines()[-40:], sep="\n")

    def run(self, *command):
        """Ends it if the gateways are stopped, which fio would not notice."""
        deadline = time.monotonic() + 5 * PATIENCE_S
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as client:
            while client.poll() is None:
                if not self.gateways[0].expected_up or time.monotonic() > deadline:
                    client.kill()
                time.sleep(0.02)
        assert client.returncode == 0, command

    def freeze(self, server):
        """Pauses its daemon, and waits until that has taken effect in every thread."""
        self.daemons[server].pause()
        os.waitid(os.P_PID, self.daemons[server].pid, os.WSTOPPED)

    def cut(self, server, others=None):
        """Its daemon from the others'. Gateways and its own process still reach it."""
        for other in set(others or self.pod.servers) - {server}:
            self.links[server, other].works.clear()
            self.links[other, server].works.clear()

    def mend_links(self):
        for link in self.links.values():
            link.works.set()

    def mend(self):
        """Undoes every fault, and waits until every copy is in sync."""
        self.mend_links()
        for program in self.pod.processes + self.daemons:
            assert program.running() or not program.expected_up, f"{program.command} has crashed"
            program.resume() if program.expected_up else program.start()
        for volume, homes in enumerate(self.homes):

            def whole():
                # Once it has answered, a primary has dropped whichever copies restarted.
                served = any(self.ask(server, volume)[0] == DONE for server in homes)
                if not served:
                    self._admit_erasures(volume)
                return served and self.candidates(volume) == homes

            eventually(whole, f"volume {volume} is in sync on {homes}")
        self._erased.clear()
        self._pids = {daemon.pid for daemon in self.daemons}

    def erase(self, server, volume):
        """Its disk is gone for good, and the operator knows that."""
        self.file(server, volume).unlink()
        self._erased.add((server, volume))

    def _admit_erasures(self, volume):
        """A primary may wait for a blank disk only if every member has restarted, and for one that
        is no member's only if the set has one member."""
        members = self.candidates(volume)
        has_run_on = any(self.daemons[s].pid in self._pids for s in members)
        may_count = self.homes[volume] if len(members) == 1 else members
        if has_run_on or not any((server, volume) in self._erased for server in may_count):
            return
        if advice := advised_reset(self.log(), volume, self.set_version(volume)):
            command, chosen = advice
            if (chosen, volume) in self._erased:  # The line is from before that.
                return
            self.pod.cli(*command, check=False)
            self._erased = {each for each in self._erased if each[1] != volume}

    def set_version(self, volume):
        request = pb.GetCandidatesRequest(shards=[volume])
        return self.pod.call("GetCandidates", request, 0).candidates[0].version

    def candidates(self, volume, via=0):
        request = pb.GetCandidatesRequest(shards=[volume], partial=True)
        return list(self.pod.call("GetCandidates", request, via).candidates[0].servers)

    def primary(self, volume, via=0):
        """In an epoch that has yet to tick."""
        return self.pod.settles([volume], via)[0][0]

    def file(self, server, volume):
        return self.daemons[server].dir / f"volume-{volume}"

    def contents(self, server, volume):
        return self.file(server, volume).read_bytes()[DATA_START:]

    def log(self):
        """Of all daemons."""
        return "".join(log.read_text() for log in self.folder.glob("daemon-*.log"))

    def give_up_lost_disks(self, volume=0, flags=()):
        """Runs the command that a daemon's log gives."""

        def follow_advice():
            """CONFLICT comes if the pod has changed the set first. The log then asks again."""
            if advice := advised_reset(self.log(), volume, self.set_version(volume)):
                command, newest = advice
                done = self.pod.cli(*command, *flags, check=False)
                print("reset:", done.stderr)
                assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
                return done.returncode == 0
            return False

        eventually(follow_advice, "an operator has done as the log says")

    def spared(self, server, volume):
        """The files that its daemon has set aside."""
        return [
            each.read_bytes() for each in self.daemons[server].dir.glob(f"volume-{volume}.spared-*")
        ]

    def dial(self, server, secret=None, timeout_s=PATIENCE_S):
        """A connection to its daemon, on which the handshake has been made."""
        secret = secret or json.loads((self.pod.dir / "pod.json").read_text())["write_token"]
        connection = socket.create_connection((self.hosts[server], PORT), timeout_s)
        own = os.urandom(32)
        connection.sendall(own)
        with connection.makefile("rb") as stream:
            theirs = stream.read(64)[:32]
        key = f"{server}:{secret}".encode()
        connection.sendall(hmac.digest(key, b"dialer" + own + theirs, "sha256"))
        return connection

    def fence(self, server, volume, token, rival):
        """Sends a fence in the rival's name, as in src/replica/wire.h, and waits until the copy
        reports that it obeys. That cuts the link on which it does."""
        greeting = varints(3, 1, 0, 0, 0, 0)
        fence = varints(1, 0, volume, 0, 1, token, *8 * [0])
        message = sealed(greeting + fence, rival, server)
        link = self.links[server, rival]
        link.is_cut_by = varints(2, 0, volume, token)
        with self.dial(server) as connection:
            connection.sendall(library_frame(rival, message))
            eventually(lambda: not link.works.is_set(), "the copy has the rival's fence")
        link.is_cut_by = None

    def ask(self, server, volume, write=None, follows=NO_WRITER, secret=None):
        """As a gateway would, whoever is primary. Returns the reply's kind, writer and data."""
        frame = read_frame(volume) if write is None else write_frame(volume, write, follows)
        with contextlib.suppress(ConnectionError, TimeoutError, struct.error):
            with self.dial(server, secret, SILENCE_S) as connection:
                connection.sendall(frame)
                return reply_from(connection)
        return REFUSED, NO_WRITER, b""
