"""docs/maintenance.md: a pod goes to another release, and back, while it runs."""

import operator
import subprocess

from local_pod import TENURE, LocalPod, eventually
from releases import LONG_RESTART, NEXT, PRESENT, WITH_NEW_FORMAT
from traffic import HOT_SHARDS, traffic


def all_are_told_more(pod, before):
    """Waits until the notes of every stand-in daemon are longer than that. Returns their sizes."""

    def sizes():
        now = [file.stat().st_size for file in sorted(pod.dir.glob("*.tenures"))]
        return len(now) == len(before) and all(map(operator.gt, now, before)) and now

    return eventually(sizes, "every daemon has been told of tenures")


def test_a_pod_under_load_goes_forward_and_back_and_keeps_its_shards_and_daemons(make_machines):
    machines = make_machines(servers=10, durability="disk")
    pod = machines.pod
    serve = [TENURE, "serve", "--dir", pod.dir, "--keep-sets", "--keep-notes", "--ttl-ms", "20000"]
    daemons = [subprocess.Popen([*serve, str(server)]) for server in pod.servers]
    try:
        told = all_are_told_more(pod, [0] * len(daemons))
        pod.settles()
        first = pod.epoch_now()
        with traffic(pod):
            for release in NEXT, PRESENT:
                machines.install(release)
                assert "You can go back" in machines.upgrade(release, "--check")
                assert machines.ping(0).protocol != release.protocol
                said = machines.upgrade(release, *LONG_RESTART)
                assert f"The pod runs release {release.version}" in said
                machines.all_come_to_run(release)
                told = all_are_told_more(pod, told)
                assert pod.status().restart_left_ms == 0
                assert "nothing to switch" in machines.upgrade(release)
        assert machines.moves_since(first, pod.shards[HOT_SHARDS:]) == []
        assert [daemon.poll() for daemon in daemons] == [None] * len(daemons)
        eventually(lambda: "All is well" in pod.cli("doctor", check=False).stdout, "all is well")
        pod.read_back()
    finally:
        for daemon in daemons:
            daemon.kill()
            daemon.wait()


def test_memory_hosts_restart_one_at_a_time_under_either_release(machines):
    pod = machines.pod
    with traffic(pod):
        machines.install(WITH_NEW_FORMAT)
        machines.restart_hosts()
        machines.install(NEXT)
        machines.upgrade(NEXT, *LONG_RESTART)
        machines.install(PRESENT)
        machines.restart_hosts()
    assert machines.ping(0).protocol == NEXT.protocol
    log = (pod.dir / "restarted.log").read_text()
    assert log.count("found=kept") == 3 * len(pod.servers), "no memory has lost its vote"
    pod.read_back()


def test_a_server_is_added_and_removed_after_a_switch(machines):
    machines.install(NEXT)
    machines.upgrade(NEXT, *LONG_RESTART)
    NEXT.run("server", "add", "--dir", machines.pod.dir, "--count", 1)
    assert machines.pod.status().servers[5].process_up
    NEXT.run("server", "remove", "--dir", machines.pod.dir, 5)


def test_a_new_format_needs_consent_and_bars_the_way_back(machines, tmp_path):
    pod = machines.pod
    epoch, value = pod.move([0], pod.read(shards=[0]).primaries[0])
    pod.cli("backup", tmp_path / "backup")
    machines.install(WITH_NEW_FORMAT)
    assert "The only way back is a backup" in machines.upgrade(WITH_NEW_FORMAT, "--check")
    assert "add --one-way" in machines.upgrade(WITH_NEW_FORMAT, status=1)
    assert machines.ping(0).protocol == PRESENT.protocol
    machines.upgrade(WITH_NEW_FORMAT, "--one-way", *LONG_RESTART)
    machines.install(PRESENT)
    assert "`tenure restore`" in machines.upgrade(PRESENT, status=1)
    machines.all_come_to_run(WITH_NEW_FORMAT)

    pod.down()
    restored = LocalPod(tmp_path / "restored")
    try:
        PRESENT.run("restore", tmp_path / "backup", "--dir", restored.dir, "--after-epoch", 0)
        restored.up()
        restored.ledger = pod.ledger
        assert restored.decided(epoch, [0]) == [value]
    finally:
        restored.destroy()


def test_a_pod_that_a_later_release_has_formatted_runs_that_release(tmp_path):
    pod = LocalPod(tmp_path / "pod")
    try:
        NEXT.run("up", "--dir", pod.dir, "--detach", "--servers", 3, "--replicas", 3, "--shards", 9)
        pod.attach()
        pod.processes[0].stop()
        pod.processes[0].command[0] = str(PRESENT.folder / "tenure-server")
        pod.processes[0].start()
        log = pod.dir / "restarted.log"
        eventually(lambda: "event=awaiting_release" in log.read_text(), "the process waits")
        pod.settles(via=1)
    finally:
        pod.destroy()


def test_only_the_command_of_the_pods_release_starts_a_local_server(machines):
    pod = machines.pod
    machines.install(NEXT)
    machines.upgrade(NEXT, *LONG_RESTART)
    version = pod.status().map_version
    for words in ["add"], ["replace", 2]:
        said = PRESENT.run("server", *words, "--dir", pod.dir, status=1)
        assert "Use the `tenure` of the pod's release" in said
    assert pod.status().map_version == version
    assert "Added server" in NEXT.run("server", "add", "--dir", pod.dir)
