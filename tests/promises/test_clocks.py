"""Clocks that stay wrong, on real daemons."""

import json

from local_pod import eventually

HOUR_MS = 3_600_000


def skew(pod, what, pick, by_ms):
    pod.cli("fault", "skew", "--what", what, "--pick", pick, "--by-ms", by_ms)


def newest(pod, via=0):
    return max(group.settled_epoch for group in pod.status(via).groups)


def test_no_process_and_no_minority_of_memories_seals_the_future(pod):
    skew(pod, "process", "all", HOUR_MS)
    skew(pod, "memory", "ids:0,1", HOUR_MS)
    for process in pod.processes:
        process.kill()
    pod.processes[0].start()
    pod.settles()
    pod.move([1], 0)
    assert newest(pod) <= pod.epoch_now()
    eventually(
        lambda: "the clock is wrong, by up to 3" in pod.cli("doctor", check=False).stdout,
        "doctor names the clock",
    )


def test_a_log_that_is_ahead_of_time_fails_over_and_takes_moves(pod):
    skew(pod, "memory", "all", HOUR_MS)
    far = pod.epoch_now() + HOUR_MS // pod.shape.epoch_ms
    eventually(lambda: min(pod.read().epochs) >= far, "the hour has been sealed")
    pod.cli("fault", "undo")
    eventually(lambda: all(group.ahead_ms for group in pod.status().groups), "status says so")
    assert pod.status().pod_time_unix_ns > pod.status().now_unix_ns + HOUR_MS * 900_000
    doctor = pod.cli("doctor", check=False)
    assert doctor.returncode == 1 and "ahead of time" in doctor.stdout

    victim = pod.status().groups[0].leader
    heir = (victim + 1) % len(pod.servers)
    pod.processes[victim].kill()
    eventually(lambda: not {victim, -1} & set(pod.read(via=heir).primaries), "shards fail over")
    moved = eventually(
        lambda: (done := pod.cli("propose", 3, heir, "--json", check=False)).returncode == 0
        and done,
        "a move is taken",
    )
    assert json.loads(moved.stdout)[0]["epoch"] > far


def test_a_log_that_was_ahead_is_recovered_from_beyond_all_that_it_had_settled(pod):
    skew(pod, "memory", "all", HOUR_MS)
    far = pod.epoch_now() + HOUR_MS // pod.shape.epoch_ms
    eventually(lambda: min(pod.read().epochs) >= far, "the hour has been sealed")
    pod.cli("fault", "undo")
    seen = newest(pod)
    for memory in pod.memories[:3]:
        memory.kill()
    for memory in pod.memories[:3]:
        memory.wipe()
        memory.start()
    eventually(lambda: all(group.needs_recovery for group in pod.status().groups), "all refuse")

    refused = pod.cli("recover", "--confirm", check=False)
    assert refused.returncode == 1 and "recovered. It is known" not in refused.stdout
    assert "--after-epoch" in refused.stdout
    words = "--after-epoch", seen, "--map-is-newest", len(pod.servers)
    done = json.loads(pod.cli("recover", "--confirm", *words, "--json").stdout)
    assert min(plan["lost_through"] for plan in done) > seen + 64
    assert pod.decided(max(plan["lost_through"] for plan in done) + 1)
