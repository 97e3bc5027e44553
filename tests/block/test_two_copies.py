"""Unless it is told to, the block device acknowledges no write that only one disk has."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_pod import eventually
from rig import BLOCK, TIMEOUT_MS, Disk, Register, block_of, number_in
from test_one_volume import LACKS_COPIES

HOMES = [1, 2, 3]
VOLUME = 0
FAILOVER_S = 3 * TIMEOUT_MS / 1000


@pytest.fixture
def background():
    pool = ThreadPoolExecutor()
    yield pool
    pool.shutdown(wait=False)


@pytest.fixture
def rig(make_pod, make_rig):
    pod = make_pod(keepalive=True, timeout_ms=TIMEOUT_MS)
    return make_rig(pod, [HOMES], least_copies=None)


def numbers_on_disk(rig):
    return [number_in(rig.contents(server, VOLUME)[:BLOCK]) for server in HOMES]


def stop(rig, server, how):
    rig.freeze(server) if how == "pause" else rig.daemons[server].kill()


def bring_back(rig, server, how):
    rig.daemons[server].start() if how == "kill" else rig.daemons[server].resume()


def leave_two_copies(rig, register, how):
    register.write()
    last = eventually(lambda: {rig.primary(VOLUME)} - {-1}, "there is a primary").pop()
    first, second = (server for server in HOMES if server != last)
    stop(rig, first, how)
    register.write()
    return last, first, second


@pytest.mark.parametrize("how", ["kill", "pause"])
def test_a_write_waits_for_a_second_copy_while_reads_go_on(rig, background, how):
    register = Register(rig, VOLUME)
    last, first, second = leave_two_copies(rig, register, how)
    stop(rig, second, how)
    register.check()
    assert rig.candidates(VOLUME) == [last]
    write = background.submit(register.write)
    time.sleep(FAILOVER_S)
    assert not write.done()
    eventually(lambda: LACKS_COPIES in rig.log(), "it says why")
    register.check()

    bring_back(rig, first, how)
    write.result()
    assert numbers_on_disk(rig).count(register.acknowledged) == 2
    register.check()


@pytest.mark.parametrize("how", ["kill", "pause"])
def test_no_read_shows_a_write_that_only_one_disk_has(rig, background, how):
    register = Register(rig, VOLUME)
    last, first, second = leave_two_copies(rig, register, how)
    reader, lone = Disk(rig.other_uris[VOLUME]), register.acknowledged + 1
    # The second copy is silent from the very write on, so the primary cannot drop it sooner.
    rig.links[last, second].is_cut_by = block_of(lone)
    write = background.submit(register.write)
    eventually(lambda: lone in numbers_on_disk(rig), "one disk has the write")
    stop(rig, second, how)
    eventually(lambda: rig.candidates(VOLUME) == [last], "one copy is left")
    read = background.submit(reader.read)
    eventually(lambda: read.done() or "no writes and no reads" in rig.log(), "it says why")
    time.sleep(FAILOVER_S)
    assert numbers_on_disk(rig).count(lone) == 1
    assert not write.done() and not read.done()

    bring_back(rig, first, how)
    write.result()
    assert read.result() == lone and numbers_on_disk(rig).count(lone) == 2
    register.check()


def test_the_loss_of_the_last_copy_in_sync_loses_no_acknowledged_write(rig, background):
    register = Register(rig, VOLUME)
    register.write()
    last = eventually(lambda: {rig.primary(VOLUME)} - {-1}, "there is a primary").pop()
    others = [server for server in HOMES if server != last]
    for server in others:
        rig.daemons[server].kill()
    eventually(lambda: rig.candidates(VOLUME) == [last], "one copy is left")
    write = background.submit(register.write)
    time.sleep(FAILOVER_S)
    rig.daemons[last].kill()
    assert not write.done()
    rig.file(last, VOLUME).unlink()
    for server in HOMES:
        rig.daemons[server].start()
    rig.give_up_lost_disks()
    write.result()
    register.check()


def test_every_acknowledged_write_is_on_two_disks_while_daemons_fail(rig, background):
    register, dice = Register(rig, VOLUME), random.Random(1)

    def strike():
        for _ in range(6):
            for server in dice.sample(HOMES, dice.choice([1, 2, 2])):
                getattr(rig.daemons[server], dice.choice(["kill", "pause"]))()
                time.sleep(dice.random() * FAILOVER_S / 2)
            time.sleep(FAILOVER_S)
            rig.mend()

    faults = background.submit(strike)
    while not faults.done():
        register.write()
        assert numbers_on_disk(rig).count(register.acknowledged) >= 2
    faults.result()
    register.check()


def test_a_volume_takes_writes_on_one_copy_only_once_it_has_one_home(rig, background):
    register = Register(rig, VOLUME)
    last = eventually(lambda: {rig.primary(VOLUME)} - {-1}, "there is a primary").pop()
    for server in set(HOMES) - {last}:
        rig.daemons[server].kill()
    write = background.submit(register.write)
    eventually(lambda: LACKS_COPIES in rig.log(), "it says why the write waits")
    assert not write.done()
    rig.pod.cli("shards", f"{VOLUME}={last}")
    write.result()
    register.check()
