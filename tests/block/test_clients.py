"""Clients of one volume die, leave and take turns."""

import contextlib
import multiprocessing.connection
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually
from rig import BLOCK, FRAME, NO_WRITER, PORT, REFUSED, Disk, Register, Rig
from rig import block_of, name_from, number_in, under, write_frame
from test_one_volume import HOMES, LACKS_COPIES, VOLUME, gateway_behind_traps
from test_one_volume import kill_at_once, primary_and_others

PAUSE_S = 1  # For a request that is not answered to get as far as it can.
MOST_OPEN_WRITES = 16  # As in daemon.cc.


@pytest.fixture
def unstarted(make_pod, tmp_path):
    """No copy is dropped for being slow."""
    rig = Rig(make_pod(keepalive=True, **SLOW_TO_SUSPECT), tmp_path, [HOMES], least_copies=None)
    rig.config |= {"keepalive_ttl_ms": 3000, "copy_timeout_ms": 2000 * PATIENCE_S}
    yield rig
    rig.stop()


@pytest.fixture
def rig(unstarted):
    unstarted.start()
    unstarted.mend()
    return unstarted


def attach(uri):
    client = nbd.NBD()
    client.connect_uri(uri)
    return client


def is_written(disk, number):
    with contextlib.suppress(nbd.Error):
        disk.write(number)
        return True


def leave_one_copy(rig):
    last, *others = primary_and_others(rig)
    kill_at_once(rig, others)
    eventually(lambda: rig.candidates(VOLUME) == [last], "one copy is left")
    return last, others


def await_waiting_write(rig):
    """Without one, a primary with this rig's patience would not say so for 20 s."""
    eventually(lambda: LACKS_COPIES in rig.log(), "the write waits")


@pytest.mark.parametrize("gateway", ["same", "other"])
@pytest.mark.parametrize("preempts", [False, True])
def test_queued_writes_of_a_silent_client_do_not_replace_its_successors(rig, gateway, preempts):
    silent = attach(rig.uris[VOLUME])
    silent.pwrite(block_of(1), 0)
    leave_one_copy(rig)
    for number in range(2, 18):
        silent.aio_pwrite(block_of(number), 0)
    await_waiting_write(rig)
    time.sleep(PAUSE_S)

    uri = (rig.uris if gateway == "same" else rig.other_uris)[VOLUME]
    if preempts:
        preempt = rig.begin_preempt(VOLUME)
        time.sleep(PAUSE_S)
        rig.mend()
        successor = Disk(under(name_from(preempt), uri))
        successor.write(99)
    else:
        successor = Disk(uri)
        write = successor.begin_write(99)
        time.sleep(PAUSE_S)
        rig.mend()
        try:
            successor.finish(write)
        except nbd.Error:
            # Nothing tells which of two waiting clients lives, so either may win.
            assert "anew" in (rig.folder / f"gateway-{int(gateway == 'other')}.log").read_text()
            eventually(lambda: is_written(Disk(uri), 99), "it writes, once it is attached anew")
    while silent.aio_in_flight():
        assert silent.poll(1000 * PATIENCE_S)
    assert successor.read() == 99


def test_nor_does_one_that_its_gateway_had_yet_to_read(rig):
    silent = Disk(rig.other_uris[VOLUME])
    silent.write(98)
    successor = Register(rig, VOLUME)
    rig.gateways[1].pause()
    time.sleep(PAUSE_S)
    write = silent.begin_write(99)
    successor.write()
    rig.gateways[1].resume()
    with contextlib.suppress(nbd.Error):
        silent.finish(write)
    successor.check()


@pytest.mark.parametrize("gateway", ["dies", "lives"])
@pytest.mark.parametrize(
    "act", ["rewrites", "attaches", "preempts and reads", "preempts and attaches"]
)
def test_a_dead_clients_late_try_is_not_written_under_its_successor(rig, act, gateway):
    successor = Disk(rig.uris[VOLUME])
    successor.write(1)
    uri, sprung, opened = gateway_behind_traps(rig, 77, holds_answer=False)
    dead = attach(uri)
    dead.pwrite(block_of(2), BLOCK)
    dead.aio_pwrite(block_of(77), 0)
    assert sprung.wait(PATIENCE_S)
    del dead
    if gateway == "dies":
        rig.gateways[-1].kill()
    time.sleep(PAUSE_S)

    name = rig.preempt(VOLUME) if "preempts" in act else str(VOLUME)
    if "attaches" in act:
        successor = Disk(under(name, rig.other_uris[VOLUME]))
    if act == "rewrites":
        assert is_written(successor, 1) or is_written(Disk(rig.uris[VOLUME]), 1)
    else:
        assert successor.read() == 1
    opened.set()
    time.sleep(PAUSE_S)
    assert successor.read() == 1


def test_clients_take_turns_by_attaching_anew(rig):
    uris = 2 * [each[VOLUME] for each in (rig.uris, rig.uris, rig.other_uris)]
    standbys, writers = list(map(Disk, uris)), []
    for number, uri in enumerate(uris, 1):
        writers.append(Disk(uri))
        writers[-1].write(number)
        for other in [standbys[number - 1], *writers[:-1]]:
            assert not is_written(other, 77)
        assert {each.read() for each in standbys + writers} == {number}
        writers[-1].write(number)
    while len(writers) > 1:
        last = writers.pop().read()  # It detaches.
        assert not is_written(writers[-1], 77) and writers[-1].read() == last


def test_a_client_takes_its_turn_during_a_failover(rig):
    writer = Disk(rig.uris[VOLUME])
    writer.write(7)
    for number in 8, 9:
        writer.write(number)
    del writer
    standby = Disk(rig.other_uris[VOLUME])
    primary, *_ = primary_and_others(rig)
    rig.freeze(primary)
    write = standby.begin_write(2)
    time.sleep(PAUSE_S)
    rig.daemons[primary].kill()
    standby.finish(write)
    assert Disk(rig.uris[VOLUME]).read() == 2


@pytest.mark.parametrize("has_written", [False, True])
def test_writes_before_an_orderly_disconnection_are_done(rig, has_written):
    Disk(rig.other_uris[VOLUME]).write(1)
    client, errors = attach(rig.uris[VOLUME]), []
    if has_written:
        client.pwrite(block_of(1), 0)
        time.sleep(PAUSE_S)
    for block in range(32):
        client.aio_pwrite(block_of(2), block * BLOCK, lambda error: errors.append(error.value) or 1)
    client.shutdown()
    assert errors == 32 * [0]
    assert attach(rig.other_uris[VOLUME]).pread(32 * BLOCK, 0) == 32 * block_of(2)


@pytest.mark.parametrize("fault", ["failover", "stall"])
def test_so_are_those_that_meet_a_takeover(rig, fault):
    client, errors = attach(rig.uris[VOLUME]), []
    client.pwrite(block_of(1), 0)
    Disk(rig.other_uris[VOLUME]).read()
    time.sleep(PAUSE_S)
    primary, *_ = primary_and_others(rig)
    for server in HOMES if fault == "stall" else [primary]:
        rig.freeze(server)
    for block in range(8):
        client.aio_pwrite(block_of(2), block * BLOCK, lambda error: errors.append(error.value) or 1)
    with ThreadPoolExecutor() as pool:
        leaving = pool.submit(client.shutdown)
        eventually(lambda: rig.primary(VOLUME) != primary, "the primary is late")
        for server in HOMES:
            rig.daemons[server].resume()
        leaving.result()
    assert errors == 8 * [0]
    assert attach(rig.other_uris[VOLUME]).pread(8 * BLOCK, 0) == 8 * block_of(2)


@pytest.mark.parametrize("act", ["writes", "reads"])
def test_a_killed_clients_waiting_write_gives_way_to_its_successor(rig, act):
    dead = attach(rig.uris[VOLUME])
    dead.pwrite(block_of(1), 0)
    leave_one_copy(rig)
    dead.aio_pwrite(block_of(77), 0)
    await_waiting_write(rig)
    del dead
    time.sleep(PAUSE_S)
    preempt = rig.begin_preempt(VOLUME)
    rig.mend()
    successor = Disk(under(name_from(preempt), rig.other_uris[VOLUME]))
    if act == "writes":
        successor.write(2)
    found = successor.read()
    assert found in ([2] if act == "writes" else [1, 77])  # It may have landed before the preempt.
    time.sleep(PAUSE_S)
    assert successor.read() == found


@pytest.mark.parametrize("gateway", ["dies", "lives"])
def test_nor_does_it_land_after_a_successor_has_opened_and_read(rig, gateway):
    dead = attach(rig.uris[VOLUME])
    dead.pwrite(block_of(1), 0)
    leave_one_copy(rig)
    dead.aio_pwrite(block_of(77), 0)
    await_waiting_write(rig)
    del dead
    if gateway == "dies":
        rig.gateways[0].kill()
    successor = Disk(rig.other_uris[VOLUME])
    assert successor.read() == 1
    rig.mend()
    time.sleep(PAUSE_S)
    assert successor.read() == 1
    successor.write(2)


def test_a_waiting_write_holds_up_no_other_connection(rig):
    writer = attach(rig.uris[VOLUME])
    writer.pwrite(block_of(1), 0)
    leave_one_copy(rig)
    writer.aio_pwrite(block_of(2), BLOCK)
    await_waiting_write(rig)
    assert Disk(rig.uris[VOLUME]).read() == 1


def test_tries_do_not_pile_up_behind_a_primary_that_waits(rig):
    primary, hung, _ = primary_and_others(rig)
    rig.freeze(hung)
    with contextlib.ExitStack() as stack:
        tries = [stack.enter_context(rig.dial(primary)) for _ in range(MOST_OPEN_WRITES + 1)]
        for each in tries:
            each.sendall(write_frame(VOLUME, 1, NO_WRITER))
        answered, *_ = multiprocessing.connection.wait(tries, PATIENCE_S)
        assert FRAME.unpack(answered.recv(FRAME.size, socket.MSG_WAITALL))[0] == REFUSED


def test_a_volume_that_waits_holds_no_ports(unstarted):
    rig = unstarted
    for _ in rig.pod.servers:  # Without links, whose own connections would count.
        rig.start_daemon()
    client = attach(rig.start_gateway()[VOLUME])
    client.pwrite(block_of(1), 0)
    eventually(lambda: rig.candidates(VOLUME) == HOMES, "all are in sync")
    last, others = leave_one_copy(rig)
    rig.daemons[last].kill()
    for server in others:
        rig.daemons[server].start()
    eventually(lambda: rig.primary(VOLUME) == -1, "the volume has no primary")
    client.aio_pread(nbd.Buffer(BLOCK), 0)
    time.sleep(3)

    def as_the_kernel_says(host):
        return bytes(map(int, reversed(host.split(".")))).hex().upper() + f":{PORT:04X}"

    daemons, time_wait = set(map(as_the_kernel_says, rig.hosts)), "06"
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    assert sum(row[2] in daemons and row[3] == time_wait for row in rows) == 0
    rig.daemons[last].start()
    assert number_in(client.pread(BLOCK, 0)) == 1
