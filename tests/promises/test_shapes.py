"""Pods of odd shapes either work, or are refused with a word on what would."""

import pytest
from local_pod import eventually, tenure


@pytest.mark.parametrize(
    "servers, racks, shards, replicas",
    [
        (3, 3, 100, 3),
        (4, 1, 1, 3),
        (7, 2, 5, 7),
        (9, 4, 1000, 3),
        (9, 9, 1, 5),
        (11, 1, 1000, 5),
        (15, 20, 333, 7),
    ],
)
def test_a_shape_works_down_to_its_last_process(make_pod, servers, racks, shards, replicas):
    pod = make_pod(servers=servers, racks=racks, shards=shards, replicas=replicas)
    pod.move(pod.shards, primary=0)
    pod.becomes_whole()
    assert {len(set(group.memories)) for group in pod.status().groups} == {replicas}

    last = servers - 1
    for program in pod.processes[:last] + pod.memories[: replicas // 2]:
        program.kill()
    eventually(lambda: set(pod.settles(via=last)) == {(last, 0)}, "the last process holds all")
    pod.read_back(via=last)


@pytest.mark.parametrize(
    "flags, word",
    [
        ("--servers 2", "3"),
        ("--servers 4 --replicas 7", "replicas"),
        ("--servers 8 --replicas 4", "3, 5 or 7"),
        ("--shards 0", "shards"),
        ("--racks 0", "racks"),
    ],
)
def test_an_impossible_shape_is_refused_and_leaves_nothing(tmp_path, flags, word):
    done = tenure("up", "--dir", tmp_path / "pod", "--detach", *flags.split(), check=False)
    assert done.returncode == 2 and word in done.stderr
    assert not (tmp_path / "pod").exists()
