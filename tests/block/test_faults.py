"""No acknowledged write is lost and no read is stale, whatever happens to daemons and processes.

fio, qemu-img and nbdcopy work on volumes of their own throughout. First come the faults that each of
the data path's rules is there for, and then random ones. For more of those:

    BLOCK_ROUNDS=300 BLOCK_SEED=7 ctest --preset release -R block-faults --timeout 3600
"""

import contextlib
import itertools
import os
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest
import tenure_pb2 as pb
from local_pod import eventually
from rig import BUILD, DONE, OTHER_WRITER, TIMEOUT_MS, VOLUME_BYTES, Disk, Register, Rig
from rig import DATA_START, WrongData, in_background, number_in, read_frame, reply_from

ROUNDS = int(os.environ.get("BLOCK_ROUNDS", 6))
SEED = int(os.environ.get("BLOCK_SEED", 1))
HOMES = [[1, 2, 3], [2, 3, 4], [3, 1, 0], [4, 0, 1], [1, 3, 2], [2, 1, 4]]
STAGED, BUSY, QEMU, NBDCOPY, *FIO = range(len(HOMES))  # The volumes.
SPARED = 0  # No staged fault hits this server, which is the one that the rig asks about the pod.
FAILOVER_S = 3 * TIMEOUT_MS / 1000


@pytest.fixture
def pace():
    # Shards stay where the faults leave them, so that a staged fault knows whom to hit.
    return {"failback_after_ms": 0}


@pytest.fixture
def rig(make_pod, tmp_path, pace):
    pod = make_pod(**{"keepalive": True, "timeout_ms": TIMEOUT_MS} | pace)
    rig = Rig(pod, tmp_path, HOMES)
    yield rig
    rig.stop()


def use_fio(rig, turn):
    rig.run(*rig.fio([rig.uris[volume] for volume in FIO], turn, "--iodepth=4", "--rate_iops=,200"))
    if any(rig.wrong_blocks(rig.other_uris[volume], turn) for volume in FIO):
        raise WrongData("blocks that fio verified have changed")


def use_images(rig, turn):
    image = rig.folder / "image"
    image.write_bytes(random.Random(turn).randbytes(VOLUME_BYTES))
    rig.run("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, rig.uris[QEMU])
    rig.run("nbdcopy", rig.uris[QEMU], rig.uris[NBDCOPY])
    rig.run("qemu-img", "compare", "-f", "raw", "-F", "raw", image, rig.other_uris[NBDCOPY])


@contextlib.contextmanager
def clients(rig):
    done = threading.Event()
    register = Register(rig, BUSY)

    def use_register(*_):
        register.write()
        register.check()

    def repeat(use, pause_s):
        for turn in itertools.count(1):
            use(rig, turn)
            if done.wait(pause_s):
                return

    with ThreadPoolExecutor() as pool:
        paces = {use_fio: 0, use_images: 0.2, use_register: 0.01}
        futures = [pool.submit(repeat, *pace) for pace in paces.items()]
        try:
            yield
        except BaseException:
            for gateway in rig.gateways:  # Or they would wait for faults that nobody mends.
                gateway.release()
            raise
        finally:
            done.set()
    for future in futures:
        future.result()


def primary_and_others(rig):
    primary = eventually(lambda: {rig.primary(STAGED)} - {-1}, "there is a primary").pop()
    return primary, *[server for server in HOMES[STAGED] if server != primary]


def check_what_it_answers(rig, register, server):
    kind, _, data = rig.ask(server, STAGED)
    if kind == DONE:
        register.expect(number_in(data))


def a_primary_wakes_with_an_old_write_in_hand(rig, register):
    old, *_ = primary_and_others(rig)
    register.write()
    with rig.dial(old) as reader:
        reader.sendall(read_frame(STAGED))  # So the handshake is over, and cannot run out.
        reply_from(reader)
        rig.pod.processes[old].pause()
        rig.freeze(old)
        register.write()  # The gateway sends it to the old primary first.
        register.write()
        reader.sendall(read_frame(STAGED))
        rig.daemons[old].resume()  # Without its process, it still thinks that it is the primary.
        kind, _, data = reply_from(reader)
        if kind == DONE:
            register.expect(number_in(data))
    eventually(lambda: old in rig.candidates(STAGED), "its copy is back in sync")
    check_what_it_answers(rig, register, old)


def the_only_live_copy_has_missed_a_write(rig, register):
    primary, laggard, third = primary_and_others(rig)
    rig.cut(laggard)
    register.write()
    rig.daemons[primary].kill()
    rig.daemons[third].kill()
    eventually(lambda: rig.primary(STAGED) not in (primary, third), "the pod has noticed")
    if rig.primary(STAGED) == laggard:
        register.check()


def all_restart_and_two_have_old_files(rig, register):
    files = {server: rig.file(server, STAGED).read_bytes() for server in HOMES[STAGED]}
    register.write()
    for act in "pause", "kill":
        for server in HOMES[STAGED]:
            getattr(rig.daemons[server], act)()
    eventually(lambda: rig.primary(STAGED) == -1, "the volume has no primary")
    newest = rig.candidates(STAGED)[-1]
    old, empty = (server for server in HOMES[STAGED] if server != newest)
    rig.file(old, STAGED).write_bytes(files[old])
    rig.erase(empty, STAGED)
    for server in old, empty:
        rig.daemons[server].start()
    time.sleep(FAILOVER_S)
    if len(rig.candidates(STAGED)) > 1:
        eventually(lambda: rig.primary(STAGED) in (old, empty), "one of them is the primary")
    for server in old, empty:
        check_what_it_answers(rig, register, server)


def a_primary_is_cut_off_and_not_told(rig, register):
    old, *_ = primary_and_others(rig)
    rig.pod.processes[old].pause()
    eventually(lambda: rig.primary(STAGED) != old, "it is replaced")
    rig.cut(old)
    register.write()
    check_what_it_answers(rig, register, old)


def copies_differ_by_a_write_that_nobody_acknowledged(rig, register):
    primary, behind, ahead = primary_and_others(rig)
    writer = eventually(lambda: (r := rig.ask(primary, STAGED))[0] == DONE and r, "it serves")[1]
    number = register.next_number()
    rig.cut(primary, [behind])
    rig.pod.processes[primary].pause()  # So it cannot drop the copy that it does not reach.
    in_background(rig.ask, primary, STAGED, number, writer)
    time.sleep(TIMEOUT_MS / 3000)
    rig.daemons[primary].kill()
    # Either value will do, but then it must stay, whichever copy is left.
    if Disk(rig.other_uris[STAGED]).read() == number:
        register.acknowledged = number
    register.check()
    eventually(lambda: {behind, ahead} <= set(rig.candidates(STAGED)), "both are in sync")
    rig.daemons[ahead].kill()
    register.check()


STAGED_FAULTS = [
    a_primary_wakes_with_an_old_write_in_hand,
    the_only_live_copy_has_missed_a_write,
    all_restart_and_two_have_old_files,
    a_primary_is_cut_off_and_not_told,
    copies_differ_by_a_write_that_nobody_acknowledged,
]


def restart_with_old_files(rig, server, snapshot):
    """Only once others hold every write, since nothing can make up for the loss of the last copy."""
    rig.daemons[server].kill()
    for volume, homes in enumerate(HOMES):
        if server in homes:
            eventually(lambda: rig.primary(volume) != server, "it is replaced")
            if not set(rig.candidates(volume)) - {server}:
                continue
            if snapshot:
                rig.file(server, volume).unlink()
                shutil.copy(snapshot / f"volume-{volume}", rig.file(server, volume))
            else:
                rig.erase(server, volume)
    rig.daemons[server].start()


def random_faults(rig, dice, snapshots):
    servers = list(rig.pod.servers)
    dice.shuffle(servers)
    if dice.random() < 0.5:
        server = servers.pop()
        restart_with_old_files(rig, server, dice.choice([None, snapshots[server]]))
    for server in servers[: dice.randint(1, 4)]:
        daemon, process = rig.daemons[server], rig.pod.processes[server]
        acts = dice.choice([[], [daemon.kill], [daemon.pause], [lambda: rig.cut(server)]])
        acts += dice.choice([[], [process.kill], [process.pause]])
        for act in acts or [daemon.kill, daemon.start]:
            act()
        time.sleep(dice.choice([0, dice.uniform(0, FAILOVER_S / 2)]))
    time.sleep(dice.uniform(0, FAILOVER_S))


def cut_off_from_the_pod(rig, dice):
    ids = ",".join(map(str, dice.sample(rig.pod.servers, dice.randint(1, 2))))
    rig.pod.cli("fault", "cut", "--pick", f"ids:{ids}", "--for-ms", round(FAILOVER_S * 1000))


def put_through_faults(rig, program=None, staged=STAGED_FAULTS):
    rig.start(program)
    register = Register(rig, STAGED)
    dice = random.Random(SEED)
    with clients(rig):
        rig.mend()
        snapshots = []
        for server, daemon in enumerate(rig.daemons):
            rig.freeze(server)
            snapshots.append(shutil.copytree(daemon.dir, daemon.dir.with_suffix(".old")))
            daemon.resume()
        for fault in staged:
            rig.mend()
            print(time.strftime("%T"), fault.__name__)
            fault(rig, register)
            rig.mend()
            register.check()
        for turn in range(ROUNDS):
            print(time.strftime("%T"), "round", turn)
            cut_off_from_the_pod(rig, dice) if turn % 6 == 0 else random_faults(
                rig, dice, snapshots
            )
            rig.mend()
    register.check()
    rig.mend()
    for volume, homes in enumerate(HOMES):
        if len({rig.contents(server, volume) for server in homes}) > 1:
            raise WrongData(f"the copies of volume {volume} are in sync and differ")


def test_no_write_is_lost_and_no_read_is_stale(rig):
    put_through_faults(rig)


@pytest.mark.parametrize("pace", [{"failback_after_ms": 100}])
def test_nor_while_volumes_go_home(rig):
    put_through_faults(rig, staged=[])


@pytest.mark.parametrize("rule", ["fence", "in-sync", "distrust"])
def test_that_fails_without_a_rule(rig, rule):
    with pytest.raises(WrongData):
        put_through_faults(rig, BUILD / f"tests/block/block-daemon-without-{rule}")


@pytest.mark.parametrize("pace", [{"failback_after_ms": 0, "epoch_ms": 10 * TIMEOUT_MS}])
def test_a_volume_that_goes_away_and_comes_back_between_two_ticks_can_be_written(rig):
    def primary():
        request = pb.ReadRequest(shards=[STAGED], early=True)
        return rig.pod.call("Read", request, SPARED).primaries[0]

    rig.start()
    register = Register(rig, STAGED)
    register.write()
    rig.mend()
    first = rig.primary(STAGED)  # It returns just after a tick.
    rig.pod.processes[first].pause()
    eventually(lambda: primary() != first, "it goes away")
    eventually(lambda: rig.ask(primary(), STAGED)[0] == DONE, "the fences are raised")
    register.write()

    rig.pod.processes[first].resume()
    eventually(lambda: first in rig.candidates(STAGED), "its copy is in sync")
    for other in set(HOMES[STAGED]) - {first}:
        rig.pod.processes[other].pause()
    eventually(lambda: primary() == first, "it comes back")
    register.check()
    register.write()
    register.check()


# Without `keepalive`, so that a daemon can sleep through its new tenure.
@pytest.mark.parametrize("pace", [{"keepalive": False, "epoch_ms": 10 * TIMEOUT_MS}])
def test_a_primary_whose_table_has_missed_a_new_token_goes_on(rig):
    rig.start()
    register = Register(rig, STAGED)
    rig.mend()
    primary, *others = primary_and_others(rig)
    for other in others:
        rig.daemons[other].kill()
    register.write()
    assert rig.primary(STAGED) == primary  # It returns just after a tick.
    rig.freeze(primary)
    rig.pod.processes[primary].kill()
    rig.pod.processes[primary].start()
    rig.pod.settles()  # Every shard, since its own are decided before the tick.
    assert rig.primary(STAGED) == primary
    rig.mend()
    register.write()
    register.check()


def test_a_daemon_whose_table_another_run_has_ended_gives_its_volumes_up(rig):
    rig.start()
    register = Register(rig, STAGED)
    rig.mend()
    primary = rig.primary(STAGED)
    watch = rig.pod.call("Watch", pb.WatchRequest(primary=primary, life=1), primary)
    next(watch)
    eventually(lambda: rig.primary(STAGED) != primary, "another server takes over")
    watch.cancel()
    assert not rig.daemons[primary].running()
    register.write()
    register.check()


def test_a_dropped_copy_with_a_version_but_not_its_bytes_is_not_believed(rig):
    rig.start()
    register = Register(rig, STAGED)
    rig.mend()
    dropped, *others = HOMES[STAGED]
    rig.daemons[dropped].kill()
    register.write()
    for act in "pause", "kill":
        for server in others:
            getattr(rig.daemons[server], act)()
    # As if it had lost power in that write, when only the first page had reached its disk.
    version = rig.file(rig.candidates(STAGED)[0], STAGED).read_bytes()[:DATA_START]
    rig.file(dropped, STAGED).write_bytes(version + rig.contents(dropped, STAGED))
    rig.daemons[dropped].start()
    eventually(lambda: rig.primary(STAGED) == -1, "the volume has no primary")
    rig.mend()
    register.check()


def test_a_try_that_turns_up_late_is_not_written(rig):
    rig.start()
    register = Register(rig, STAGED)
    register.write()
    register.write()

    def refuses_the_first_again():
        return any(rig.ask(server, STAGED, 1)[0] == OTHER_WRITER for server in HOMES[STAGED])

    eventually(refuses_the_first_again, "the primary answers")
    register.check()


def test_a_gateway_gives_an_error_if_every_copy_has_lost_its_writes(rig):
    rig.start()
    Register(rig, STAGED).write()
    for server in HOMES[STAGED]:
        rig.daemons[server].kill()
        rig.file(server, STAGED).unlink()
    for server in HOMES[STAGED]:
        rig.daemons[server].start()
    rig.give_up_lost_disks(STAGED)
    rig.mend()
    with pytest.raises(nbd.Error, match="Input/output error"):
        Disk(rig.uris[STAGED]).read()
