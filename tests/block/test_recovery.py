"""A recovery of the pod takes back changes of the candidates, and still no read is stale."""

import time

import pytest
from advice import ASKS_FOR_DISKS
from local_pod import eventually
from rig import (
    BLOCK,
    BUILD,
    DATA_START,
    DONE,
    TIMEOUT_MS,
    VERSION,
    Register,
    Rig,
    WrongData,
    number_in,
)

HOMES = DROPPED, *KEPT = [1, 2, 3]
VOLUME = 0
FAILOVER_S = 3 * TIMEOUT_MS / 1000


@pytest.fixture
def least_copies():
    return 1


@pytest.fixture
def rig(make_pod, tmp_path, least_copies):
    pod = make_pod(keepalive=True, timeout_ms=TIMEOUT_MS, epoch_ms=50)
    rig = Rig(pod, tmp_path, [HOMES], least_copies=least_copies)
    yield rig
    rig.stop()


def make_the_pod_forget(rig, dying_daemons):
    """All that only its first three memories have."""
    pod = rig.pod
    for act in "pause", "kill":
        for victim in [rig.daemons[s] for s in dying_daemons] + pod.processes + pod.memories[:3]:
            getattr(victim, act)()
    for memory in pod.memories[:3]:
        memory.wipe()
    pod.restart_dead()
    eventually(lambda: all(g.needs_recovery for g in pod.status().groups), "every group refuses")
    said = pod.cli(
        "recover", "--confirm", "--after-epoch", 1, "--map-is-newest", len(pod.servers)
    ).stdout
    assert "modulo 5, is among 0-4" in said


def drop_a_copy_and_make_the_pod_forget(rig, program=None, leaves_one_out=False):
    """Afterwards only the daemon of the copy that has missed a write runs, and it is the primary."""
    pod = rig.pod
    rig.start(program)
    register = Register(rig, VOLUME)
    rig.mend()
    register.write()
    pod.becomes_whole()
    for memory in pod.memories[3:]:
        memory.kill()
    if leaves_one_out:
        rig.cut(KEPT[0], KEPT)
    rig.freeze(DROPPED)
    register.write()  # The gateway may send it to that daemon first.
    register.write()
    in_sync = rig.candidates(VOLUME)
    assert DROPPED not in in_sync
    for server in in_sync:
        register.expect(number_in(rig.contents(server, VOLUME)[:BLOCK]))
    make_the_pod_forget(rig, KEPT)
    rig.mend_links()
    rig.daemons[DROPPED].resume()
    pod.decided(pod.epoch_now() + 70, [VOLUME])  # The epochs that were given up have to pass.
    eventually(lambda: rig.primary(VOLUME) == DROPPED, "the copy that was dropped is the primary")
    return register


def newest_kept_file(rig):
    """A takeover leaves out a copy that is slow to answer, so one of them may be behind."""

    def rank(file):
        epoch, writes, set_version = VERSION.unpack_from(file)
        return epoch, set_version, writes

    return max((rig.file(server, VOLUME).read_bytes() for server in KEPT), key=rank)


def check_what_is_answered(rig, register):
    for _ in range(5):
        time.sleep(FAILOVER_S / 2)
        for server in HOMES:
            kind, _, data = rig.ask(server, VOLUME)
            if kind == DONE:
                register.expect(number_in(data))


@pytest.mark.parametrize("least_copies", [1, None], ids=["one", "default"])
def test_a_copy_whose_removal_the_pod_has_forgotten_is_not_believed(rig):
    register = drop_a_copy_and_make_the_pod_forget(rig)
    check_what_is_answered(rig, register)
    rig.mend()
    register.check()
    # The doubt is over, so it no longer takes every copy.
    rig.daemons[rig.primary(VOLUME)].kill()
    register.write()
    register.check()


def test_a_daemon_that_has_no_doubt_serves_that_copy(rig):
    program = BUILD / "tests/block/block-daemon-without-doubt"
    register = drop_a_copy_and_make_the_pod_forget(rig, program)
    with pytest.raises(WrongData):
        eventually(lambda: check_what_is_answered(rig, register), "it serves the old value")


@pytest.mark.parametrize("leaves_one_out", [False, True], ids=["plain", "one left out"])
def test_equal_copies_in_doubt_are_served_though_one_disk_is_slow(rig, leaves_one_out):
    register = drop_a_copy_and_make_the_pod_forget(rig, leaves_one_out=leaves_one_out)
    newest = newest_kept_file(rig)
    for server in KEPT:
        rig.file(server, VOLUME).write_bytes(newest)
    rig.file(KEPT[0], VOLUME).with_suffix(".slow").write_text(str(2 * TIMEOUT_MS))
    rig.restart_on_a_bad_disk(KEPT[0])
    rig.daemons[KEPT[1]].start()
    register.check()
    assert ASKS_FOR_DISKS not in rig.log()


def test_a_copy_that_a_takeover_left_out_is_not_believed_either(rig):
    register = drop_a_copy_and_make_the_pod_forget(rig, leaves_one_out=True)
    (behind,) = (s for s in KEPT if rig.file(s, VOLUME).read_bytes() != newest_kept_file(rig))
    rig.daemons[behind].start()
    check_what_is_answered(rig, register)
    rig.mend()
    register.check()


def test_copies_in_doubt_wait_for_members_whose_disks_are_not_mounted(rig):
    register = drop_a_copy_and_make_the_pod_forget(rig)
    files = {server: rig.file(server, VOLUME) for server in KEPT}
    for server, file in files.items():
        file.rename(file.with_suffix(".away"))
        rig.daemons[server].start()
    check_what_is_answered(rig, register)
    eventually(lambda: ASKS_FOR_DISKS in rig.log(), "it asks for help")
    for server, file in files.items():
        rig.daemons[server].kill()
        file.with_suffix(".away").rename(file)
    rig.mend()
    register.check()


@pytest.mark.parametrize("disk", ["mounted late", "lost"])
def test_copies_in_doubt_wait_for_a_blank_home_that_the_set_lacks(rig, disk):
    """It is added and goes on alone, and the pod forgets both."""
    pod, (last, *others) = rig.pod, HOMES
    rig.start()
    register = Register(rig, VOLUME)
    rig.mend()
    rig.daemons[last].kill()
    register.write()
    assert last not in rig.candidates(VOLUME)
    # A takeover leaves out a copy that is slow to answer, and then brings it back.
    eventually(lambda: rig.candidates(VOLUME) == others, "the others are in sync")
    pod.becomes_whole()
    for memory in pod.memories[3:]:
        memory.kill()
    rig.daemons[last].start()
    eventually(lambda: rig.candidates(VOLUME) == HOMES, "it is back in sync")
    for server in others:
        rig.daemons[server].kill()
    register.write()
    make_the_pod_forget(rig, [last])
    file = rig.file(last, VOLUME)
    file.rename(file.with_suffix(".away"))
    for server in HOMES:
        rig.daemons[server].start()

    def asks_for_an_operator():
        assert all(rig.ask(server, VOLUME)[0] != DONE for server in HOMES)
        return ASKS_FOR_DISKS in rig.log()

    eventually(asks_for_an_operator, "it asks for an operator")
    assert rig.candidates(VOLUME) == others
    if disk == "lost":
        rig.give_up_lost_disks(flags=["--restart-map", "--map-is-newest", len(pod.servers)])
        register.acknowledged -= 1
    else:
        rig.daemons[last].kill()
        file.with_suffix(".away").rename(file)
    rig.mend()
    register.check()


def test_a_copy_in_doubt_that_has_a_writes_label_without_its_bytes_is_not_believed(rig):
    """As if it had lost power in the last write. It was dropped before that was acknowledged, so its
    label has the version of the old set."""
    register = drop_a_copy_and_make_the_pod_forget(rig)
    rig.daemons[DROPPED].kill()
    label = bytearray(newest_kept_file(rig)[:DATA_START])
    epoch, _, set_version = VERSION.unpack_from(rig.file(DROPPED, VOLUME).read_bytes())
    VERSION.pack_into(label, 0, epoch, VERSION.unpack_from(label)[1], set_version)
    rig.file(DROPPED, VOLUME).write_bytes(label + rig.contents(DROPPED, VOLUME))
    for server in HOMES:
        rig.daemons[server].start()
    check_what_is_answered(rig, register)
    rig.mend()
    register.check()
    assert len({rig.contents(server, VOLUME) for server in HOMES}) == 1


def test_a_volume_whose_first_set_is_lost_does_not_begin_blank(rig):
    pod = rig.pod
    pod.becomes_whole()
    for memory in pod.memories[3:]:
        memory.kill()
    rig.start()
    register = Register(rig, VOLUME)
    rig.mend()
    register.write()
    make_the_pod_forget(rig, HOMES)
    files = [rig.file(server, VOLUME) for server in HOMES]
    for server, file in zip(HOMES, files):
        file.rename(file.with_suffix(".away"))
        rig.daemons[server].start()

    def asks_for_the_disks():
        assert all(rig.ask(server, VOLUME)[0] != DONE for server in HOMES)
        return ASKS_FOR_DISKS in rig.log()

    eventually(asks_for_the_disks, "it asks for the disks")
    for server, file in zip(HOMES, files):
        rig.daemons[server].kill()
        file.with_suffix(".away").rename(file)
    rig.mend()
    register.check()


def test_a_new_volume_in_doubt_begins_on_an_operators_word(rig):
    rig.pod.becomes_whole()
    make_the_pod_forget(rig, [])
    rig.pod.cli("resume", VOLUME, "--confirm")
    rig.start()
    register = Register(rig, VOLUME)
    register.write()
    register.check()
