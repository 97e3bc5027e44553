"""Memories that come back old or damaged, stay away, or run out of disk."""

import random
import resource
import shutil

import pytest
import tenure_pb2 as pb
from local_pod import eventually, outcomes_of
from traffic import traffic


def copy_files(memory, to):
    memory.kill()
    shutil.copytree(memory.dir, to)
    memory.start()


def roll_back(memory, copy):
    shutil.rmtree(memory.dir)
    shutil.copytree(copy, memory.dir)


def corrupt(memory, seed):
    chance = random.Random(seed)
    files = [
        file for file in sorted(memory.dir.rglob("*")) if file.is_file() and file.stat().st_size
    ]
    assert files
    for file in files:
        data = bytearray(file.read_bytes())
        for _ in range(20):
            data[chance.randrange(len(data))] ^= chance.randrange(1, 256)
        file.write_bytes(data)


def reads_back_without(pod, memories):
    for id in memories:
        pod.memories[id].kill()
    pod.restart_processes()
    pod.read_back()


@pytest.mark.parametrize("damage", ["old", "corrupt"])
def test_every_memory_in_turn_comes_back_spoiled_and_is_made_whole(pod, tmp_path, damage):
    pod.decided(1)
    with traffic(pod):
        for id, memory in enumerate(pod.memories):
            copy_files(memory, tmp_path / f"copy{id}")
            pod.move(pod.shards, primary=id)
            memory.kill()
            if damage == "old":
                roll_back(memory, tmp_path / f"copy{id}")
            else:
                corrupt(memory, seed=id)
            memory.start()
            pod.becomes_whole()
    reads_back_without(pod, (3, 4))


def test_an_old_disk_does_not_vote_to_forget_a_decision(make_pod, tmp_path):
    pod = make_pod(servers=3, replicas=3)
    copy_files(pod.memories[1], tmp_path / "copy")
    pod.becomes_whole()
    pod.memories[2].kill()
    epoch, value = pod.move(pod.shards, primary=0)
    for program in pod.processes + pod.memories[:2]:
        program.kill()

    # Memories 1 and 2 are a majority, and neither shows any trace of the decision.
    roll_back(pod.memories[1], tmp_path / "copy")
    for program in pod.processes + pod.memories[1:]:
        program.start()
    for _ in range(2):
        assert outcomes_of(pod.read(epoch)) == {pb.OUTCOME_UNAVAILABLE}

    pod.memories[0].start()
    assert set(pod.decided(epoch)) == {value}
    pod.becomes_whole()


def test_memories_that_stay_away_are_replaced_with_all_their_history(make_pod):
    pod = make_pod(servers=8, racks=8, replace_after_ms=1000)
    pod.decided(1)

    def replaced(gone):
        return not any(gone in group.memories for group in pod.status().groups)

    with traffic(pod):
        for id in range(3):
            pod.memories[id].kill()
            eventually(lambda: replaced(id), f"no group needs memory {id}")
            pod.becomes_whole()
    # That is five of eight: every group has lost more than it could have at first.
    reads_back_without(pod, (3, 4))
    pod.settles()


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_a_full_disk_raises_an_alarm_loses_nothing_and_clears_by_itself(make_pod, durability):
    pod = make_pod(durability=durability)

    def limit_files(size):
        resource.prlimit(pod.memories[2].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    with traffic(pod):
        limit_files(0)
        eventually(lambda: pod.status().servers[2].disk_failing, "the alarm is raised")
        assert "server 2: the disk is full" in pod.cli("doctor", check=False).stdout
        pod.move(pod.shards, primary=2)
        limit_files(resource.RLIM_INFINITY)
        eventually(lambda: not pod.status().servers[2].disk_failing, "the alarm clears")
        pod.becomes_whole()
    reads_back_without(pod, (0, 1))
