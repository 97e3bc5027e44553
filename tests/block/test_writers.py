"""The writer number and the key outlive every fault, and their changes can be repeated."""

import struct

import nbd
import pytest
from local_pod import PATIENCE_S, eventually
from rig import DONE, OTHER_WRITER, PREEMPT, TIMEOUT_MS, WRITER_FRAME
from rig import NO_WRITER, REFUSED, STALE, Disk, block_of, name_from, under, write_frame
from test_clients import is_written
from test_one_volume import HOMES, VOLUME, gateway_behind_traps, kill_at_once, primary_and_others
from test_turns import Detour, Gate

TICKET_FRAME = struct.Struct("I20xQ16xQ48x")  # A reply's kind, token and openings, as in wire.h.


@pytest.fixture
def rig(make_pod, make_rig):
    pod = make_pod(keepalive=True, timeout_ms=TIMEOUT_MS, failback_after_ms=0)
    return make_rig(pod, [HOMES], least_copies=None)


def answer_of_the_primary(rig, *write):
    def attempt():
        answers = (rig.ask(server, VOLUME, *write) for server in HOMES)
        return next((answer for answer in answers if answer[0] in (DONE, OTHER_WRITER)), None)

    return eventually(attempt, "the primary answers")


def number_and_sequence(rig):
    return answer_of_the_primary(rig)[1][1:3]


def fail_over(rig):
    rig.daemons[primary_and_others(rig)[0]].kill()


def restart_all(rig):
    kill_at_once(rig, HOMES)
    rig.mend()


def replace_every_disk(rig):
    for server in HOMES:
        rig.daemons[server].kill()
        eventually(lambda: server not in rig.candidates(VOLUME), "it is dropped")
        rig.erase(server, VOLUME)
        rig.mend()
    restart_all(rig)


@pytest.mark.parametrize("fault", [fail_over, restart_all, replace_every_disk])
def test_the_writer_and_its_key_outlive(rig, fault):
    uri = rig.uris[VOLUME]
    keyless, old_name, name = Disk(uri), rig.preempt(VOLUME), rig.preempt(VOLUME)
    former = Disk(under(name, uri))
    former.write(1)
    writer = Disk(under(name, uri))
    writer.write(2)
    standby = Disk(under(name, uri))
    writer.write(3)
    fault(rig)
    for other in keyless, former, standby, Disk(uri), Disk(under(old_name, uri)):
        assert not is_written(other, 77) and other.read() == 3
    writer.write(4)
    assert number_and_sequence(rig) == (4, 3)


@pytest.mark.parametrize("is_done", [False, True])
def test_a_first_write_that_is_repeated_over_a_failover_raises_the_number_once(rig, is_done):
    uri, sprung, opened = gateway_behind_traps(rig, 77, holds_answer=is_done)
    disk = Disk(uri)
    write = disk.begin_write(77)
    assert sprung.wait(PATIENCE_S)
    fail_over(rig)
    opened.set()
    disk.finish(write)
    assert disk.read() == 77 and number_and_sequence(rig) == (1, 1)
    disk.write(78)
    assert number_and_sequence(rig) == (1, 2)


def test_a_first_write_does_not_take_a_rivals_equal_write_for_its_own(rig):
    first, second = Disk(rig.uris[VOLUME]), Disk(rig.other_uris[VOLUME])
    first.write(7)
    assert not is_written(second, 7) and not is_written(second, 8)
    first.write(9)


def test_a_late_try_does_not_replace_a_later_write_of_its_own_connection(rig):
    before = answer_of_the_primary(rig)[1]
    tries = []
    for number in 1, 2, 3:
        tries.append((number, before))
        before = answer_of_the_primary(rig, number, before)[1]
    for late in tries:
        assert answer_of_the_primary(rig, *late) == (OTHER_WRITER, before, block_of(3))


def test_without_a_preempt_a_held_write_that_lands_first_shuts_the_successor_out(rig):
    uri, sprung, opened = gateway_behind_traps(rig, 77, holds_answer=False)
    dead = Disk(uri)
    write = dead.begin_write(77)
    assert sprung.wait(PATIENCE_S)
    successor = Disk(rig.uris[VOLUME])
    assert successor.read() == 0
    opened.set()
    dead.finish(write)
    assert not is_written(successor, 1), "it would write by what it read before"
    assert "Open it anew" in (rig.folder / "gateway-0.log").read_text()
    Disk(rig.uris[VOLUME]).write(1)
    assert not is_written(dead, 78) and successor.read() == 1


def test_a_try_names_its_primary_and_the_openings_that_its_gateway_knows_of(rig):
    def send(server, frame):
        with rig.dial(server) as connection:
            connection.sendall(frame)
            reply = connection.makefile("rb").read(TICKET_FRAME.size)
            return TICKET_FRAME.unpack(reply)

    def write_with(token, openings):
        frame = bytearray(write_frame(VOLUME, 77, NO_WRITER))
        struct.pack_into("QQ", frame, 24, token, openings)
        replies = (send(server, frame) for server in HOMES)
        return next((reply for reply in replies if reply[0] != REFUSED), None)

    _, token, openings = eventually(lambda: write_with(1, 1), "the primary gives its ticket")
    assert eventually(lambda: write_with(token - 1, openings), "it answers")[0] == STALE
    successor = Disk(rig.uris[VOLUME])
    assert eventually(lambda: write_with(token, openings), "it answers")[0] == STALE
    assert successor.read() == 0
    successor.write(1)


def test_a_writer_that_was_preempted_cannot_come_back_by_reconnecting(rig):
    uri = rig.uris[VOLUME]
    zombie = Disk(uri)
    zombie.write(1)
    name = rig.preempt(VOLUME)
    assert not is_written(zombie, 77) and not is_written(Disk(uri), 77)
    assert "run block-preempt for a new one" in (rig.folder / "gateway-0.log").read_text()
    for number in 2, 3:  # The key's holder may reconnect, at any gateway.
        Disk(under(name, [uri, rig.other_uris[VOLUME]][number % 2])).write(number)
        assert not is_written(Disk(uri), 77) and zombie.read() == number
    Disk(under(rig.preempt(VOLUME), uri)).write(4)
    assert not is_written(Disk(under(name, uri)), 77) and zombie.read() == 4


def hold_a_preempt(rig, holds_answer):
    """Returns the command, and the gate at which its tries or their answers wait."""
    gate, tries = Gate(), []
    held = (DONE, OTHER_WRITER) if holds_answer else (PREEMPT,)
    gate.opened.clear()

    def through(data):
        frame = data[-WRITER_FRAME.size :]  # The end of a handshake may come with it.
        kind = WRITER_FRAME.unpack(frame)[0] if len(frame) == WRITER_FRAME.size else None
        if kind == PREEMPT:
            tries.append(data)
        return gate(data) if tries and kind in held else data

    command = rig.begin_preempt(VOLUME, daemons=[Detour(h, through).address for h in rig.hosts])
    assert gate.holds.acquire(timeout=PATIENCE_S)
    return command, gate


@pytest.mark.parametrize("is_done", [False, True])
def test_a_preempt_that_is_repeated_over_a_failover_raises_the_number_once(rig, is_done):
    command, gate = hold_a_preempt(rig, holds_answer=is_done)
    fail_over(rig)
    assert gate.holds.acquire(timeout=PATIENCE_S), "it is not repeated"
    gate.opened.set()
    name = name_from(command)
    assert number_and_sequence(rig) == (1, 0)
    Disk(under(name, rig.uris[VOLUME])).write(1)


def test_a_preempt_succeeds_though_the_writer_goes_on_meanwhile(rig):
    command, gate = hold_a_preempt(rig, holds_answer=False)
    writer = Disk(rig.uris[VOLUME])
    writer.write(1)
    gate.opened.set()
    name_from(command)
    assert not is_written(writer, 2)


def test_a_preempt_that_turns_up_late_undoes_no_later_one(rig):
    command, gate = hold_a_preempt(rig, holds_answer=False)
    writer = Disk(under(rig.preempt(VOLUME), rig.uris[VOLUME]))
    gate.opened.set()
    name, complaint = command.communicate(timeout=PATIENCE_S)
    assert (command.returncode, name) == (1, "") and "Run this again" in complaint
    writer.write(1)
    Disk(under(rig.preempt(VOLUME), rig.uris[VOLUME])).write(2)


def test_a_preempt_waits_for_a_second_copy(rig):
    last, *others = primary_and_others(rig)
    kill_at_once(rig, others)
    command = rig.begin_preempt(VOLUME)
    assert "waiting until the volume takes writes" in command.stderr.readline()
    assert command.poll() is None
    rig.mend()
    name = name_from(command)
    rig.daemons[last].kill()
    Disk(under(name, rig.uris[VOLUME])).write(1)


def test_malformed_names_are_refused(rig):
    for name in "", "1", "00", "0.", "0.0", "0.xyz", "0-1", "-0", "0." + 17 * "f", "4294967296":
        with pytest.raises(nbd.Error):
            Disk(under(name, rig.uris[VOLUME]))
    for volume in "1", "x", "0.1":
        command = rig.begin_preempt(volume)
        assert "VOLUME must be" in command.communicate(timeout=PATIENCE_S)[1]
    assert not is_written(Disk(under("0.1", rig.uris[VOLUME])), 1)
    Disk(rig.uris[VOLUME]).write(1)
