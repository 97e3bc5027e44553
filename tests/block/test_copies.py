"""A volume of the default kind serves while it has its copies, and waits where it cannot tell."""

import struct
import time

import nbd
import pytest
from advice import ASKS_FOR_DISKS
from local_pod import SLOW_TO_SUSPECT, eventually
from rig import BLOCK, DATA_START, DONE, Disk, block_of, in_background, number_in
from test_clients import attach
from test_one_volume import HOMES, PIECE, VOLUME
from test_one_volume import kill_at_once, primary_and_others, version_of

PIECES = 64
TIMEOUT_S = 3
LONGEST_HISTORY = 128  # As in fill.h.


@pytest.fixture
def rig(make_pod, make_rig):
    pod = make_pod(keepalive=True, **SLOW_TO_SUSPECT)
    settings = {"keepalive_ttl_ms": 1000 * TIMEOUT_S, "copy_timeout_ms": 1000 * TIMEOUT_S}
    return make_rig(pod, [HOMES], settings, volume_bytes=PIECES * PIECE, least_copies=None)


def drop(rig, server):
    rig.daemons[server].kill()
    eventually(lambda: server not in rig.candidates(VOLUME), "it is dropped")


def test_an_operator_cannot_add_a_dead_copy(rig, register):
    _, dead, _ = primary_and_others(rig)
    drop(rig, dead)
    before = rig.set_version(VOLUME)
    assert rig.pod.cli("shards", f"{VOLUME}=1,2,3", "--force", check=False).returncode == 1
    rig.pod.cli("shards", f"{VOLUME}=1,2,3")
    assert rig.set_version(VOLUME) == before and dead not in rig.candidates(VOLUME)
    register.write()
    register.check()


def test_files_get_a_note_of_an_operators_set(rig, register):
    """Otherwise they would look old after a restart, and the volume wait for all its homes."""
    _, dead, _ = primary_and_others(rig)
    drop(rig, dead)
    rest = rig.candidates(VOLUME)
    rig.pod.cli("shards", f"{VOLUME}={rest[1]},{rest[0]}", "--force")
    forced = rig.set_version(VOLUME)
    eventually(
        lambda: all(version_of(rig, s)[2] >= forced for s in rest), "the files have the note"
    )
    register.check()
    kill_at_once(rig, rest)
    for server in rest:
        rig.daemons[server].start()
    register.check()


@pytest.mark.parametrize("old, disks", [(1, "mounted late"), (2, "mounted late"), (1, "lost")])
def test_snapshots_are_not_served_beside_a_blank_member(rig, register, old, disks):
    files = {server: rig.file(server, VOLUME) for server in HOMES}
    snapshot, blank = files[HOMES[0]].read_bytes(), HOMES[old:]
    register.write()
    kill_at_once(rig, HOMES)
    for server, file in files.items():
        file.rename(file.with_suffix(".away")) if server in blank else file.write_bytes(snapshot)
        rig.daemons[server].start()

    def asks_for_an_operator():
        assert all(rig.ask(server, VOLUME)[0] != DONE for server in HOMES)
        return ASKS_FOR_DISKS in rig.log()

    eventually(asks_for_an_operator, "it asks for an operator")
    if disks == "lost":
        rig.give_up_lost_disks()
        register.acknowledged -= 1
    else:
        kill_at_once(rig, blank)
        for server in blank:
            files[server].with_suffix(".away").rename(files[server])
    rig.mend()
    register.check()


@pytest.mark.parametrize("remedy", ["put back", "moved away"])
def test_a_file_that_is_cut_short_is_neither_served_nor_changed(rig, register, remedy):
    kill_at_once(rig, HOMES)
    file = rig.file(HOMES[0], VOLUME)
    whole = file.read_bytes()
    file.write_bytes(whole[:DATA_START])
    for server in HOMES:
        rig.daemons[server].start()

    def asks_for_an_operator():
        assert all(rig.ask(server, VOLUME)[0] != DONE for server in HOMES)
        return f"{file} is shorter" in rig.log() and ASKS_FOR_DISKS in rig.log()

    eventually(asks_for_an_operator, "it asks for an operator")
    assert file.read_bytes() == whole[:DATA_START]
    rig.daemons[HOMES[0]].kill()
    file.write_bytes(whole) if remedy == "put back" else rig.erase(HOMES[0], VOLUME)
    rig.mend()
    register.check()


def test_a_spared_file_stays_so_through_writes_and_restarts(rig, register):
    primary, ahead, _ = primary_and_others(rig)
    drop(rig, ahead)
    epoch, writes, set_then = version_of(rig, ahead)
    file = rig.file(ahead, VOLUME)
    with file.open("r+b") as head:
        head.write(struct.pack("QQQ", epoch, writes + 2, set_then))
    had = file.read_bytes()
    rig.mend()
    for _ in range(5):
        register.write()
    kill_at_once(rig, [primary, ahead])
    rig.mend()
    assert rig.spared(ahead, VOLUME) == [had]
    register.check()


@pytest.mark.parametrize("has_noticed", [True, False])
def test_later_writes_do_not_hide_that_a_volume_went_back(rig, register, has_noticed):
    snapshot = rig.file(HOMES[0], VOLUME).read_bytes()
    for _ in range(3):
        register.write()
    kill_at_once(rig, HOMES)
    for server in HOMES:
        rig.file(server, VOLUME).write_bytes(snapshot)
    rig.mend()
    if has_noticed:
        with pytest.raises(nbd.Error):
            Disk(rig.uris[VOLUME]).read()
    other = Disk(rig.other_uris[VOLUME])
    for _ in range(5):
        other.write(99)
    with pytest.raises(nbd.Error):
        Disk(rig.uris[VOLUME]).read()
    assert Disk(rig.start_gateway()[VOLUME]).read() == 99


def test_a_file_is_spared_though_the_volume_has_passed_it_unseen(rig, register):
    *old, late = HOMES
    snapshot = rig.file(late, VOLUME).read_bytes()
    for _ in range(3):
        register.write()
    kill_at_once(rig, HOMES)
    whole = rig.file(late, VOLUME).read_bytes()
    rig.erase(late, VOLUME)
    for server in old:
        rig.file(server, VOLUME).write_bytes(snapshot)
        rig.daemons[server].start()
    eventually(lambda: rig.primary(VOLUME) in old, "one of them is the primary")
    rig.mend()
    other = Disk(rig.other_uris[VOLUME])
    for _ in range(5):
        other.write(99)
    drop(rig, late)
    rig.file(late, VOLUME).write_bytes(whole)
    rig.mend()
    assert rig.spared(late, VOLUME) == [whole]


def test_a_failover_keeps_the_second_copy_though_it_is_slow_to_connect(rig, register):
    primary, *others = primary_and_others(rig)
    for link in rig.links.values():
        link.connects_in_s = TIMEOUT_S / 5
    before = rig.set_version(VOLUME)
    rig.daemons[primary].kill()
    register.write()
    assert (rig.set_version(VOLUME), rig.candidates(VOLUME)) == (before + 1, others)


def test_a_copy_that_lacks_only_the_last_write_is_not_compared_from_end_to_end(rig, register):
    primary, ahead, behind = primary_and_others(rig)
    # Only a comparison of the last piece would mend this.
    with rig.file(behind, VOLUME).open("r+b") as file:
        file.seek(-1, 2)
        file.write(b"!")
    number = register.next_number()
    writer = eventually(lambda: (r := rig.ask(primary, VOLUME))[0] == DONE and r, "it serves")[1]
    rig.links[primary, behind].is_cut_by = block_of(number)
    in_background(rig.ask, primary, VOLUME, number, writer)
    eventually(lambda: version_of(rig, ahead) > version_of(rig, behind), "the copies differ")
    rig.daemons[primary].kill()
    assert Disk(rig.other_uris[VOLUME]).read() == number
    eventually(lambda: rig.candidates(VOLUME) == [ahead, behind], "both are in sync")
    contents = rig.contents(behind, VOLUME)
    assert (number_in(contents[:BLOCK]), contents[-1:]) == (number, b"!")


@pytest.mark.parametrize("missed", [3, 200])
def test_nor_is_one_that_was_dropped_for_a_few_writes(rig, register, missed):
    primary, _, stalled = primary_and_others(rig)
    with rig.file(stalled, VOLUME).open("r+b") as file:
        file.seek(-1, 2)
        file.write(b"!")
    writer = attach(rig.uris[VOLUME])
    rig.freeze(stalled)
    for block in range(1, missed + 1):
        writer.pwrite(block_of(block), block * BLOCK)
    assert stalled not in rig.candidates(VOLUME)
    rig.mend()
    own, good = (rig.contents(server, VOLUME) for server in (stalled, primary))
    assert own[:-1] == good[:-1] and (own[-1:] == b"!") == (missed < LONGEST_HISTORY)


@pytest.mark.parametrize("in_sync", [3, 2])
def test_a_primary_whose_link_is_dead_passes_the_volume_on(rig, register, in_sync):
    primary, near, third = primary_and_others(rig)
    # This gateway reaches the primary over a link that is cut with the others.
    addresses = list(rig.config["daemons"])
    addresses[primary] = rig.links[near, primary].address
    disk = Disk(rig.start_gateway(daemons=addresses)[VOLUME])
    if in_sync == 2:
        drop(rig, third)
        register.check()
    rig.cut(primary)
    if in_sync == 2:
        rig.daemons[third].start()
    eventually(lambda: rig.primary(VOLUME) != primary, "it is passed on")
    register.expect(disk.read())
    disk.write(99)
    assert rig.candidates(VOLUME) == [near, third]


def test_reads_go_on_though_no_copy_reaches_another(rig, register):
    primary, _, dead = primary_and_others(rig)
    drop(rig, dead)
    rig.cut(primary)
    eventually(lambda: rig.primary(VOLUME) != primary, "it is passed on")
    register.check()


@pytest.mark.parametrize("pod_goes", ["before the refill", "during the refill"])
def test_a_returning_copy_stops_nothing_while_the_pod_is_away(rig, register, pod_goes):
    _, returning, _ = primary_and_others(rig)
    drop(rig, returning)
    register.write()
    slow = rig.file(returning, VOLUME).with_suffix(".slow")
    if pod_goes == "during the refill":
        slow.write_text("500")
        rig.restart_on_a_bad_disk(returning)
        number = register.acknowledged.to_bytes(8, "little")
        eventually(lambda: rig.contents(returning, VOLUME).startswith(number), "the refill begins")
    for memory in rig.pod.memories[:3]:
        memory.kill()
    slow.unlink() if pod_goes == "during the refill" else rig.daemons[returning].start()
    for _ in range(30):
        time.sleep(0.2)
        register.write()
        register.check()
    rig.pod.restart_dead()
    rig.mend()
    register.check()
    assert len({rig.contents(server, VOLUME) for server in HOMES}) == 1


def test_a_read_asks_a_copy_whose_addition_has_had_no_answer(rig, register):
    """The addition may have been decided, and a later primary may have kept only that copy."""
    primary, added, _ = primary_and_others(rig)
    drop(rig, added)
    register.write()
    slow = rig.file(added, VOLUME).with_suffix(".slow")
    slow.write_text("500")
    rig.restart_on_a_bad_disk(added)
    number = register.acknowledged.to_bytes(8, "little")
    eventually(lambda: rig.contents(added, VOLUME).startswith(number), "the refill begins")
    for memory in rig.pod.memories[:3]:
        memory.kill()
    slow.unlink()
    eventually(lambda: version_of(rig, added) == version_of(rig, primary), "it is refilled")
    eventually(lambda: rig.ask(primary, VOLUME)[0] == DONE, "reads go on")
    rig.freeze(added)
    assert rig.ask(primary, VOLUME)[0] != DONE
