"""A write that was held up, wherever that was, replaces none that was made meanwhile."""

import contextlib
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import nbd
import pytest
import test_clients
from local_pod import PATIENCE_S, eventually
from rig import BLOCK, DATA_START, Disk, Link, block_of, in_background, under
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
    dead = attach_through(rig.uris[VOLUME], gate)
    if case not in ("first write", "slow primary"):
        dead.pwrite(block_of(1), 0)
    standby = Disk(rig.other_uris[VOLUME])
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
@pytest.mark.parametrize("way", ["tcp", "unix"])
def test_nor_that_of_one_whose_gateway_has_died(rig, has_written, way):
    uri = (rig.start_gateway_on_tcp() if way == "tcp" else rig.uris)[VOLUME]
    let_through = hold_a_write(uri, has_written)
    successor = Disk(rig.other_uris[VOLUME])
    successor.write(99)
    rig.gateways[1].kill()
    let_through()
    assert Disk(uri).read() == 99

    Disk(uri).write(3)
    assert Disk(uri).read() == 3


def test_nor_does_a_first_write_replace_one_of_a_writer_that_had_attached_earlier(rig):
    writer = Disk(rig.other_uris[VOLUME])
    writer.write(1)
    let_through = hold_a_write(rig.uris[VOLUME], has_written=False)
    writer.write(99)
    let_through()
    assert writer.read() == 99
    writer.write(100)


def test_a_successor_that_detaches_while_its_gateway_is_cut_off_is_not_forgotten(rig):
    first, gate = Disk(rig.uris[VOLUME]), Gate()
    first.write(1)
    uri = gateway_through(rig, gate)
    successor = Disk(uri)
    successor.write(2)
    gate.opened.clear()
    del successor
    assert not is_written(first, 3)
    gate.opened.set()
    assert not is_written(first, 3) and Disk(uri).read() == 2


def test_a_client_takes_the_volume_back_from_one_whose_gateway_has_died_by_attaching_anew(rig):
    first = Disk(rig.uris[VOLUME])
    first.write(1)
    second = Disk(rig.other_uris[VOLUME])
    second.write(2)
    rig.gateways[1].kill()
    assert not is_written(first, 3)
    Disk(rig.uris[VOLUME]).write(3)
    assert first.read() == 3


def test_a_write_that_waits_for_its_turn_does_not_replace_a_later_one(rig):
    writer, silent = Disk(rig.uris[VOLUME]), attach(rig.uris[VOLUME])
    writer.write(1)
    time.sleep(PAUSE_S)
    silent.aio_pwrite(block_of(2), 0)
    time.sleep(0.7)
    is_acknowledged = is_written(writer, 99)  # On a crowded machine the other may get in first.
    drain(silent)
    assert writer.read() == 99 or not is_acknowledged


def test_a_turn_that_comes_in_a_stall_of_its_gateway_is_taken(rig):
    gateway, writer = rig.gateways[1], Disk(rig.uris[VOLUME])
    gateway.pause()
    os.waitid(os.P_PID, gateway.pid, os.WSTOPPED)
    writer.write(1)
    with ThreadPoolExecutor() as pool:
        turn = pool.submit(lambda: Disk(rig.other_uris[VOLUME]).write(2))
        time.sleep(PAUSE_S / 2)
        gateway.resume()
        turn.result()
    assert writer.read() == 2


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
    gate.opened.clear()
    silent.aio_pwrite(block_of(2), 0)
    assert gate.holds.acquire(timeout=PATIENCE_S)
    time.sleep(PAUSE_S)
    rig.mend()
    successor.write(99)
    gate.opened.set()
    drain(silent)
    assert successor.read() == 99


def test_a_silent_clients_write_does_not_replace_a_quick_successors(rig):
    successor, gate = Disk(rig.uris[VOLUME]), Gate()
    successor.write(1)
    silent = attach(gateway_through(rig, gate))
    silent.pread(BLOCK, 0)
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


def test_a_read_that_was_held_up_does_not_give_a_client_its_turn_back(rig):
    gate = Gate()
    gate.opened.clear()

    def hold_the_reply(data):
        return gate(data) if block_of(1) in data else data

    Disk(rig.uris[VOLUME]).write(1)
    silent = attach(gateway_through(rig, hold_the_reply))
    silent.pwrite(block_of(3), BLOCK)
    silent.aio_pread(nbd.Buffer(BLOCK), 0)
    assert gate.holds.acquire(timeout=PATIENCE_S)
    time.sleep(PAUSE_S)
    Disk(rig.uris[VOLUME]).write(99)
    gate.opened.set()
    drain(silent)
    time.sleep(0.03)  # As if the gateway had been slow to take the next of a queue.
    silent.aio_pwrite(block_of(2), 0)
    drain(silent)
    assert Disk(rig.uris[VOLUME]).read() == 99


def test_a_silent_clients_queue_does_not_shut_out_a_successor_that_preempts(rig):
    Disk(rig.uris[VOLUME]).write(1)
    silent = attach(rig.uris[VOLUME])
    for _ in range(8):
        silent.aio_pwrite(block_of(2), 0)
    eventually(lambda: version_of(rig, HOMES[0])[1] > 1, "its turn has begun")
    successor = Disk(under(rig.preempt(VOLUME), rig.uris[VOLUME]))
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


def test_a_try_that_was_on_its_way_does_not_shut_out_a_successor_that_preempts(rig):
    gates = {number: Gate() for number in (2, 99)}
    for gate in gates.values():
        gate.opened.clear()

    def hold_writes(data):
        return next((gate(data) for n, gate in gates.items() if block_of(n) in data), data)

    uri = gateway_through(rig, hold_writes)
    silent = Disk(uri)
    silent.read()
    silent.begin_write(2)
    assert gates[2].holds.acquire(timeout=PATIENCE_S)
    successor = Disk(under(rig.preempt(VOLUME), uri))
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


def test_a_client_that_attaches_while_every_daemon_is_down_takes_its_turn(rig):
    Disk(rig.other_uris[VOLUME]).write(1)
    kill_at_once(rig, HOMES)
    with ThreadPoolExecutor() as pool:
        turn = pool.submit(lambda: Disk(rig.uris[VOLUME]).write(2))
        time.sleep(PAUSE_S)
        assert not turn.done()
        rig.mend()
        turn.result()
    assert Disk(rig.other_uris[VOLUME]).read() == 2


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


def test_nor_does_one_that_opens_the_volume_while_they_are_under_way(rig):
    passed = set()

    def let_a_reader_pass(data):
        for number in {number for number in range(70, 78) if block_of(number) in data} - passed:
            passed.add(number)
            attach(rig.uris[VOLUME]).shutdown()
        return data

    client, errors = attach(gateway_through(rig, let_a_reader_pass)), []
    for block in range(8):
        client.aio_pwrite(
            block_of(70 + block), block * BLOCK, lambda error: errors.append(error.value) or 1
        )
    client.shutdown()
    assert errors == 8 * [0] and len(passed) == 8
    written = b"".join(block_of(70 + block) for block in range(8))
    assert attach(rig.uris[VOLUME]).pread(8 * BLOCK, 0) == written
