"""Faults of disks, clocks and networks on real pods, whose scrapes go through the shipped rules."""

import contextlib
import resource
import shutil

import pytest
from harness import connect
from local_pod import SLOW_TO_SUSPECT, eventually, tenure
from scrapes import firing, scrape, total
from test_alerts import await_alerts
from test_up_and_down import can_mount


def await_alert_of(pod, server, name, minutes=12, ca_file=None):
    """Until the present state, if it lasted so long, would raise it for that server alone."""

    def blamed():
        return {who for alert, who in firing([scrape(pod, ca_file)] * minutes) if alert == name}

    eventually(lambda: blamed() == {f"s{server}"}, f"{name} fires for server {server}")


def test_one_wrong_clock_and_then_a_majority_that_was_ahead(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.decided(1)
    for what in "process", "memory":
        pod.cli("fault", "skew", "--what", what, "--pick=ids:3", "--by-ms=-2000")
        await_alert_of(pod, 3, "TenureClockWrong")
        pod.cli("fault", "undo")
        eventually(lambda: not firing([scrape(pod)] * 3), "no alert fires")
    pod.cli("fault", "skew", "--what=memory", "--pick=all", "--by-ms=600000")
    pod.decided(pod.epoch_now() + 5000)
    pod.cli("fault", "undo")
    await_alerts(pod, "TenureLogAheadOfTime")


def test_one_slow_disk_and_then_most(make_pod):
    pod = make_pod(durability="disk", **SLOW_TO_SUSPECT)
    pod.cli("fault", "slow-disk", "--pick=ids:2", "--by-ms=150")
    eventually(lambda: ("TenureDiskSlow", "s2") in firing([scrape(pod)] * 7), "its alert fires")
    pod.cli("fault", "slow-disk", "--pick=ids:0,1", "--by-ms=150")
    await_alerts(pod, "TenureSettlingSlowly")


def test_a_full_disk_and_a_host_that_hangs(make_pod):
    pod = make_pod(durability="disk", **SLOW_TO_SUSPECT)
    pod.becomes_whole()
    resource.prlimit(pod.memories[1].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    await_alert_of(pod, 1, "TenureDiskFailing")
    await_alerts(pod, "TenureGroupDegraded")
    pod.cli("fault", "hang", "--what=memory", "--pick=ids:4")
    try:
        await_alerts(pod, "TenureGroupCannotTakeAFault")
    finally:
        pod.cli("fault", "undo")


def test_a_folder_that_is_moved_under_its_host(make_pod, tmp_path):
    pod = make_pod(durability="disk", **SLOW_TO_SUSPECT)
    pod.becomes_whole()
    pod.memories[1].dir.rename(tmp_path / "moved")
    await_alert_of(pod, 1, "TenureDiskFailing")


@pytest.mark.skipif(not can_mount(), reason="it needs a small disk of its own")
def test_a_small_disk_that_history_fills(make_pod, spawn):
    pod = make_pod(shards=5000, **SLOW_TO_SUSPECT)
    memory = pod.memories[4]
    memory.kill()
    memory.wipe()
    memory.dir.mkdir(exist_ok=True)
    script = 'mount -t tmpfs -o size=256m small "$0" && exec "$@"'
    spawn(["unshare", "--mount", "sh", "-c", script, memory.dir, *memory.command])
    pod.becomes_whole()
    alert = "TenureDiskFilling", "s4"
    eventually(lambda: pod.churn(primary=1) and alert in firing([scrape(pod)] * 32), "it fires")


def test_an_archive_that_is_unmounted(formatted, tmp_path):
    archive = tmp_path / "mount/tenure"
    archive.mkdir(parents=True)
    formatted[1].edit("server.toml", "^ram_dir", f'archive_dir = "{archive}"\nram_dir')
    for machine in formatted:
        machine.start_both()
    formatted.await_decisions()
    ca_file = formatted.dir / "ca.pem"
    assert total(scrape(formatted, ca_file), "tenure_memory_archive_failing") == 0
    archive.parent.rename(tmp_path / "unmounted")
    await_alert_of(formatted, 1, "TenureArchiveFailing", ca_file=ca_file)


def test_history_that_is_damaged_on_every_memory(make_pod):
    pod = make_pod(shards=12000, **SLOW_TO_SUSPECT)
    for turn in range(12):
        pod.churn(primary=turn % 2)
    before = scrape(pod)
    pod.rot_everywhere(group=0, position=40_000)

    def is_raised(earlier):
        return "TenureHistoryLost" in {name for name, _ in firing(earlier + [scrape(pod)] * 3)}

    eventually(lambda: is_raised([before]), "it fires")
    eventually(lambda: is_raised([]), "it fires though the loss was found before the first scrape")


def test_a_power_cut_after_which_a_memory_is_given_up(make_pod):
    pod = make_pod(durability="disk", rollbacks=1, replace_after_ms=2000, **SLOW_TO_SUSPECT)
    pod.decided(1)
    pod.cut_power()
    for program in pod.memories[:4] + pod.processes[:1]:
        program.start()
    await_alerts(pod, "TenureResumedOnTrust")


def test_a_process_that_is_cut_off(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.decided(1)
    pod.cli("fault", "cut", "--pick=ids:3")
    await_alert_of(pod, 3, "TenureProcessDown")


def test_a_stranger_at_the_port_of_a_memory_host(pod):
    minutes = []
    for _ in range(14):
        for _ in range(10):
            with connect(pod.json["servers"][1]["grpc"], plus=3) as link:
                link.sendall(b"not of this pod" * 100)
                with contextlib.suppress(ConnectionResetError):
                    while link.recv(4096):
                        pass
        minutes.append(scrape(pod))
    assert ("TenureStrangers", "s1") in firing(minutes)


def test_a_certificate_that_ends_soon(machines, tmp_path):
    ca_file, out = machines.dir / "ca.pem", tmp_path / "short"
    assert "TenureCertificateExpiring" not in dict(firing([scrape(machines, ca_file)] * 2))
    tenure("certificate", "server", "127.0.0.3", "--dir", machines.dir, "--out", out, "--days", 29)
    shutil.copytree(out, machines[1].dir, dirs_exist_ok=True)
    assert "reloaded" in machines[1].reload()
    await_alert_of(machines, 1, "TenureCertificateExpiring", ca_file=ca_file)
