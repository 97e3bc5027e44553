"""A whole pod stops, one way or another, and resumes by itself."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest
import tenure_pb2 as pb
from local_pod import eventually, outcomes_of
from traffic import traffic

DURABILITIES = pytest.mark.parametrize("durability", ["memory", "disk"])


def carries_on(pod):
    pod.read_back()
    pod.move(pod.shards, primary=1)
    pod.becomes_whole()


@DURABILITIES
def test_down_and_up(make_pod, durability):
    pod = make_pod(servers=10, durability=durability)
    pod.decided(1)
    for _ in range(2):
        pod.move(pod.shards, primary=4, at_once=True)
        pod.down()
        pod.up()
        carries_on(pod)


@DURABILITIES
def test_sigkill_of_everything(make_pod, durability):
    pod = make_pod(servers=10, durability=durability)
    with traffic(pod):
        for _ in range(2):
            pod.move(pod.shards[50:], primary=4)
            pod.kill_everything()
            pod.restart_dead()
    carries_on(pod)


def test_after_a_power_cut_synced_disks_resume_once_all_of_them_answer(make_pod):
    pod = make_pod(durability="disk")
    with traffic(pod):
        epoch, _ = pod.move(pod.shards[50:], primary=4)
        pod.cut_power()
    for program in pod.processes + pod.memories[:4]:
        program.start()
    assert outcomes_of(pod.read(epoch + 1)) == {pb.OUTCOME_UNAVAILABLE}
    pod.restart_dead()
    carries_on(pod)


def test_after_a_power_cut_disks_that_were_written_behind_wait_for_an_operator(pod):
    pod.move(pod.shards, primary=4)
    pod.cut_power()
    pod.restart_dead()
    eventually(lambda: all(g.needs_recovery for g in pod.status().groups), "every group refuses")
    assert outcomes_of(pod.read()) == {pb.OUTCOME_UNAVAILABLE}

    def recovers():
        done = pod.cli(
            "recover",
            "--confirm",
            "--after-epoch",
            1,
            "--map-is-newest",
            len(pod.servers),
            check=False,
        )
        # It is right to refuse a group while one of its memories is stalled, and only then.
        reasons = re.findall(r"cannot be recovered now\n(.*)", done.stdout)
        assert bool(reasons) == (done.returncode != 0), done.stdout + done.stderr
        assert all(re.match(" +too few of its cell's .*does not answer", why) for why in reasons)
        return not reasons

    eventually(recovers, "every group is recovered")
    pod.cli("resume", "--confirm")
    pod.move(pod.shards, primary=1)
    for epoch, shards in pod.ledger.decided().items():
        assert pb.OUTCOME_UNDECIDED not in pod.read(epoch, shards).outcomes


def test_a_recovery_waits_for_a_memory_that_is_silent_for_a_moment(pod):
    pod.becomes_whole()
    pod.cut_power()
    pod.restart_dead()
    eventually(lambda: all(g.needs_recovery for g in pod.status().groups), "every group refuses")
    pod.memories[4].pause()
    for via in pod.servers:
        eventually(lambda: not pod.status(via).servers[4].memory_up, "it is missed")

    def requests():
        logs = (log.read_text() for log in pod.dir.rglob("*.log"))
        return sum(log.count("method=Recover") for log in logs)

    words = "--confirm", "--after-epoch", 1, "--map-is-newest", len(pod.servers), "--timeout", 500
    with ThreadPoolExecutor() as pool:
        recovery = pool.submit(pod.cli, "recover", 0, *words)
        # The library itself asks each server at most once.
        eventually(lambda: recovery.done() or requests() > len(pod.servers), "it has asked again")
        pod.memories[4].resume()
        assert "group 0: recovered" in recovery.result().stdout


def test_the_maps_log_restarts_though_the_wait_for_a_newer_map_outlasts_the_timeout(make_pod):
    pod = make_pod(timeout_ms=3000, heartbeat_ms=20)  # Five of these are the command's 15 s.
    pod.becomes_whole()
    for step in "kill", "wipe", "start":
        for memory in pod.memories[:3]:
            getattr(memory, step)()
    eventually(lambda: all(g.needs_recovery for g in pod.status().groups), "every group refuses")
    word = "--map-is-newest", len(pod.servers)
    pod.cli("recover", "--confirm", "--after-epoch", 1, *word)
    assert "210 shards" in pod.cli("shards", "--total", 210, "--restart-map", *word).stdout


def test_down_stops_programs_that_someone_else_restarted_or_paused(pod):
    pod.processes[1].restart_empty()
    pod.memories[2].restart_empty()
    pod.becomes_whole(via=1)
    pod.processes[3].pause()
    pod.down()
