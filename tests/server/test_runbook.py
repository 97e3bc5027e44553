"""The steps of docs/runbook.md, as it words them, under load. The ledger checks every answer."""

import re
import shlex
import shutil
import subprocess

import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually, tenure
from test_alerts import await_alerts
from test_changes import follow_programs, server
from traffic import traffic


def doctor_says(pod, pattern):
    def found():
        return re.search(pattern, pod.cli("doctor", check=False).stdout)

    return eventually(found, f"doctor says {pattern}")


def logs_of(pod):
    return "".join(log.read_text() for log in pod.dir.rglob("*.log"))


def lose_two_machines_in_a_power_cut(pod):
    with traffic(pod):
        pod.move(pod.shards, primary=1)
        pod.cut_power()
    for program in pod.processes[:3] + pod.memories[:3]:
        program.start()
    eventually(lambda: all(g.awaiting_vouch for g in pod.status().groups), "every group waits")
    eventually(lambda: pod.status().map_log.awaiting_vouch, "so does the map")


def test_the_vouch_that_doctor_prints_and_then_new_machines(make_pod):
    pod = make_pod(durability="disk")
    lose_two_machines_in_a_power_cut(pod)
    printed = doctor_says(pod, r"`tenure (vouch [^`]*)`")[1]
    pod.cli(*shlex.split(printed), "--confirm")
    pod.read_back()
    for gone in 3, 4:
        server(pod, "replace", gone)
    follow_programs(pod)
    doctor_says(pod, "All is well")
    pod.read_back(via=4)


def test_an_operator_who_cannot_vouch_gives_up_the_epochs_in_doubt(make_pod):
    pod = make_pod(durability="disk")
    first = pod.decided(1)
    lose_two_machines_in_a_power_cut(pod)
    for memory in pod.memories[3:]:
        memory.wipe()
    pod.restart_dead()
    eventually(lambda: all(s.memory_up for s in pod.status().servers), "all are back")
    recover = (
        "recover",
        "--without-vouch",
        "--confirm",
        "--after-epoch",
        1,
        "--map-is-newest",
        len(pod.servers),
    )
    eventually(lambda: pod.cli(*recover, check=False).returncode == 0, "it recovers")
    eventually(lambda: pod.cli("read", "0-199", check=False).returncode == 0, "it settles")
    assert pod.decided(1) == first


def test_shards_whose_copies_in_sync_are_gone_for_good(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.move([7], primary=4)
    pod.set_as_primary(7, [4])
    pod.processes[4].kill()
    doctor_says(pod, "no primary")
    pod.cli("shards", "7=1", "--force", "--reset", "--daemons-stopped")
    eventually(lambda: pod.settles([7])[0][0] == 1, "the other copy takes over")


def test_a_forced_set_that_is_refused_says_why_and_what_to_do(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.move([7], primary=4)
    pod.set_as_primary(7, [4, 3])

    def refusal():
        pod.cli("shards", "7=4,3", "--force")
        pod.propose(pod.read(shards=[7]).epochs[0] + 60, {7: (3, pod.fresh_tag())}, at_once=True)
        forced = pod.cli("shards", "7=4", "--force", check=False)
        return forced.returncode == 1 and forced.stderr

    said = eventually(refusal, "the value is still ahead")
    assert "decided at once" in said and "put that server on the list" in said
    pod.cli("shards", "7=3", "--force")


def test_a_larger_disk_and_a_broken_one(make_pod, tmp_path):
    pod = make_pod(durability="disk")
    moved, broken = pod.memories[1:3]
    with traffic(pod):
        pod.move(pod.shards, primary=1)
        moved.stop()
        assert "event=stopped" in (moved.dir.parent / "memory.log").read_text().splitlines()[-1]
        subprocess.run(["cp", "-a", moved.dir, tmp_path / "larger"], check=True)
        shutil.rmtree(moved.dir)
        (tmp_path / "larger").rename(moved.dir)
        moved.start()
        pod.becomes_whole()

        broken.stop()
        broken.wipe()
        broken.start()
        pod.becomes_whole()
        doctor_says(pod, "All is well")
    eventually(lambda: "event=members_changed" in logs_of(pod), "a log says that it votes")
    pod.read_back()


def test_a_proposal_whose_tick_is_beyond_its_timeout_says_so(make_pod):
    pod = make_pod(epoch_ms=1000)
    pod.decided(1)
    done = pod.cli("propose", 7, 1, "--epoch", pod.epoch_now() + 60, "--timeout", 2, check=False)
    assert done.returncode == 1 and "a longer --timeout" in done.stderr


def test_a_longer_timeout_one_server_at_a_time(make_pod):
    pod = make_pod(timeout_ms=500)
    with traffic(pod):
        pod.decided(1)
        pod.cli("fault", "pause", "--pick=ids:3", "--for-ms=2000")
        eventually(lambda: "alive after all" in pod.cli("history").stdout, "history names it")
        settings = pod.dir / "pod.toml"
        settings.write_text(
            re.sub(r"(?m)^timeout_ms = \d+", "timeout_ms = 3000", settings.read_text())
        )
        for id in pod.servers:
            server(pod, "drain", id)
            pod.processes[id].restart_empty()
            server(pod, "undrain", id)
    assert {pod.call("Ping", pb.PingRequest(), id).timeout_ms for id in pod.servers} == {3000}
    pod.read_back()


def test_a_lone_process_is_given_the_map_of_another(make_pod):
    pod = make_pod(servers=8, racks=8)
    pod.move(pod.shards, primary=1)
    server(pod, "add", "--count", 8)
    server(pod, "remove", "1-7")
    follow_programs(pod)
    for program in pod.processes + pod.memories[:8]:
        program.release()
    lone = pod.processes[0]
    lone.wipe()
    lone.start()
    assert set(pod.read(shards=[0]).outcomes) == {pb.OUTCOME_UNAVAILABLE}
    await_alerts(pod, "TenureEpochsNotSettling")

    shutil.copy(pod.processes[8].dir / "map", lone.dir)
    lone.kill()
    lone.start()
    pod.settles()
    pod.read_back()


def test_a_certificates_end_and_an_unsound_file_are_shown(machines):
    machine = machines[0]
    enddate = ["openssl", "x509", "-noout", "-enddate", "-in", machine.dir / "tls.pem"]
    assert subprocess.check_output(enddate, text=True).startswith("notAfter=")
    sound = (machine.dir / "tls.key").read_text()
    (machine.dir / "tls.key").write_text("unsound")
    assert "reload_failed" in machine.reload()
    assert "tls.key" in machine.check().stderr
    (machine.dir / "tls.key").write_text(sound)
    assert "reloaded" in machine.reload()
    tenure("status", "--dir", machines.dir)
