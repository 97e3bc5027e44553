"""Every copy loses power during a write. A block that somebody has read since opening the volume
must not change while that connection can still write.

The daemons record what each of their syncs makes durable. A power cut keeps all that the earlier
syncs did, and any part of what the interrupted one was to do.
"""

import itertools
from typing import NamedTuple

import pytest
from local_pod import PATIENCE_S
from rig import BLOCK, DATA_START, OTHER_WRITER, TIMEOUT_MS, Disk, block_of, under
from test_clients import is_written
from test_one_volume import HOMES, VOLUME, gateway_behind_traps, kill_at_once, primary_and_others
from test_writers import answer_of_the_primary, fail_over, restart_all

WRITER = slice(24, 56)  # In a label.


class Synced(NamedTuple):
    label: bytes
    block: bytes


@pytest.fixture
def rig(make_pod, make_rig):
    pod = make_pod(keepalive=True, timeout_ms=TIMEOUT_MS, failback_after_ms=0)
    rig = make_rig(pod, [HOMES], least_copies=None)
    for server in HOMES:
        rig.restart_on_a_bad_disk(server)
    rig.mend()
    return rig


def record_syncs(rig):
    """No write may be under way."""
    for server in HOMES:
        file = rig.file(server, VOLUME)
        file.with_suffix(".syncs").write_bytes(file.read_bytes()[: DATA_START + BLOCK])


def syncs_of(rig, server):
    """What the file had before and after each."""
    record, size = rig.file(server, VOLUME).with_suffix(".syncs").read_bytes(), DATA_START + BLOCK
    states = [record[end - size : end] for end in range(size, len(record) + 1, size)]
    return list(itertools.pairwise(Synced(s[:DATA_START], s[DATA_START:]) for s in states))


def bytes_alone(before, after):
    return before.block != after.block and Synced(before.label, after.block)


def label_alone(before, after):
    return before.label[WRITER] != after.label[WRITER] and Synced(after.label, before.block)


def cut_power(rig, keep):
    """Takes each file back to the first recorded sync of which `keep` keeps something."""
    kill_at_once(rig, HOMES)
    torn = 0
    for server in HOMES:
        if kept := next(filter(None, itertools.starmap(keep, syncs_of(rig, server))), None):
            with rig.file(server, VOLUME).open("r+b") as file:
                file.write(kept.label + kept.block)
            torn += 1
    assert torn >= 2
    rig.mend()


def nothing(rig):
    pass


def take_over(rig):
    fail_over(rig)
    answer_of_the_primary(rig)
    rig.mend()


def refill_the_others(rig):
    kill_at_once(rig, primary_and_others(rig)[1:])
    rig.mend()


@pytest.mark.parametrize("meanwhile", [nothing, take_over, restart_all, refill_the_others])
def test_a_power_cut_does_not_hide_a_dead_clients_write(rig, meanwhile):
    dead = Disk(rig.uris[VOLUME])
    dead.write(1)
    successor = Disk(rig.other_uris[VOLUME])
    assert successor.read() == 1
    meanwhile(rig)
    record_syncs(rig)
    dead.write(2)  # Nobody hears the answer.
    cut_power(rig, bytes_alone)
    assert successor.read() == 2
    assert not is_written(successor, 3), "it would write by what it read before"
    Disk(rig.other_uris[VOLUME]).write(3)


def test_nor_the_first_write_of_one_that_shared_the_name_of_a_preempt(rig):
    name = rig.preempt(VOLUME)
    dead, successor = (Disk(under(name, uris[VOLUME])) for uris in (rig.uris, rig.other_uris))
    assert successor.read() == 0
    record_syncs(rig)
    dead.write(2)
    cut_power(rig, bytes_alone)
    assert successor.read() == 2 and not is_written(successor, 3)


def test_nor_the_bytes_that_are_sent_again_after_an_opening_between_them_and_their_label(rig):
    _, first, _ = answer_of_the_primary(rig, 1)
    record_syncs(rig)
    _, second, _ = answer_of_the_primary(rig, 2, first)
    cut_power(rig, label_alone)
    successor = Disk(rig.other_uris[VOLUME])
    assert successor.read() == 1
    record_syncs(rig)
    # As a gateway does: it repeats the write, and then sends the bytes as the next.
    assert answer_of_the_primary(rig, 2, first) == (OTHER_WRITER, second, block_of(1))
    answer_of_the_primary(rig, 2, second)
    cut_power(rig, bytes_alone)
    assert successor.read() == 2 and not is_written(successor, 3)


@pytest.mark.parametrize("keep", [bytes_alone, label_alone])
@pytest.mark.parametrize("follows_an_opening", [False, True])
def test_a_live_clients_write_survives_a_power_cut(rig, keep, follows_an_opening):
    uri, sprung, opened = gateway_behind_traps(rig, 77, holds_answer=True)
    disk = Disk(uri)
    disk.write(1)
    if follows_an_opening:
        Disk(rig.uris[VOLUME])
    record_syncs(rig)
    write = disk.begin_write(77)
    assert sprung.wait(PATIENCE_S)
    cut_power(rig, keep)
    opened.set()
    disk.finish(write)
    assert disk.read() == 77
    disk.write(78)


def test_later_writes_need_one_sync_even_between_reads(rig):
    writer, reader = Disk(rig.uris[VOLUME]), Disk(rig.other_uris[VOLUME])
    record_syncs(rig)
    for number in range(1, 41):
        writer.write(number)
        assert reader.read() == number
    syncs = syncs_of(rig, primary_and_others(rig)[0])
    shared = sum(bool(bytes_alone(*sync) and label_alone(*sync)) for sync in syncs)
    assert 20 < shared < 40  # 39, less one for each takeover that a busy machine has caused.
