"""Faults on real pods, whose scrapes go through the shipped rules. Each stands for a minute."""

import os
import re
import shutil
import subprocess

import pytest
import tenure_pb2 as pb
from harness import ROOT, channel_to, code_of, metric
from local_pod import SLOW_TO_SUSPECT, TENURE, eventually
from scrapes import firing, scrape, total
from test_changes import server
from test_keys import await_findings
from test_maintenance import keep

SETS_SHORT = "TenureSetsShort", ""


def systemctl_reload(machine):
    """Runs the unit's lines as systemd does: in order, up to the first that fails."""
    unit = (ROOT / "deploy/systemd/tenure-server.service").read_text()
    lines = " && ".join(re.findall(r"^ExecReload=(.*)$", unit, re.M))
    lines = lines.replace("/usr/bin", str(TENURE.parent)).replace(
        "/var/lib/tenure", str(machine.dir)
    )
    env = os.environ | {"MAINPID": str(machine.process.pid)}
    return subprocess.run(lines, shell=True, env=env).returncode == 0


def test_a_failed_systemctl_reload_raises_its_alert_whichever_file_is_unsound(machines):
    def scrape_with(failures):
        samples = scrape(machines, machines.dir / "ca.pem")
        return total(samples, "tenure_reload_failed") == failures and samples

    machine = machines[1]
    for name in "tls.key", "secrets.toml", "server.toml", "pod.toml":
        sound = (machine.dir / name).read_text()
        (machine.dir / name).write_text("unsound")
        assert not systemctl_reload(machine)
        samples = eventually(lambda: scrape_with(1), f"the process knows of {name}")
        assert ("TenureReloadFailed", "s1") in firing([samples] * 7)
        await_findings(machines, "server 1: its last reload failed")
        (machine.dir / name).write_text(sound)
        assert systemctl_reload(machine)
        samples = eventually(lambda: scrape_with(0), "that is over")
    assert ("TenureReloadFailed", "s1") not in firing([samples] * 7)


def test_a_process_dir_that_cannot_be_written_raises_its_alert_until_it_can(machines):
    def scrape_with(failures):
        samples = scrape(machines, machines.dir / "ca.pem")
        return total(samples, "tenure_process_dir_failing") == failures and samples

    folder = machines[1].dir / "process"
    folder.rename(machines[1].dir / "aside")
    folder.symlink_to("/dev/null")  # Not even root can make a file in that.
    samples = eventually(lambda: scrape_with(1), "a write fails")
    assert ("TenureProcessDirFailing", "s1") in firing([samples] * 7)
    await_findings(machines, "server 1: it cannot write its process_dir (cannot")
    folder.unlink()
    eventually(lambda: scrape_with(0), "that is over")


def test_a_disk_is_still_watched_after_its_hosts_ram_dir_has_been_emptied(machines, tmp_path):
    settings = (machines[1].dir / "server.toml").read_text()
    ram_dir = re.search('ram_dir = "(.*)"', settings)[1]
    shutil.rmtree(shutil.move(ram_dir, f"{ram_dir}.gone"))
    (machines[1].dir / "memory").rename(tmp_path / "away")

    def scrape_when_failing():
        samples = scrape(machines, machines.dir / "ca.pem")
        return total(samples, "tenure_memory_disk_failing") == 1 and samples

    samples = eventually(scrape_when_failing, "the metrics show the failure")
    assert ("TenureDiskFailing", "s1") in firing([samples] * 7)


@pytest.mark.parametrize("what", ["machine", "process", "memory"])
def test_what_restarts_every_four_minutes_raises_an_alert(make_pod, what):
    pod = make_pod(**SLOW_TO_SUSPECT)
    programs = [pod.processes[2]] * (what != "memory") + [pod.memories[2]] * (what != "process")

    def scrape_when_up():
        samples = scrape(pod)
        return total(samples, "tenure_memory_up") == 5 and samples

    def restart():
        before = eventually(scrape_when_up, "all are up")
        for program in programs:
            program.kill()
        down = scrape(pod)
        if what == "machine":
            for program in "process", "memory":
                for file in pod.ram_dir().glob(f"{program}-2.*"):
                    shutil.rmtree(file) if file.is_dir() else file.unlink()
        pod.restart_dead()
        starts = 'tenure_start_timestamp_seconds{job="tenure",instance="s2",program="memory"}'
        if what == "memory":
            eventually(lambda: scrape(pod).get(starts, 0) > before[starts], "it has started")
        return [down] + [eventually(scrape_when_up, "all are back")] * 3

    minutes = [eventually(scrape_when_up, "all are up")]
    for _ in range(4):
        minutes += restart()

    def blamed(some):
        return [instance for name, instance in firing(some) if name == "TenureServerKeepsFailing"]

    assert blamed(minutes[:-4]) == [] and blamed(minutes) == ["s2"]


def test_a_storage_daemon_that_keeps_restarting_raises_an_alert(make_pod):
    pod = make_pod(keepalive="true", **SLOW_TO_SUSPECT)

    def run(life):
        list(
            pod.call(
                "KeepAlive", iter([pb.KeepAliveRequest(server=2, ttl_ms=60_000, life=life)]), 2
            )
        )

        def counted():
            samples = scrape(pod)
            found = (
                value
                for name, value in samples.items()
                if re.match("tenure_verdicts_total.*s2.*daemon_", name)
            )
            return sum(found) == life - 1 and samples

        return [eventually(counted, "the restart is counted")] * 4

    minutes = [samples for life in range(1, 6) for samples in run(life)]
    alert = "TenureDaemonKeepsFailing", "s2"
    assert alert not in firing(minutes[:-4]) and alert in firing(minutes)


def test_a_drain_silences_the_alert_only_for_sets_that_lack_its_own_server(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)

    def alerts_with(short, unplanned):
        def counted():
            samples = scrape(pod)
            names = "tenure_group_short_sets", "tenure_group_unplanned_short_sets"
            return [total(samples, name) for name in names] == [short, unplanned] and samples

        return firing([eventually(counted, f"{unplanned} of {short} are unplanned")] * 17)

    pod.becomes_whole()
    pod.cli("shards", "7=0,1,3")
    keep(pod, 7, [0, 1, 3])
    keep(pod, 8, [0, 1, 2, 3])
    server(pod, "drain", 3, "--for", "168h")
    pod.processes[3].kill()
    keep(pod, 7, [0, 1])
    assert SETS_SHORT not in alerts_with(short=2, unplanned=0)
    pod.processes[2].kill()
    assert SETS_SHORT in alerts_with(short=2, unplanned=1)


def test_sets_that_outlast_the_time_of_their_drain_raise_the_alert(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    pod.cli("shards", "7=0,1,3")
    keep(pod, 7, [0, 1, 3])
    server(pod, "drain", 3, "--for", "0")
    keep(pod, 7, [0, 1])
    eventually(lambda: SETS_SHORT in firing([scrape(pod)] * 17), "the alert fires")


def test_a_shard_without_homes_that_is_down_to_one_copy_raises_both_alerts(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    keep(pod, 7, [0, 1, 3])
    keep(pod, 7, [0])
    await_alerts(pod, "TenureLastCopy", "TenureSetsShort", minutes=17)


def await_alerts(pod, *names, minutes=12):
    """Until the pod's present state, if it lasted so long, would raise all of these."""

    def are_raised():
        return set(names) <= {name for name, _ in firing([scrape(pod)] * minutes)}

    eventually(are_raised, f"{names} fire")


def test_a_healthy_pod_raises_none_and_each_further_loss_raises_its_own(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    keep(pod, 7, [0, 4])
    eventually(lambda: not firing([scrape(pod)] * 20), "no alert fires")
    pod.processes[4].kill()
    pod.memories[4].kill()
    await_alerts(pod, "TenureLastCopy", "TenureGroupDegraded", "TenurePodMapDegraded")
    pod.memories[3].kill()
    pod.memories[2].kill()
    await_alerts(pod, "TenurePodMapUnavailable")


def test_a_power_cut_that_needs_a_vouch_raises_its_alert(make_pod):
    pod = make_pod(durability="disk", **SLOW_TO_SUSPECT)
    pod.decided(1)
    pod.cut_power()
    for program in pod.processes[:3] + pod.memories[:3]:
        program.start()
    await_alerts(pod, "TenureGroupAwaitsVouch")


def test_a_storage_daemon_that_never_calls_raises_its_alert(make_pod):
    await_alerts(make_pod(keepalive="true", **SLOW_TO_SUSPECT), "TenureDaemonDown")


def test_the_fourth_stall_of_a_process_raises_an_alert_whoever_judged_each(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.decided(1)
    minutes, others = [scrape(pod)], (0, 1, 2, 4)

    def heard(via):
        return sum(verdict.server == 3 for verdict in pod.status(via).verdicts)

    def counted(via):
        return metric(pod, "tenure_verdicts_undone_total", via)

    for stalls in range(1, 5):
        pod.processes[3].pause()
        eventually(lambda: {*map(heard, others)} == {stalls}, "all have heard of a verdict")
        pod.processes[3].resume()
        eventually(lambda: {*map(counted, others)} == {stalls}, f"all have counted {stalls} stalls")
        minutes += [scrape(pod)] * 4
    alert = "TenureNeedlessFailovers", ""
    assert alert not in firing(minutes[:-4]) and alert in firing(minutes)


def test_callers_without_a_token_raise_an_alert(pod):
    channel, minutes = channel_to(pod.json["servers"][1]["grpc"]), []
    for _ in range(14):
        for _ in range(10):
            code_of(channel, "Ping", token="one that was retired", wait_for_ready=True)
        minutes.append(scrape(pod))
    assert ("TenureStrangers", "s1") in firing(minutes)
