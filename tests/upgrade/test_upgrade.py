"""docs/upgrades.md, on real daemons of different builds."""

import json
import subprocess
import threading
import time

import pytest
import tenure_pb2 as pb
from local_pod import TENURE, LocalPod, eventually, tenure
from test_careful_changes import TunnelToTheLastRelease, keep
from test_going_home import candidates
from traffic import traffic

THIS = TENURE.parent
NEXT = THIS.parent / "upgrade/next/build/bin"
FIRST = THIS.parent / "upgrade/first/build/bin"
LAST = THIS.parent / "upgrade/last/build/bin"


def run_as(program, release):
    program.command[0] = str(release / program.command[0].rpartition("/")[2])


def restart_as(pod, server, release):
    for program in pod.processes[server], pod.memories[server]:
        program.stop()
        run_as(program, release)
    pod.memories[server].start()
    pod.processes[server].start()
    pod.becomes_whole(via=server)


def has_new_records(pod):
    files = [file for memory in pod.memories for file in memory.dir.rglob("*") if file.is_file()]
    return any(b"format 3" in file.read_bytes() for file in files)


class Laggard(threading.Thread):
    """By how many epochs the slowest group was ever behind, as seen through any server."""

    def __init__(self, pod):
        super().__init__(daemon=True)
        self.pod, self.worst, self.looks, self.ending = pod, 0, 0, False

    def run(self):
        while not self.ending:
            due = self.pod.epoch_now()
            done = self.pod.cli("read", f"0-{len(self.pod.groups) - 1}", "--json", check=False)
            epochs = [answer.get("epoch", 0) for answer in json.loads(done.stdout or "[{}]")]
            self.worst, self.looks = max(self.worst, due - min(epochs)), self.looks + 1
            time.sleep(0.1)


def test_a_pod_under_load_goes_up_and_down_a_release_and_misses_no_epoch(make_pod):
    pod = make_pod(servers=10, epoch_ms=1000, durability="disk")
    first = pod.decided(1)
    laggard = Laggard(pod)
    laggard.start()
    with traffic(pod):
        for release in NEXT, THIS, NEXT:
            for server in pod.servers:
                restart_as(pod, server, release)
                if server == 4:
                    refused = pod.cli("upgrade", check=False)
                    assert refused.returncode == 1 and "another format" in refused.stderr
        assert not has_new_records(pod)
        assert "format 3" in pod.cli("upgrade").stdout
        eventually(lambda: has_new_records(pod), "the new format is written")
        restart_as(pod, 0, NEXT)
    assert laggard.is_alive(), "it has watched throughout"
    laggard.ending = True
    laggard.join()
    assert laggard.looks > 10 and laggard.worst <= 1
    assert pod.decided(1) == first
    pod.read_back()

    process = pod.processes[3]
    process.stop()
    run_as(process, THIS)
    too_old = subprocess.run(process.command, capture_output=True, text=True, timeout=60)
    assert too_old.returncode != 0 and "run a newer one" in too_old.stderr


@pytest.mark.skipif(not FIRST.exists(), reason="the repository has no history to build 0.1.0 from")
def test_a_pod_of_the_first_release_keeps_its_history_through_a_stop_and_a_start(tmp_path):
    pod = LocalPod(tmp_path / "pod")
    flags = ["--servers=10", "--racks=5", "--shards=200", "--durability=disk"]
    subprocess.run([FIRST / "tenure", "up", "--dir", pod.dir, "--detach", *flags], check=True)
    try:
        pod.attach()
        for primary in pod.servers:
            pod.move(pod.shards[primary::3], primary)
        history = {epoch: pod.decided(epoch) for epoch in range(1, pod.epoch_now())}
        subprocess.run([FIRST / "tenure", "down", "--dir", pod.dir], check=True)

        tenure("up", "--dir", pod.dir, "--detach")
        pod.attach()
        assert all(program.command[0].startswith(str(THIS)) for program in pod.programs())
        assert {epoch: pod.decided(epoch) for epoch in history} == history
        pod.move(pod.shards, 1)
    finally:
        pod.destroy()


@pytest.mark.skipif(not LAST.exists(), reason="the repository has no history to build 0.2.0 from")
def test_a_pod_of_the_last_release_rolls_under_load_and_its_backup_restores(tmp_path):
    pod, restored = LocalPod(tmp_path / "pod"), LocalPod(tmp_path / "restored")
    flags = ["--servers=10", "--racks=5", "--shards=200", "--durability=disk", "--epoch-ms=1000"]
    subprocess.run([LAST / "tenure", "up", "--dir", pod.dir, "--detach", *flags], check=True)
    try:
        pod.attach()
        pod.move(pod.shards[::3], 1)
        history = {epoch: pod.decided(epoch) for epoch in range(1, pod.epoch_now())}
        subprocess.run([LAST / "tenure", "backup", tmp_path / "old", "--dir", pod.dir], check=True)
        with traffic(pod):
            for release in THIS, LAST, THIS:
                for server in pod.servers:
                    restart_as(pod, server, release)
                    if server == 4:  # Both releases read what either writes to the pod map.
                        tenure("server", "drain", 9, "--dir", pod.dir)
                        tenure("server", "undrain", 9, "--dir", pod.dir)
            assert "format 2" in pod.cli("upgrade").stdout
            restart_as(pod, 0, THIS)
        assert {epoch: pod.decided(epoch) for epoch in history} == history
        pod.read_back()

        pod.cli("backup", tmp_path / "new", "--since", tmp_path / "old")
        tenure("restore", tmp_path / "new", "--dir", restored.dir, "--after-epoch", pod.epoch_now())
        tenure("up", "--dir", restored.dir, "--detach")
        restored.attach()
        assert {epoch: restored.decided(epoch) for epoch in history} == history
    finally:
        pod.destroy()
        restored.destroy()


@pytest.fixture
def last_pod(tmp_path, request):
    if not LAST.exists():
        pytest.skip("the repository has no history to build 0.2.0 from")
    pod = LocalPod(tmp_path / "pod")
    flags = ["--servers=6", "--racks=6", "--shards=50", "--durability=disk"]
    flags.append(f"--timeout-ms={getattr(request, 'param', 1500)}")
    subprocess.run([LAST / "tenure", "up", "--dir", pod.dir, "--detach", *flags], check=True)
    try:
        pod.attach()
        yield pod
    finally:
        pod.destroy()


def test_a_pod_with_sets_removes_no_server_while_the_last_release_runs(last_pod):
    pod = last_pod
    keep(pod, 7, [3, 4])
    for server in 1, 2, 3, 4, 5:
        restart_as(pod, server, THIS)
    via = ["--server", pod.json["servers"][2]["grpc"], "--token", pod.json["token"]]
    remove = lambda: tenure("server", "remove", 3, *via, check=False)
    assert "release 0.2.0 runs on server 0" in remove().stderr
    pod.processes[0].stop()
    eventually(lambda: not remove().returncode, "it is removed")


class Tunnel(TunnelToTheLastRelease):
    """Leads to server 2 and no other."""

    hides_versions = False

    def pass_on(self, name, request):
        response = self.pod.call(name, request, via=2)
        if name == "Ping":
            response.ClearField("servers")
        if name == "Status":
            for listed in response.servers:
                listed.grpc = "127.0.0.1:1"
                if self.hides_versions:
                    listed.ClearField("process_version")
        return response

    def run(self, *words):
        via = "--server", self.address, "--token", self.pod.json["token"]
        return tenure(*words, *via, check=False)


@pytest.fixture
def tunnel_to():
    tunnels = []
    yield lambda pod: tunnels.append(Tunnel(pod)) or tunnels[-1]
    for tunnel in tunnels:
        tunnel.grpc.stop(0).wait()


def test_the_last_release_bars_a_removal_though_it_is_out_of_reach(last_pod, tunnel_to):
    pod, tunnel = last_pod, tunnel_to(last_pod)
    keep(pod, 7, [3, 4])
    for server in 1, 2, 3, 4, 5:
        restart_as(pod, server, THIS)
    remove = lambda: tunnel.run("server", "remove", 3)
    assert "release 0.2.0 runs on server 0" in remove().stderr
    restart_as(pod, 0, THIS)
    tunnel.hides_versions = True
    assert "release 0.2.0 may run on" in remove().stderr
    tunnel.hides_versions = False
    eventually(lambda: not remove().returncode, "it is removed")


def test_a_dead_server_is_replaced_only_once_no_leader_runs_the_last_release(last_pod, tmp_path):
    pod = last_pod
    like = ["--like", pod.dir / "servers/2/server.toml", "--out", tmp_path / "new"]
    via = ["--server", pod.json["servers"][2]["grpc"], "--token", pod.json["token"]]

    def refusal():
        done = tenure("server", "replace", 4, *via, *like, check=False)
        return done.stderr if done.returncode else ""

    def servers_refusal():
        answer = pod.call("Change", pb.ChangeRequest(replace={"server": 4}), via=2)
        assert answer.verdict != pb.ChangeResponse.DECIDED
        return answer.reason

    keep(pod, 7, [3, 4])
    restart_as(pod, 2, THIS)
    tenure("server", "drain", 2, "--dir", pod.dir)  # So it leads nothing.
    eventually(lambda: "runs release 0.2.0" in servers_refusal(), "an old leader is a bar")
    via[1] = pod.json["servers"][0]["grpc"]
    assert "release 0.2.0 runs on" in refusal()
    for server in 0, 1, 3, 5:
        restart_as(pod, server, THIS)
    tenure("server", "drain", 4, "--dir", pod.dir)
    eventually(lambda: "still runs" in servers_refusal(), "the old machine is a bar")
    assert "release 0.2.0 runs on server 4" in refusal()

    for program in pod.processes[4], pod.memories[4]:
        program.kill()
        run_as(program, THIS)
    eventually(lambda: not refusal(), "it is replaced")
    assert candidates(pod, 7) == [3]
    pod.memories[4].wipe()
    pod.restart_dead()
    eventually(lambda: "format 2" in pod.cli("upgrade", check=False).stdout, "it is upgraded")


@pytest.mark.skipif(not LAST.exists(), reason="the repository has no history to build 0.2.0 from")
def test_the_last_release_is_asked_for_no_recovery_once_groups_may_have_moved(tmp_path, tunnel_to):
    pod = LocalPod(tmp_path / "pod")
    flags = ["--servers=10", "--racks=5", "--shards=50", "--timeout-ms=1500"]
    subprocess.run([LAST / "tenure", "up", "--dir", pod.dir, "--detach", *flags], check=True)

    def is_refused(*flags):
        done = tenure("recover", 0, "--confirm", "--dir", pod.dir, *flags, check=False)
        return "reads no cell that a group has left" in done.stderr

    try:
        pod.attach()
        assert not is_refused()
        tenure("server", "drain", 9, "--dir", pod.dir)
        eventually(is_refused, "an old process is a bar")
        assert "reads no cell" in tunnel_to(pod).run("recover", 0, "--confirm").stderr
        assert not is_refused("--without-unreadable")
    finally:
        pod.destroy()


@pytest.mark.skipif(not LAST.exists(), reason="the repository has no history to build 0.2.0 from")
def test_a_move_to_a_memory_with_an_archive_leaves_a_relay_of_the_last_release(tmp_path):
    pod = LocalPod(tmp_path / "pod")
    flags = ["--servers=10", "--racks=5", "--shards=50", "--durability=disk", "--timeout-ms=1500"]
    subprocess.run([LAST / "tenure", "up", "--dir", pod.dir, "--detach", *flags], check=True)
    try:
        pod.attach()
        (tmp_path / "archive").mkdir()
        with open(pod.dir / "servers/4/server.toml", "a") as file:
            file.write(f'archive_dir = "{tmp_path}/archive"\n')
        for server in range(4, 10):
            restart_as(pod, server, THIS)

        # Its neighbours are all old.
        pod.processes[4].stop()
        via = ["--server", pod.json["servers"][5]["grpc"], "--token", pod.json["token"]]
        logs = lambda: set(pod.memories[4].dir.rglob("log-*"))
        own = logs()
        tenure("server", "remove", 9, *via, "--wait", 0, check=False)
        eventually(lambda: len(logs() - own) > 1, "groups reach it through a relay")
        pod.processes[4].start()
        tenure("server", "remove", 9, *via, "--wait", 50)
    finally:
        pod.destroy()


def test_a_process_of_the_last_release_stops_in_an_upgraded_pod(last_pod):
    pod, process = last_pod, last_pod.processes[0]
    for server in pod.servers:
        restart_as(pod, server, THIS)
    assert "format 2" in pod.cli("upgrade").stdout
    process.stop()
    run_as(process, LAST)
    for _ in range(2):  # The second time, by what it has kept.
        too_old = subprocess.run(process.command, capture_output=True, text=True, timeout=60)
        assert "run a newer one" in too_old.stdout + too_old.stderr
    pod.settles(via=1)

    run_as(process, THIS)
    process.start()
    pod.becomes_whole()
    assert (
        pod.call("Describe", pb.DescribeRequest()).map
        == pod.call("Describe", pb.DescribeRequest(), via=1).map
    )


@pytest.mark.parametrize("last_pod", [6000], indirect=True)
def test_a_process_of_the_last_release_is_stopped_before_it_claims_a_group(last_pod):
    pod, process = last_pod, last_pod.processes[0]
    for server in pod.servers:
        restart_as(pod, server, THIS)
    assert "format 2" in pod.cli("upgrade").stdout
    process.stop()
    run_as(process, LAST)
    too_old = subprocess.run(process.command, capture_output=True, text=True, timeout=60)
    assert "event=too_old" in too_old.stdout + too_old.stderr
    assert "group=" not in too_old.stdout + too_old.stderr


@pytest.mark.parametrize("last_pod", [6000], indirect=True)
def test_a_process_of_the_last_release_does_no_harm_however_often_it_is_started(last_pod):
    pod, process = last_pod, last_pod.processes[0]
    for server in pod.servers:
        restart_as(pod, server, THIS)
    assert "format 2" in pod.cli("upgrade").stdout
    process.kill()
    run_as(process, LAST)
    eventually(lambda: 0 not in dict(pod.settles(via=1)), "its shards have moved")
    before = pod.settles(via=1)
    for _ in range(10):
        process.wipe()  # As if no run kept the stub.
        too_old = subprocess.run(process.command, capture_output=True, text=True, timeout=60)
        assert "event=too_old" in too_old.stdout + too_old.stderr
        assert "group=" not in too_old.stdout + too_old.stderr
        assert pod.settles(via=1) == before
