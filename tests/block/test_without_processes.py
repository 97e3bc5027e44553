"""The processes of a volume's homes die, and the pod names no primary."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import tenure_pb2 as pb
import test_faults
from local_pod import SLOW_TO_SUSPECT, eventually, tenure
from rig import DONE, TIMEOUT_MS, Disk, Register, Rig, under
from test_one_volume import HOMES, NO_EXCUSALS, VOLUME
from test_one_volume import kill_at_once, primary_and_others, version_of


@pytest.fixture
def rig(make_pod, make_rig):
    pod = make_pod(keepalive=True, timeout_ms=TIMEOUT_MS, failback_after_ms=0, **NO_EXCUSALS)
    return make_rig(pod, [HOMES], least_copies=None)


def strike_processes(rig, servers=HOMES, acts=("pause", "kill")):
    for act in acts:
        for server in servers:
            getattr(rig.pod.processes[server], act)()
    eventually(lambda: rig.primary(VOLUME) == -1, "the volume has no primary")


def await_set(rig, servers):
    eventually(lambda: set(rig.candidates(VOLUME)) == set(servers), f"the set is {servers}")


@pytest.mark.parametrize("acts", [("pause",), ("pause", "kill")])
def test_each_daemon_in_turn_dies_and_returns(rig, register, acts):
    primary, second, third = primary_and_others(rig)
    strike_processes(rig, acts=acts)
    for victim in third, primary, second:
        rig.daemons[victim].kill()
        register.write()
        register.check()
        rig.daemons[victim].start()
        await_set(rig, HOMES)
    rig.mend()
    register.check()
    register.write()
    assert len({rig.contents(server, VOLUME) for server in HOMES}) == 1


def test_the_last_copy_is_read_and_one_that_is_behind_is_not(rig, register):
    primary, second, last = primary_and_others(rig)
    strike_processes(rig)
    rig.freeze(second)
    await_set(rig, [primary, last])
    register.write()
    rig.daemons[primary].kill()
    register.check()
    rig.freeze(last)
    rig.daemons[second].resume()
    rig.daemons[primary].start()
    rig.pod.decided(rig.pod.epoch_now() + 25)
    assert rig.candidates(VOLUME) == [last]
    rig.daemons[last].resume()
    register.check()
    await_set(rig, HOMES)


def test_a_primary_that_was_left_with_one_copy_brings_the_others_back(rig, register):
    last, *others = primary_and_others(rig)
    kill_at_once(rig, others)
    await_set(rig, [last])
    register.check()
    strike_processes(rig)
    for server in others:
        rig.daemons[server].start()
    register.write()


def test_a_copy_returns_though_a_rival_has_left_its_fence_there(rig, register):
    *_, victim = primary_and_others(rig)
    strike_processes(rig)
    rig.freeze(victim)
    await_set(rig, set(HOMES) - {victim})
    rig.cut(victim, HOMES)
    rig.daemons[victim].resume()
    token = rig.pod.epoch_now() + 2
    rig.pod.decided(token)
    rig.fence(victim, VOLUME, token, rival=max(set(rig.pod.servers) - set(HOMES)))
    assert victim not in rig.candidates(VOLUME)
    rig.mend_links()
    await_set(rig, HOMES)
    register.check()


def serving(rig):
    return [server for server in HOMES if rig.ask(server, VOLUME)[0] == DONE]


def await_interim(rig, register):
    primary, *_ = primary_and_others(rig)
    strike_processes(rig)
    rig.daemons[primary].kill()
    register.write()
    rig.daemons[primary].start()
    await_set(rig, HOMES)
    (interim, *_) = eventually(lambda: serving(rig), "a daemon serves")
    return interim, *(server for server in HOMES if server != interim)


def test_a_write_does_not_wait_out_a_silent_home(rig, register):
    longest_silence_s = 5  # As in route.cc.
    strike_processes(rig)

    def is_passed_over():
        """On a crowded machine the next interim primary may itself take that long."""
        await_set(rig, HOMES)
        register.write()
        (silent, *_) = eventually(lambda: serving(rig), "a daemon serves")
        rig.freeze(silent)
        began = time.monotonic()
        register.write()
        took_s = time.monotonic() - began
        rig.daemons[silent].resume()
        register.check()
        return took_s < longest_silence_s

    eventually(is_passed_over, "the gateway tries another home before that")


def test_a_daemon_that_is_cut_off_gives_the_others_their_turn_each_time(rig, register):
    def cut_off_the_primary():
        """On a crowded machine it may have been replaced, or the others may miss their turn."""
        register.write()
        (server, *_) = eventually(lambda: serving(rig), "a daemon serves")
        rig.cut(server)
        with ThreadPoolExecutor() as pool:
            read = pool.submit(register.check)
            try:
                # If they have missed it, the one copy that is left may hold the read.
                eventually(lambda: read.done() or rig.candidates(VOLUME) == [server], "it is read")
                has_helped = set(rig.candidates(VOLUME)) == set(HOMES) - {server}
            finally:
                rig.mend_links()
            read.result()
        register.write()
        await_set(rig, HOMES)
        return has_helped and [server]

    await_interim(rig, register)
    losers = []
    while len(losers) == len(set(losers)):
        losers += eventually(cut_off_the_primary, "a daemon has passed the volume on")
    for server in set(HOMES) - {losers[-1]}:
        rig.freeze(server)
    register.check()


def test_an_interim_primary_follows_an_operators_set(rig, register):
    *_, kept = await_interim(rig, register)
    # The daemons run on, which only a later reset would make unsafe.
    rig.pod.cli("shards", f"{VOLUME}={kept}", "--force", "--daemons-stopped")
    await_set(rig, HOMES)
    register.check()


def test_an_idle_volume_gets_its_copies_back_after_all_daemons_have_restarted(rig, register):
    strike_processes(rig)
    kill_at_once(rig, HOMES)
    for server in HOMES:
        rig.daemons[server].start()
    shrink = "shards", f"{VOLUME}={HOMES[0]},{HOMES[1]}", "--force", "--daemons-stopped"
    eventually(lambda: rig.pod.cli(*shrink, check=False).returncode == 0, "the set is shrunk")
    await_set(rig, HOMES)
    register.check()


def test_a_drained_server_that_has_the_only_trusted_copy_fills_the_others(rig, register):
    *others, drained = primary_and_others(rig)
    tenure("server", "drain", drained, "--force", "--dir", rig.pod.dir)
    register.write()
    version = rig.set_version(VOLUME)
    kill_at_once(rig, others)
    for server in others:
        rig.daemons[server].start()
    eventually(lambda: rig.set_version(VOLUME) > version, "the restarted copies are dropped")
    await_set(rig, HOMES)
    eventually(lambda: rig.primary(VOLUME) in others, "a server in service is the primary")
    register.check()
    register.write()


def test_an_interim_primary_notes_no_set_that_it_has_only_read(rig, register):
    """A read does not show that its tenure lasted until that set was made."""
    await_interim(rig, register)

    def change_the_version_only():
        (listed,) = rig.pod.call(
            "GetCandidates", pb.GetCandidatesRequest(shards=[VOLUME]), 0
        ).candidates
        request = pb.SetCandidatesRequest(force=True)
        request.entries.add(shard=VOLUME, version=listed.version, servers=listed.servers)
        verdicts = rig.pod.call("SetCandidates", request, 0).verdicts
        return verdicts[0] == pb.SetCandidatesResponse.DECIDED and listed.version + 1

    def noted():
        return {version_of(rig, server)[2] for server in HOMES}

    forced = eventually(change_the_version_only, "an operator makes the same set again")
    eventually(lambda: max(noted()) >= forced, "a primary has gone on")
    assert forced not in noted()
    register.check()


@pytest.mark.parametrize("acts", [("pause",), ("pause", "kill")])
def test_the_last_primary_hears_that_its_shard_was_deleted(rig, register, acts):
    primary, *others = primary_and_others(rig)
    for server in others:
        rig.pod.processes[server].kill()
    strike_processes(rig, [primary], acts)
    register.write()
    tenure("shard", "delete", VOLUME, "--born", 0, "--dir", rig.pod.dir)
    eventually(lambda: not serving(rig), "no daemon serves it")


def test_a_killed_clients_write_does_not_pass_a_successor_at_a_silent_home(rig, register):
    primary, *_ = primary_and_others(rig)
    dead = Disk(rig.uris[VOLUME])
    dead.write(76)
    strike_processes(rig)
    time.sleep(1)
    dead.write(76)
    rig.freeze(primary)
    dead.begin_write(77)
    del dead
    time.sleep(3)
    successor = Disk(under(rig.preempt(VOLUME), rig.other_uris[VOLUME]))
    successor.write(2)
    assert successor.read() == 2


def test_daemons_that_have_all_restarted_go_on(rig, register):
    strike_processes(rig)
    kill_at_once(rig, HOMES)
    for server in HOMES:
        rig.daemons[server].start()
    register.check()
    register.write()


def test_a_write_goes_on_once_daemons_that_restart_one_by_one_are_all_back(rig, register):
    """However long they took, a daemon's wait for its turn has not grown. A crowded machine gets
    another try."""
    strike_processes(rig)
    disk = Disk(rig.uris[VOLUME])

    def is_prompt():
        disk.write(1)
        await_set(rig, HOMES)
        kill_at_once(rig, HOMES)
        write = disk.begin_write(2)
        for server in HOMES:
            time.sleep(2 if server != HOMES[0] else 0)
            rig.daemons[server].start()
        began = time.monotonic()
        disk.finish(write)
        return time.monotonic() - began < 5

    eventually(lambda: is_prompt() and is_prompt(), "writes resume without a long wait")


def test_an_interim_primary_is_replaced_once_a_process_returns(rig, register):
    interim, heir, _ = await_interim(rig, register)
    rig.freeze(interim)
    rig.pod.processes[heir].start()
    eventually(lambda: rig.primary(VOLUME) == heir, "the pod names a primary")
    register.write()
    rig.daemons[interim].resume()
    await_set(rig, HOMES)
    register.check()


def test_an_operator_adds_no_copy_that_its_last_primary_cannot_hear_of(rig, register):
    *members, added = HOMES
    rig.freeze(added)
    await_set(rig, members)
    register.write()
    strike_processes(rig, members)
    force = "shards", f"{VOLUME}={','.join(map(str, HOMES))}", "--force"
    refusal = rig.pod.cli(*force, check=False)
    assert refusal.returncode == 1 and "only its primary" in refusal.stderr
    rig.pod.cli(*force[:2])
    register.write()
    kill_at_once(rig, members)
    rig.daemons[added].resume()
    eventually(lambda: rig.pod.status().servers[added].daemon == pb.DAEMON_ON_TIME, "it calls")
    assert rig.primary(VOLUME) == -1

    for server in members:
        rig.daemons[server].start()
    rig.pod.processes[members[0]].start()
    await_set(rig, HOMES)
    eventually(lambda: rig.pod.cli(*force, check=False).returncode == 0, "the command succeeds")
    register.check()


def test_a_restart_of_its_process_stops_no_volume_whose_group_has_no_majority(make_pod, tmp_path):
    pod = make_pod(
        servers=6, racks=6, replicas=3, groups_per_cell=6, keepalive=True, **SLOW_TO_SUSPECT
    )
    rig = Rig(pod, tmp_path, [HOMES], least_copies=None)
    rig.config |= {"keepalive_ttl_ms": 60_000, "copy_timeout_ms": 60_000}
    try:
        rig.start()
        rig.mend()
        register = Register(rig, VOLUME)
        register.write()
        primary, *_ = primary_and_others(rig)
        groups = [set(group.memories) for group in pod.status().groups]
        victims, spared = next(
            (pair, shard)
            for pair in itertools.combinations(groups[VOLUME], 2)
            for shard, members in enumerate(groups)
            if len(members - set(pair)) >= 2
        )
        for victim in victims:
            pod.memories[victim].kill()
        pod.processes[primary].kill()
        pod.processes[primary].start()
        for _ in range(10):
            pod.settles([spared], primary)
            register.write()
        register.check()
        for victim in victims:
            pod.memories[victim].start()
        rig.daemons[primary].kill()
        rig.daemons[primary].start()
        register.write()
        register.check()
    finally:
        rig.stop()


@pytest.mark.parametrize("least_copies", [1, 2])
def test_interim_primaries_lose_no_write_under_load(make_pod, tmp_path, least_copies):
    pod = make_pod(keepalive=True, timeout_ms=TIMEOUT_MS, failback_after_ms=0)
    homes = [list(order) for order in itertools.permutations(HOMES)]
    rig = Rig(pod, tmp_path, homes, least_copies=least_copies)
    dice = random.Random(test_faults.SEED)

    def deal_faults():
        for server in dice.sample(HOMES, dice.randint(1, 3)):
            daemon = rig.daemons[server]
            dice.choice([daemon.kill, daemon.pause, lambda: rig.cut(server)])()
            time.sleep(dice.uniform(0, 3))
        if dice.random() < 0.3:
            visitor = pod.processes[dice.choice(HOMES)]
            visitor.start()
            time.sleep(dice.uniform(0, 1))
            visitor.kill()

    try:
        rig.start()
        rig.mend()
        register = Register(rig, VOLUME)
        with test_faults.clients(rig):
            strike_processes(rig)
            for _ in range(test_faults.ROUNDS):
                deal_faults()
                rig.mend_links()
                for daemon in rig.daemons:
                    daemon.resume() if daemon.expected_up else daemon.start()
                register.check()
                register.write()
                await_set(rig, HOMES)
        rig.mend()
        for volume in range(len(homes)):
            assert len({rig.contents(server, volume) for server in HOMES}) == 1
    finally:
        rig.stop()
