"""A volume's copies follow the homes that the pod has for its shard."""

import subprocess
from pathlib import Path

import pytest
import tenure_pb2 as pb
import test_faults
from local_pod import PATIENCE_S, eventually, tenure
from rig import TIMEOUT_MS, Disk, Register, Rig, under
from test_clients import is_written
from test_one_volume import HOMES, VOLUME, kill_at_once


@pytest.fixture
def pod(make_pod):
    return make_pod(servers=6, keepalive=True, timeout_ms=TIMEOUT_MS)


@pytest.fixture
def rig(pod, make_rig):
    return make_rig(pod, [HOMES], least_copies=None)


def homes_in_the_pod(rig):
    request = pb.GetCandidatesRequest(shards=[VOLUME])
    return list(rig.pod.call("GetCandidates", request, 0).candidates[0].homes)


def remove(rig, server):
    """Its daemon is left as it is. Returns the new homes."""
    tenure("server", "remove", "--dir", rig.pod.dir, server, "--force")
    for program in rig.pod.processes[server], rig.pod.memories[server]:
        program.stop()
    eventually(lambda: server not in homes_in_the_pod(rig), "the pod gives it another home")
    homes = set(homes_in_the_pod(rig))
    eventually(lambda: set(rig.candidates(VOLUME)) == homes, "its copy is made anew")
    return homes


def test_a_dead_servers_copy_is_made_anew_elsewhere(rig):
    writer = Disk(under(rig.preempt(VOLUME), rig.uris[VOLUME]))
    writer.write(1)
    rig.daemons[3].kill()
    writer.write(2)
    rig.pod.cli("shards", f"{VOLUME}=1,2,5")
    eventually(lambda: rig.candidates(VOLUME) == [1, 2, 5], "the new home is in sync")
    assert rig.contents(5, VOLUME) == rig.contents(1, VOLUME)
    rig.daemons[1].kill()
    writer.write(3)
    rig.daemons[2].kill()
    stranger = Disk(rig.other_uris[VOLUME])
    assert stranger.read() == 3
    rig.daemons[1].start()
    assert not is_written(stranger, 4), "the new copy has lost the writer's key"


def test_volumes_move_under_load_and_leave_no_file_behind(pod, make_rig):
    rig = make_rig(pod, test_faults.HOMES, least_copies=None)
    with test_faults.clients(rig):
        for _ in range(2):
            rig.homes = [sorted(set(pod.servers) - set(homes)) for homes in rig.homes]
            moves = [f"{v}={','.join(map(str, homes))}" for v, homes in enumerate(rig.homes)]
            pod.cli("shards", *moves)
            rig.mend()

    def places():
        return {(s, file.name) for s in pod.servers for file in rig.daemons[s].dir.iterdir()}

    wanted = {(s, f"volume-{v}") for v, homes in enumerate(rig.homes) for s in homes}
    eventually(lambda: places() == wanted, "only the homes have files")
    for volume, homes in enumerate(rig.homes):
        assert len({rig.contents(server, volume) for server in homes}) == 1


def test_a_volume_goes_on_without_a_home_that_was_removed(rig, register):
    homes = remove(rig, 3)
    register.write()
    kill_at_once(rig, homes)
    for server in homes:
        rig.daemons[server].start()
    register.check()
    rig.daemons[3].kill()
    register.write()
    eventually(lambda: set(rig.candidates(VOLUME)) == homes, "the others are in sync")
    register.check()


def test_a_new_home_is_not_taken_for_a_lost_disk(rig, register):
    """Every daemon dies, and the set shrinks before any file can get a note of that."""
    kill_at_once(rig, HOMES)
    kept = eventually(lambda: rig.primary(VOLUME) == -1 and rig.candidates(VOLUME), "none is left")
    kept = ",".join(map(str, kept[:2]))
    rig.pod.cli("shards", f"{VOLUME}={kept}", "--force")
    rig.pod.cli("shards", f"{VOLUME}={kept},5")
    for server in HOMES:
        rig.daemons[server].start()
    eventually(lambda: 5 in rig.candidates(VOLUME), "the new home is in sync")
    register.check()


def test_a_home_that_was_removed_keeps_no_other_from_rejoining(rig, register):
    homes = remove(rig, 3)
    for server in 3, 2:
        rig.daemons[server].kill()
        register.write()
    for server in 3, 2:
        rig.daemons[server].start()
    eventually(lambda: set(rig.candidates(VOLUME)) == homes, "the other home is back")
    register.check()


def test_a_volume_in_doubt_goes_on_without_a_home_that_was_removed(rig, register):
    pod = rig.pod
    remove(rig, 3)
    register.write()
    pod.decided(pod.epoch_now() + 2)
    processes = pod.processes[:3] + pod.processes[4:]
    victims = rig.daemons[1:3] + processes + pod.memories[:3]
    for act in "pause", "kill":
        for victim in victims:
            getattr(victim, act)()
    for memory in pod.memories[:3]:
        memory.wipe()
    for victim in reversed(victims):
        victim.start()
    recover = [
        "recover",
        "--confirm",
        "--without-vouch",
        "--after-epoch",
        1,
        "--map-is-newest",
        len(processes),
    ]
    eventually(lambda: all(g.needs_recovery for g in pod.status().groups), "every group refuses")
    eventually(lambda: pod.cli(*recover, check=False).returncode == 0, "it is recovered")
    register.check()


def test_a_home_whose_configuration_lacks_the_volume_says_so(rig, register):
    daemon = rig.daemons[5]
    daemon.kill()
    whole, daemon.command[1] = daemon.command[1], rig._write_config("short", volumes=[])
    daemon.start()
    rig.pod.cli("shards", f"{VOLUME}=1,2,5")
    eventually(lambda: "which its configuration lacks" in rig.log(), "it says so")
    register.write()
    daemon.kill()
    daemon.command[1] = whole
    daemon.start()
    eventually(lambda: rig.candidates(VOLUME) == [1, 2, 5], "the new home is in sync")
    register.check()


def test_a_folder_serves_one_daemon(rig, register):
    rig.daemons[5].kill()
    command = [*rig.daemons[5].command[:-1], rig.daemons[1].dir]
    second = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert second.returncode == 2 and "its own folder" in second.stderr
    register.check()


def test_a_daemon_has_no_thread_for_a_volume_or_a_connection(make_pod, tmp_path):
    volumes = 200
    pod = make_pod(keepalive=True, timeout_ms=TIMEOUT_MS, shards=volumes)
    rig = Rig(pod, tmp_path, volumes * [HOMES], volume_bytes=4096, least_copies=None)
    try:
        rig.start()
        registers = [Register(rig, volume) for volume in range(volumes)]
        for register in registers:
            register.write()
        for daemon in rig.daemons:
            assert len(list(Path(f"/proc/{daemon.pid}/task").iterdir())) < 20
        rig.daemons[HOMES[0]].kill()
        for register in registers:
            register.check()
    finally:
        rig.stop()
