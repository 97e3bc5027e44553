"""Disks that are slow, or that all fill up together."""

import re
import resource
import signal

import pytest
from local_pod import eventually, tenure


def test_slow_disks_are_named_and_stop_neither_epochs_nor_a_takeover(make_pod):
    pod = make_pod(durability="disk")
    pod.settles()
    pod.cli("fault", "slow-disk", "--pick", "ids:0,1,2", "--by-ms", 300)
    eventually(
        lambda: "the disk is slow" in pod.cli("doctor", check=False).stdout, "doctor names it"
    )
    pod.settles()
    leader = pod.status().groups[0].leader
    pod.processes[leader].kill()
    pod.settles(via=(leader + 1) % 5)
    pod.processes[leader].start()
    pod.cli("fault", "undo")
    pod.becomes_whole()
    pod.read_back()


def test_a_host_whose_disk_hangs_ends_when_told_to_and_loses_nothing(make_pod):
    pod = make_pod(durability="disk")
    pod.settles()
    pod.cli("fault", "slow-disk", "--pick", "ids:0", "--by-ms", 3_600_000)
    eventually(lambda: pod.status().servers[0].memory_hangs, "it hangs")
    pod.memories[0].stop()
    pod.cli("fault", "undo")
    pod.memories[0].start()
    pod.becomes_whole()
    pod.read_back()


def test_a_last_record_on_full_disks_outlasts_one_of_its_bare_majority_and_every_process(make_pod):
    def fill(ids):
        for id in ids:
            resource.prlimit(
                pod.memories[id].pid, resource.RLIMIT_FSIZE, (4096, resource.RLIM_INFINITY)
            )
        eventually(
            lambda: all(pod.status().servers[id].disk_failing for id in ids), "they are full"
        )

    pod = make_pod(durability="disk")
    pod.settles()
    fill([3, 4])
    pod.settles()
    fill([0, 1, 2])
    reported = {group.id: group.settled_epoch for group in pod.status().groups}
    kept = pod.processes[0].dir / "watermarks"
    written = kept.stat().st_mtime_ns
    eventually(lambda: pod.status() and kept.stat().st_mtime_ns > written, "the file is written")
    pod.memories[0].kill()
    pod.restart_processes()
    for group, epoch in reported.items():
        pod.decided(epoch, [group])


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_full_disks_are_read_backed_up_and_replaced_in_turn(make_pod, tmp_path, durability):
    pod = make_pod(durability=durability)
    first = pod.decided(1)
    pod.move(pod.shards, primary=1)
    eventually(lambda: pod.status().servers[0].history_bytes_per_day, "its growth is known")
    reported = min(pod.read(shards=pod.groups).epochs)
    for memory in pod.memories:
        resource.prlimit(memory.pid, resource.RLIMIT_FSIZE, (4096, resource.RLIM_INFINITY))
    eventually(
        lambda: "most of the disks are full" in pod.cli("doctor", check=False).stdout,
        "doctor says so",
    )
    eventually(lambda: all(s.disk_failing for s in pod.status().servers), "all are full")
    for _ in range(2):
        assert pod.decided(1) == first
        pod.cli("backup", tmp_path / "backup")
        through = re.search(r"through epoch (\d+)", tenure("restore", tmp_path / "backup").stdout)
        assert int(through[1]) >= reported
        pod.restart_processes()

    for id, memory in enumerate(pod.memories):
        memory.signal(signal.SIGTERM)
        eventually(lambda: not memory.running(), "it has stopped")
        memory.release()
        (pod.ram_dir() / f"memory-{id}.witness").unlink()
        memory.start()
    pod.becomes_whole()
    pod.read_back()
