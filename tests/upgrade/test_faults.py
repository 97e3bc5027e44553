"""Whatever fails during a switch, no answer changes, and the pod ends on one release."""

import fcntl
import os
import subprocess
from pathlib import Path

import pytest
from local_pod import eventually
from releases import LONG_RESTART, NEXT, PRESENT, WITH_NEW_FORMAT
from traffic import HOT_SHARDS, traffic

# The command waits this long for a server that has failed.
SHORT_RESTART = "--for", "6s"


def begin_until(machines, release, maps, *flags):
    """Starts the command, and returns it once it has had so many maps decided."""
    version = machines.ping(0).map_version + maps
    command = machines.start_upgrade(release, *flags)
    eventually(
        lambda: machines.ping(0).map_version >= version or command.poll() is not None,
        "the command has come that far",
    )
    return command


def repeat_until_switched(machines, release):
    """A stalled machine may use up the short restart before the switch is decided."""

    def has_switched():
        machines.upgrade(release, *SHORT_RESTART, status=None)
        return machines.ping(0).protocol == release.protocol

    eventually(has_switched, "the pod has switched")


def test_the_command_may_die_at_each_step_and_is_repeated(machines):
    pod = machines.pod
    first = pod.epoch_now()
    with traffic(pod):
        for release, maps, has_switched in (NEXT, 1, False), (PRESENT, 2, False), (NEXT, 2, True):
            machines.install(release)
            command = begin_until(machines, release, maps, *LONG_RESTART)
            if has_switched:
                eventually(lambda: machines.ping(0).protocol == release.protocol, "it switches")
            command.kill()
            command.wait()
            machines.upgrade(release, *LONG_RESTART)
            machines.all_come_to_run(release)
            assert pod.status().restart_left_ms == 0
    assert machines.moves_since(first, pod.shards[HOT_SHARDS:]) == []
    pod.read_back()


def test_a_repeat_finishes_a_switch_that_is_decided_after_its_check(machines):
    machines.install(NEXT)
    # The repeat prints its findings between its check and its first change. A full pipe holds it.
    output, full = os.pipe()
    os.write(full, b"\n" * fcntl.fcntl(full, fcntl.F_GETPIPE_SZ))
    command = [NEXT.folder / "tenure", "upgrade", "--dir", machines.pod.dir, *LONG_RESTART]
    with subprocess.Popen(command, stdout=full, stderr=full) as repeat, open(output) as said:
        os.close(full)
        waits_in = Path(f"/proc/{repeat.pid}/wchan")
        eventually(lambda: "pipe_write" in waits_in.read_text(), "the repeat has made its check")
        first = begin_until(machines, NEXT, 2, *LONG_RESTART)
        first.kill()
        first.wait()
        assert "The pod runs release" in said.read().strip()
    assert repeat.returncode == 0
    machines.all_come_to_run(NEXT)
    assert machines.pod.status().restart_left_ms == 0


def test_a_switch_that_is_decided_needs_no_command(machines):
    machines.install(NEXT)
    command = begin_until(machines, NEXT, 2, *LONG_RESTART)
    command.kill()
    command.wait()
    machines.all_come_to_run(NEXT)


@pytest.mark.parametrize("maps", [1, 2])
def test_a_server_dies_during_the_switch_and_returns_with_the_old_package(machines, maps):
    pod = machines.pod
    victim = pod.status().groups[0].leader or 1
    machines.install(NEXT)
    with traffic(pod):
        command = begin_until(machines, NEXT, maps, *SHORT_RESTART)
        pod.processes[victim].kill()
        pod.memories[victim].kill()
        command.communicate()
        repeat_until_switched(machines, NEXT)
        eventually(lambda: victim not in pod.read().primaries, "its shards have failed over")
        machines.install(PRESENT, [victim])
        pod.processes[victim].wipe()
        pod.restart_dead()
        machines.logs("event=awaiting_release")
        machines.install(NEXT, [victim])
        machines.all_come_to_run(NEXT)
    pod.read_back()


def test_a_whole_cell_is_cut_off_during_the_switch(make_machines):
    machines = make_machines(servers=10)
    pod = machines.pod
    servers = pod.status().servers
    cell = [one.id for one in servers if one.cell != servers[0].cell]
    machines.install(NEXT)
    with traffic(pod):
        command = begin_until(machines, NEXT, 1, *SHORT_RESTART, "--wait", 8)
        pod.cli("fault", "cut", "--pick", "ids:" + ",".join(map(str, cell)))
        command.communicate()
        pod.cli("fault", "undo")
        repeat_until_switched(machines, NEXT)
        machines.all_come_to_run(NEXT)
    pod.read_back()


@pytest.mark.parametrize("releases", [[NEXT], [NEXT, PRESENT]], ids=["forward", "and_back"])
def test_an_old_leader_that_wakes_after_the_switch_decides_nothing(machines, releases):
    pod = machines.pod
    leader = pod.status().groups[0].leader
    other = (leader + 1) % len(pod.servers)
    with traffic(pod):
        pod.processes[leader].pause()
        eventually(lambda: not pod.status(other).servers[leader].process_up, "it counts as down")
        for release in releases:
            machines.install(release)
            machines.upgrade(release, *LONG_RESTART)
        pod.processes[leader].resume()
        machines.logs(f"server={leader} event=superseded")
        machines.all_come_to_run(releases[-1])
    pod.read_back()


@pytest.mark.parametrize("release", [NEXT, WITH_NEW_FORMAT], ids=["same_format", "new_format"])
def test_a_release_that_does_not_work_is_taken_back_unless_its_format_is_new(machines, release):
    pod = machines.pod
    with traffic(pod):
        machines.install(release)
        machines.upgrade(release, "--one-way", *LONG_RESTART)
    machines.install(PRESENT)
    pod.restart_processes()
    machines.logs("event=awaiting_release", times=len(pod.servers))
    subprocess.run([*pod.processes[3].command, "--take-back"], check=True)
    if release is WITH_NEW_FORMAT:
        machines.logs("event=take_back_refused")
        machines.install(release)
    else:
        machines.all_come_to_run(PRESENT)
        assert "nothing to switch" in machines.upgrade(PRESENT)
        machines.install(release)
        machines.upgrade(release, *LONG_RESTART)
    machines.all_come_to_run(release)
    pod.read_back()


def test_a_pod_that_was_taken_back_switches_again_before_its_map_says_so(machines):
    pod = machines.pod
    machines.install(NEXT)
    machines.upgrade(NEXT, *LONG_RESTART)
    machines.install(PRESENT)
    pod.restart_processes()
    machines.logs("event=awaiting_release", times=len(pod.servers))
    subprocess.run([*pod.processes[3].command, "--take-back"], check=True)
    machines.all_come_to_run(PRESENT)

    machines.install(NEXT)
    assert "is installed wherever a process runs" in machines.upgrade(NEXT, "--check")
    machines.upgrade(NEXT, *LONG_RESTART)
    machines.all_come_to_run(NEXT)


def test_a_power_cut_after_the_switch_leaves_the_old_release_shut_out(make_machines):
    machines = make_machines(durability="disk")
    pod = machines.pod
    with traffic(pod):
        machines.install(NEXT)
        machines.upgrade(NEXT, *LONG_RESTART)
    pod.cut_power()
    machines.install(PRESENT)
    for process in pod.processes:
        process.wipe()
    pod.restart_dead()
    machines.logs("event=awaiting_release", times=len(pod.servers))
    machines.install(NEXT)
    machines.all_come_to_run(NEXT)
    pod.read_back()


def test_a_repeat_ends_with_its_wait_though_no_process_answers(machines):
    machines.install(NEXT)
    for process in machines.pod.processes:
        process.pause()
    # If it waited for the timeout, the test would give up first.
    said = machines.upgrade(NEXT, "--wait", 1, "--timeout", 3600, status=1)
    assert "answer" in said
