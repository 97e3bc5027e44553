"""Every memory is put back from an old copy, which no host can tell from a sound disk."""

import json
import re
import shutil
import subprocess

import pytest
import tenure_pb2 as pb
from local_pod import eventually, outcomes_of


def witness_of(pod, server):
    return pod.ram_dir() / f"memory-{server}.witness"


def copy_sparsely(source, target):
    subprocess.run(["cp", "-p", "--sparse=always", source, target], check=True)


def copy_memories(pod):
    for memory in pod.memories:
        memory.stop()
    for server, memory in enumerate(pod.memories):
        shutil.copytree(memory.dir, pod.dir / f"copy-{server}")
        copy_sparsely(witness_of(pod, server), pod.dir / f"witness-{server}")
    pod.restart_dead()


def leads_a_group(pod, server):
    log = (pod.dir / f"servers/{server}/process.log").read_text()
    events = re.findall(r"event=(leading|deposed) group=(\d+)", log)
    last = {group: event for event, group in events}
    return pod.processes[server].running() and "leading" in last.values()


def pause(programs):
    for program in programs:
        program.pause()


def resume(programs):
    for program in programs:
        program.resume()


def kill_memories(pod, restarting=()):
    """Leaves the processes that run on paused."""
    pause(process for process in pod.processes if process not in restarting)
    for program in *pod.memories, *restarting:
        program.kill()


def let_leaders_step_down(pod):
    # A leader would refill the first copy that answered from its own log, and rightly go on.
    def nobody_leads():
        return not any(leads_a_group(pod, server) for server in pod.servers)

    if not nobody_leads():
        resume(pod.processes)
        eventually(nobody_leads, "every leader has missed its memories")
        pause(pod.processes)


def swap_disks_and_copies(pod, with_witnesses=False):
    for server, memory in enumerate(pod.memories):
        witness_of(pod, server).unlink()
        if with_witnesses:
            copy_sparsely(pod.dir / f"witness-{server}", witness_of(pod, server))
        shutil.move(memory.dir, pod.dir / "aside")
        shutil.move(pod.dir / f"copy-{server}", memory.dir)
        shutil.move(pod.dir / "aside", pod.dir / f"copy-{server}")
    for memory in pod.memories:
        memory.start()
    eventually(
        lambda: all(witness_of(pod, id).exists() for id in pod.servers), "every memory is back"
    )


def outgrow_copies(make_pod):
    """Returns a pod, and an epoch that was reported and that the copies lack."""
    pod = make_pod(servers=5, racks=5, durability="disk", timeout_ms=1000)
    pod.move(pod.shards, primary=2)
    copy_memories(pod)
    pod.settles()
    pod.move(pod.shards, primary=3)
    lost = pod.epoch_now() + 1
    pod.decided(lost)
    return pod, lost


def refuses(group):
    return group.needs_recovery and "old copies" in group.trouble


def roll_back(make_pod, running_on, with_witnesses=False):
    """Returns a pod that refuses, and an epoch that was reported and that the copies lack."""
    pod, lost = outgrow_copies(make_pod)
    kill_memories(pod, restarting=pod.processes[: 5 - running_on])
    let_leaders_step_down(pod)
    swap_disks_and_copies(pod, with_witnesses)
    resume(pod.processes)
    pod.restart_dead()
    eventually(lambda: all(map(refuses, pod.status().groups)), "every group asks for a recovery")
    assert outcomes_of(pod.read(lost)) == {pb.OUTCOME_UNAVAILABLE}
    return pod, lost


@pytest.mark.parametrize("running_on", [5, 1])
def test_a_recovery_gives_no_reported_instance_a_second_value(make_pod, running_on):
    pod, lost = roll_back(make_pod, running_on)
    for command in "status", "doctor":
        eventually(lambda: "tenure recover" in pod.cli(command, check=False).stdout, "it says so")

    done = json.loads(
        pod.cli("recover", "--confirm", "--after-epoch", 1, "--map-is-newest", 5, "--json").stdout
    )
    assert [plan["done"] for plan in done] == [True] * len(pod.groups)
    pod.decided(max(plan["lost_through"] for plan in done) + 1)
    pod.cli("resume", "--confirm")
    pod.move(pod.shards, primary=1)
    assert outcomes_of(pod.read(lost)) == {pb.OUTCOME_UNAVAILABLE}
    again = pod.propose(lost, dict.fromkeys(pod.shards, (0, pod.fresh_tag())), at_once=True)
    assert pb.OUTCOME_DECIDED not in again.outcomes


def test_one_process_exposes_copies_that_have_their_witnesses(make_pod):
    roll_back(make_pod, running_on=1, with_witnesses=True)


def test_nothing_is_lost_if_the_newer_disks_are_put_back(make_pod):
    pod, _ = roll_back(make_pod, running_on=5)
    kill_memories(pod)
    swap_disks_and_copies(pod)
    resume(pod.processes)
    pod.settles()
    pod.read_back()


@pytest.mark.parametrize("late", [0, 4])
def test_a_leader_that_wakes_among_old_copies_refuses_or_loses_nothing(make_pod, late):
    """Which of the two depends on whether it has refilled one copy before most have answered."""
    pod, lost = outgrow_copies(make_pod)
    kill_memories(pod)
    swap_disks_and_copies(pod)
    pause(pod.memories[:late])
    resume(pod.processes)
    later = pod.epoch_now() + 5
    pod.await_tick(later)
    resume(pod.memories)

    def groups_at_rest():
        groups = pod.status().groups
        return all(refuses(group) or group.settled_epoch > later for group in groups) and groups

    groups = eventually(groups_at_rest, "every group goes on or asks for a recovery")
    for group in filter(refuses, groups):
        own = pod.shards[group.id :: len(groups)]
        assert outcomes_of(pod.read(lost, own)) == {pb.OUTCOME_UNAVAILABLE}
    logs = "".join(log.read_text() for log in pod.dir.rglob("*.log"))
    for group in groups:
        assert refuses(group) or f"event=memory_went_back group={group.id} " in logs
    if served := [shard for shard in pod.shards if not refuses(groups[shard % len(groups)])]:
        pod.restart_processes()
        for epoch in pod.ledger.decided():
            pod.decided(epoch, served)


def test_a_process_that_has_restarted_still_exposes_old_copies(make_pod):
    pod, lost = outgrow_copies(make_pod)
    pod.await_kept_watermarks(0)
    kill_memories(pod, restarting=pod.processes)
    swap_disks_and_copies(pod)
    for process in pod.processes[1:]:
        process.wipe()
    pod.restart_dead()
    eventually(lambda: all(map(refuses, pod.status().groups)), "every group asks for a recovery")
    assert outcomes_of(pod.read(lost)) == {pb.OUTCOME_UNAVAILABLE}
