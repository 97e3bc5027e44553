"""A gateway tells whose write was the last, and whether its own client has lived since."""

import contextlib
import os
import signal
import socket
import struct
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import nbd
import pytest
import test_clients
from local_pod import PATIENCE_S, eventually
from rig import BLOCK, DATA_START, DONE, FRAME, Disk, Link, block_of, in_background
from test_clients import PAUSE_S, attach, is_written, leave_one_copy
from test_one_volume import HOMES, VOLUME, gateway_behind_traps, kill_at_once, version_of

rig, unstarted = test_clients.rig, test_clients.unstarted


class Detour(Link):
    """What it carries, either way, first goes through a function."""

    def __init__(self, host, through):
        self._through = through
        super().__init__(host)

    def _carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                sink.sendall(self._through(data))
        super()._carry(source, sink)


def gateway_through(rig, function):
    return rig.start_gateway(daemons=[Detour(host, function).address for host in rig.hosts])[VOLUME]


class Gate:
    def __init__(self):
        self.opened, self.holds = threading.Event(), threading.Semaphore(0)
        self.opened.set()

    def __call__(self, data):
        if not self.opened.is_set():
            self.holds.release()
        self.opened.wait()
        return data


def drain(client):
    while client.aio_in_flight():
        assert client.poll(1000 * PATIENCE_S)


def test_a_silent_clients_write_behind_reads_does_not_replace_its_successors(rig):
    silent = attach(gateway_through(rig, lambda data: time.sleep(0.02) or data))
    silent.pwrite(block_of(1), 0)
    time.sleep(PAUSE_S)
    for _ in range(63):
        silent.aio_pread(nbd.Buffer(512), 0)
    silent.aio_pwrite(block_of(2), 0)
    time.sleep(PAUSE_S / 2)
    eventually(lambda: is_written(Disk(rig.uris[VOLUME]), 99), "its successor writes")
    drain(silent)
    assert Disk(rig.uris[VOLUME]).read() == 99


def attach_through(uri, gate):
    """The gate holds what the client sends, as a network between it and its gateway may."""

    def carry(source, sink, through):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                sink.sendall(through(data))

    own, near = socket.socketpair()
    if uri.startswith("nbd+unix"):
        far = socket.socket(socket.AF_UNIX)
        far.connect(uri.split("socket=")[1])
    else:
        far = socket.create_connection((urlsplit(uri).hostname, urlsplit(uri).port))
    in_background(carry, near, far, gate)
    in_background(carry, far, near, bytes)
    client = nbd.NBD()
    client.set_export_name(str(VOLUME))
    client.connect_socket(own.detach())
    return client


@pytest.mark.parametrize(
    "case", ["same gateway", "standby", "first write", "slow primary", "failover"]
)
def test_a_write_that_the_network_held_does_not_replace_a_successors(rig, case):
    gate = Gate()
    dead, standby = attach_through(rig.uris[VOLUME], gate), Disk(rig.other_uris[VOLUME])
    if case not in ("first write", "slow primary"):
        dead.pwrite(block_of(1), 0)
    gate.opened.clear()
    dead.aio_pwrite(block_of(2), 0)
    assert gate.holds.acquire(timeout=PATIENCE_S)
    uri = (rig.uris if case == "same gateway" else rig.other_uris)[VOLUME]
    successor = standby if case == "standby" else Disk(uri)
    successor.write(99)
    time.sleep(PAUSE_S)
    if case == "failover":
        rig.daemons[rig.primary(VOLUME)].kill()
    if case == "slow primary":
        primary = rig.primary(VOLUME)
        rig.freeze(primary)
        threading.Timer(2 * PAUSE_S, rig.daemons[primary].resume).start()
    gate.opened.set()
    drain(dead)
    assert successor.read() == 99
    successor.write(100)

    assert "anew" in (rig.folder / "gateway-0.log").read_text()
    Disk(rig.uris[VOLUME]).write(3)
    assert successor.read() == 3


def hold_a_write(uri, has_written):
    """Returns what lets it through, and waits for its answer."""
    gate = Gate()
    dead = attach_through(uri, gate)
    if has_written:
        dead.pwrite(block_of(1), 0)
    gate.opened.clear()
    dead.aio_pwrite(block_of(2), 0)
    assert gate.holds.acquire(timeout=PATIENCE_S)

    def let_through():
        time.sleep(2 * PAUSE_S)
        gate.opened.set()
        drain(dead)

    return let_through


@pytest.mark.parametrize("has_written", [True, False])
@pytest.mark.parametrize("then", ["nothing", "failover", "its gateway stops"])
def test_nor_that_of_a_successor_that_has_left(rig, has_written, then):
    let_through = hold_a_write(rig.uris[VOLUME], has_written)
    successor = attach(rig.other_uris[VOLUME])
    successor.pwrite(block_of(99), 0)
    if then == "its gateway stops":
        rig.gateways[1].expected_up = False
        os.kill(rig.gateways[1].pid, signal.SIGTERM)
    del successor
    if then == "its gateway stops":
        assert os.waitid(os.P_PID, rig.gateways[1].pid, os.WEXITED | os.WNOWAIT).si_status == 0
    if then == "failover":
        time.sleep(PAUSE_S)
        rig.daemons[rig.primary(VOLUME)].kill()
    let_through()
    assert Disk(rig.uris[VOLUME]).read() == 99

    assert "anew" in (rig.folder / "gateway-0.log").read_text()
    Disk(rig.uris[VOLUME]).write(3)
    assert Disk(rig.uris[VOLUME]).read() == 3


@pytest.mark.parametrize("has_written", [True, False])
def test_nor_over_tcp_that_of_one_whose_gateway_has_died(rig, has_written):
    uri = rig.start_gateway_on_tcp()[VOLUME]
    let_through = hold_a_write(uri, has_written)
    successor = Disk(rig.other_uris[VOLUME])
    successor.write(99)
    rig.gateways[1].kill()
    let_through()
    assert Disk(uri).read() == 99

    Disk(uri).write(3)
    assert Disk(uri).read() == 3


def test_a_local_client_takes_the_volume_back_from_one_whose_gateway_has_died(rig):
    first, second = Disk(rig.uris[VOLUME]), Disk(rig.other_uris[VOLUME])
    first.write(1)
    time.sleep(PAUSE_S)
    second.write(2)
    rig.gateways[1].kill()
    time.sleep(PAUSE_S)
    first.write(3)
    assert Disk(rig.uris[VOLUME]).read() == 3


def test_a_write_that_waits_for_its_turn_does_not_replace_a_later_one(rig):
    writer, silent = Disk(rig.uris[VOLUME]), attach(rig.uris[VOLUME])
    writer.write(1)
    time.sleep(PAUSE_S)
    silent.aio_pwrite(block_of(2), 0)
    time.sleep(0.7)
    is_acknowledged = is_written(writer, 99)  # On a crowded machine the other may get in first.
    drain(silent)
    assert writer.read() == 99 or not is_acknowledged


def status_of(thread, field):
    return (thread / "status").read_text().split(f"\n{field}:")[1].split()[0]


def test_a_turn_that_comes_just_after_a_stall_of_its_gateway_is_taken(rig):
    gateway = rig.gateways[1]
    threads = Path(f"/proc/{gateway.pid}/task")
    writer = Disk(rig.uris[VOLUME])
    writer.write(1)
    idle = Disk(rig.other_uris[VOLUME])

    def stall_ends_at_once():
        """On a crowded machine it may go on after the signal. No write is sent then."""
        time.sleep(PAUSE_S / 4)
        gateway.pause()
        os.waitid(os.P_PID, gateway.pid, os.WSTOPPED)
        names = {thread: (thread / "comm").read_text().strip() for thread in threads.iterdir()}
        [watcher] = [thread for thread in names if names[thread] == "stalls"]
        waking = [thread for thread in names if names[thread] == "nbdkit"]
        writer.write(1)
        time.sleep(PAUSE_S / 2)
        deadline = time.monotonic() + 0.03
        gateway.resume()
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has ended.
            while waking and time.monotonic() < deadline:
                waking = [thread for thread in waking if status_of(thread, "State") != "S"]
                time.sleep(0.001)
        sleeps = at_first = int(status_of(watcher, "voluntary_ctxt_switches"))
        while sleeps < at_first + 3 and time.monotonic() < deadline:
            time.sleep(0.001)
            sleeps = int(status_of(watcher, "voluntary_ctxt_switches"))
        return not waking and time.monotonic() < deadline

    eventually(stall_ends_at_once, "the gateway runs again within 30 ms")
    idle.write(2)
    assert idle.read() == 2


def test_a_first_write_that_lay_in_a_stalled_gateway_does_not_replace_a_later_one(rig):
    silent = attach(rig.other_uris[VOLUME])
    rig.gateways[1].pause()
    time.sleep(PAUSE_S)
    silent.aio_pwrite(block_of(2), 0)
    time.sleep(PAUSE_S / 2)
    Disk(rig.uris[VOLUME]).write(99)
    rig.gateways[1].resume()
    drain(silent)
    assert Disk(rig.uris[VOLUME]).read() == 99


def test_a_silent_client_does_not_take_its_successors_write_for_its_own(rig):
    successor, gate = Disk(rig.uris[VOLUME]), Gate()
    successor.write(1)
    leave_one_copy(rig)
    silent = attach(gateway_through(rig, gate))
    silent.aio_pwrite(block_of(2), 0)
    eventually(lambda: "writes wait until" in rig.log(), "its write waits")
    gate.opened.clear()
    assert gate.holds.acquire(timeout=PATIENCE_S)
    time.sleep(PAUSE_S)
    rig.mend()
    successor.write(99)
    gate.opened.set()
    drain(silent)
    assert successor.read() == 99


def test_a_silent_clients_write_does_not_replace_a_quick_successors(rig):
    successor, gate = Disk(rig.uris[VOLUME]), Gate()
    silent = attach(gateway_through(rig, gate))
    silent.pread(BLOCK, 0)
    successor.write(1)
    time.sleep(PAUSE_S)
    gate.opened.clear()
    silent.aio_pwrite(block_of(2), 0)
    assert gate.holds.acquire(timeout=PATIENCE_S)
    time.sleep(0.15)
    successor.write(99)
    time.sleep(PAUSE_S)
    gate.opened.set()
    drain(silent)
    assert successor.read() == 99


def test_a_short_pause_after_a_reply_that_was_held_up_shows_no_life(rig):
    gate, tries = Gate(), []
    gate.opened.clear()

    def hold_the_reply(data):
        if block_of(2) in data:
            tries.append(time.monotonic())
        return gate(data) if block_of(1) in data else data

    Disk(rig.uris[VOLUME]).write(1)
    silent = attach(gateway_through(rig, hold_the_reply))
    silent.pwrite(block_of(3), BLOCK)
    silent.aio_pread(nbd.Buffer(BLOCK), 0)
    assert gate.holds.acquire(timeout=PATIENCE_S)
    time.sleep(PAUSE_S)
    Disk(rig.uris[VOLUME]).write(99)
    began = time.monotonic()
    gate.opened.set()
    drain(silent)
    time.sleep(0.03)  # As if the gateway had been slow to take the next of a queue.
    silent.aio_pwrite(block_of(2), 0)
    drain(silent)
    may_have_paused = tries[0] - began >= 0.25
    assert Disk(rig.uris[VOLUME]).read() in ([2, 99] if may_have_paused else [99])


def test_a_silent_clients_queue_does_not_shut_out_its_successor(rig):
    Disk(rig.uris[VOLUME]).write(1)
    silent, successor = attach(rig.uris[VOLUME]), Disk(rig.uris[VOLUME])
    for _ in range(8):
        silent.aio_pwrite(block_of(2), 0)
    eventually(lambda: version_of(rig, HOMES[0])[1] > 1, "its turn has begun")
    successor.write(99)
    drain(silent)
    assert successor.read() == 99


def test_a_newcomer_after_a_stall_does_not_let_a_silent_clients_queue_in(rig):
    def come():
        with contextlib.suppress(nbd.Error):
            attach(rig.uris[VOLUME]).pwrite(block_of(3), BLOCK)

    for _ in range(5):
        silent = attach(rig.uris[VOLUME])
        silent.pwrite(block_of(1), 0)
        time.sleep(PAUSE_S / 2)
        rig.gateways[0].pause()
        os.waitid(os.P_PID, rig.gateways[0].pid, os.WSTOPPED)
        for _ in range(64):
            silent.aio_pwrite(block_of(2)[:512], 0)
        time.sleep(PAUSE_S / 2)
        Disk(rig.other_uris[VOLUME]).write(99)
        newcomer = threading.Thread(target=come, daemon=True)
        newcomer.start()
        time.sleep(PAUSE_S / 2)
        rig.gateways[0].resume()
        newcomer.join(PATIENCE_S)
        drain(silent)
        assert Disk(rig.other_uris[VOLUME]).read() == 99


def test_nor_does_its_try_that_was_on_its_way(rig):
    gates = {number: Gate() for number in (2, 99)}
    for gate in gates.values():
        gate.opened.clear()

    def hold_writes(data):
        return next((gate(data) for n, gate in gates.items() if block_of(n) in data), data)

    uri = gateway_through(rig, hold_writes)
    silent, successor = Disk(uri), Disk(uri)
    silent.read()
    silent.begin_write(2)
    assert gates[2].holds.acquire(timeout=PATIENCE_S)
    write = successor.begin_write(99)
    assert gates[99].holds.acquire(timeout=PATIENCE_S)
    for gate in gates.values():
        time.sleep(PAUSE_S)
        gate.opened.set()
    successor.finish(write)
    assert successor.read() == 99


def test_a_write_whose_bytes_a_power_cut_took_is_repeated(rig):
    uri, sprung, opened = gateway_behind_traps(rig, 77, holds_answer=True)
    disk = Disk(uri)
    disk.write(1)
    write = disk.begin_write(77)
    assert sprung.wait(PATIENCE_S)
    kill_at_once(rig, HOMES)
    for server in HOMES:
        with rig.file(server, VOLUME).open("r+b") as file:
            file.seek(DATA_START)
            file.write(block_of(1))
    opened.set()
    rig.mend()
    disk.finish(write)
    assert disk.read() == 77


@pytest.mark.parametrize("files", ["kept", "copied"])
def test_a_write_from_before_a_reboot_is_not_taken_for_a_rivals(rig, files):
    Disk(rig.other_uris[VOLUME]).write(1)
    kill_at_once(rig, HOMES)
    for server in HOMES:
        file, name = rig.file(server, VOLUME), "user.written-by"
        if name not in os.listxattr(file):
            continue
        uptime_ns = struct.pack("q", time.monotonic_ns() + 10**15)
        os.setxattr(file, name, uptime_ns + os.getxattr(file, name)[len(uptime_ns) :])
        if files == "copied":
            os.removexattr(file, name)
    time.sleep(PAUSE_S)
    disk = Disk(rig.uris[VOLUME])
    write = disk.begin_write(2)
    time.sleep(PAUSE_S)
    rig.mend()
    disk.finish(write)
    assert disk.read() == 2


def test_readers_do_not_starve_the_writer(rig):
    def let_a_reader_pass(data):
        if block_of(77) in data:
            reader = threading.Thread(target=attach, args=[rig.uris[VOLUME]], daemon=True)
            reader.start()
            reader.join(0.3)
        return data

    writer = Disk(gateway_through(rig, let_a_reader_pass))
    writer.write(77)
    assert Disk(rig.uris[VOLUME]).read() == 77


def test_a_reader_fails_no_writes_before_an_orderly_disconnection(rig):
    client = attach(gateway_through(rig, lambda data: time.sleep(0.02) or data))
    client.pwrite(block_of(1), 0)
    Disk(rig.uris[VOLUME]).read()
    time.sleep(PAUSE_S)
    for block in range(8):
        client.aio_pwrite(block_of(2), block * BLOCK)
    client.shutdown()
    assert attach(rig.uris[VOLUME]).pread(8 * BLOCK, 0) == 8 * block_of(2)


def test_a_gateway_says_that_its_daemons_are_too_old(rig):
    def without_a_ticket(data):
        if len(data) < FRAME.size or FRAME.unpack_from(data)[0] != DONE:
            return data
        fields = list(FRAME.unpack_from(data))
        fields[4] = 0
        return FRAME.pack(*fields) + data[FRAME.size :]

    disk = Disk(gateway_through(rig, without_a_ticket))
    with pytest.raises(nbd.Error):
        disk.read()
    assert "Upgrade the daemons" in (rig.folder / "gateway-2.log").read_text()
