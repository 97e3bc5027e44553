"""docs/maintenance.md: a pod that has stopped opens in a later release, on an operator's word."""

import subprocess

from local_pod import eventually
from releases import NEXT, PRESENT, WITH_NEW_FORMAT
from traffic import traffic


def ask_to_upgrade(process):
    subprocess.run([*process.command, "--upgrade"], check=True)


def test_its_processes_wait_until_one_is_asked_to_upgrade_it(make_machines):
    machines = make_machines(servers=10, durability="disk")
    pod = machines.pod
    with traffic(pod):
        pod.settles()
    version = pod.status().map_version
    machines.install(WITH_NEW_FORMAT)
    pod.restart_processes()
    machines.logs("event=awaiting_release", times=len(pod.servers))
    ask_to_upgrade(pod.processes[3])
    machines.all_come_to_run(WITH_NEW_FORMAT)
    eventually(lambda: pod.status().map_version > version, "the map notes the release")
    assert "nothing to switch" in machines.upgrade(WITH_NEW_FORMAT)
    pod.read_back()


def test_that_word_takes_no_pod_to_an_earlier_release(machines):
    pod = machines.pod
    machines.install(NEXT)
    machines.upgrade(NEXT, "--for", "10m")
    machines.all_come_to_run(NEXT)
    machines.install(PRESENT)
    pod.restart_processes()
    machines.logs("event=awaiting_release", times=len(pod.servers))
    ask_to_upgrade(pod.processes[1])
    machines.logs("event=upgrade_refused")
    machines.install(NEXT)
    machines.all_come_to_run(NEXT)


def test_a_later_release_starts_a_local_pod_and_the_earlier_one_then_does_not(make_pod):
    pod = make_pod(durability="disk")
    with traffic(pod):
        pod.settles()
    pod.down()
    WITH_NEW_FORMAT.run("up", "--dir", pod.dir, "--detach")
    pod.attach()
    pod.read_back()
    pod.down()
    assert "runs another release" in PRESENT.run("up", "--dir", pod.dir, "--detach", status=1)
