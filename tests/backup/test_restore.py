"""`tenure backup` and `tenure restore`, on real pods."""

import json
import re
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, TENURE, LocalPod, eventually, outcomes_of, tenure, values_of
from traffic import HOT_SHARDS, traffic

UNAVAILABLE = {pb.OUTCOME_UNAVAILABLE}


@pytest.fixture
def file(tmp_path):
    return tmp_path / "pod.backup"


@pytest.fixture
def restore(tmp_path, file):
    """Yields a running pod that shares the original's ledger, so that a second value for any
    instance fails the test."""
    pods = []

    def make(original, *flags):
        pod = LocalPod(tmp_path / f"restored{len(pods)}")
        pods.append(pod)
        said = tenure("restore", file, "--dir", pod.dir, *flags).stdout
        pod.up()
        pod.first_epoch = int(re.search(r"goes on at epoch (\d+)", said)[1])
        pod.ledger, pod.fresh_tag = original.ledger, original.fresh_tag
        return pod

    yield make
    for pod in pods:
        pod.destroy()


def churn(pod, moves):
    """Enough for several checkpoints. Returns each epoch's values."""
    epochs = [pod.move(pod.shards, primary=i % 2)[0] for i in range(moves)]
    return {epoch: pod.decided(epoch) for epoch in epochs}


def candidates(pod, via=0):
    answer = pod.call("GetCandidates", pb.GetCandidatesRequest(shards=pod.shards), via)
    return [(list(one.servers), one.version, one.unavailable) for one in answer.candidates]


def test_history_reads_the_same_and_the_original_is_never_contradicted(make_pod, restore, file):
    pod = make_pod(shards=10000)
    churn(pod, 8)
    with traffic(pod):
        early, _ = pod.move([99], primary=3, at_once=True)
        last = min(pod.read().epochs)
        pod.cli("backup", file)
    later, _ = pod.move(pod.shards, primary=2)

    again = restore(pod)
    assert again.shape.pod_id != pod.shape.pod_id and again.json["token"] != pod.json["token"]
    for epoch in range(1, last + 1):
        assert again.decided(epoch, range(0, 10000, 7)) == pod.decided(epoch, range(0, 10000, 7))

    # The original still runs. What it has decided, and will, is closed to the other.
    # Only values that it had decided at once before the backup can be read.
    for epoch in later, max(early, later), pod.epoch_now() + 60, again.first_epoch - 1:
        outcomes = again.read(epoch).outcomes
        kept = [shard for shard in again.shards if outcomes[shard] != pb.OUTCOME_UNAVAILABLE]
        assert [shard for shard in kept if shard >= HOT_SHARDS] == ([99] if epoch == early else [])
        assert not kept or again.decided(epoch, kept) == pod.decided(epoch, kept)
        assert outcomes_of(again.propose(epoch, {100: (4, 1)}, at_once=True)) == UNAVAILABLE
    assert values_of(again.propose(early, {99: (4, 1)}, at_once=True)) == pod.decided(early, [99])
    assert (again.first_epoch - pod.epoch_now()) * pod.shape.epoch_ms > 364 * 24 * 3600e3
    with pytest.raises(grpc.RpcError) as ended:
        for settled in again.watch(from_epoch=last):
            assert settled.epoch < later
    assert ended.value.code() == grpc.StatusCode.DATA_LOSS

    again.decided(again.first_epoch)
    again.move(again.shards, primary=4)
    again.becomes_whole()
    for memory in again.memories:
        memory.restart_empty()
        again.becomes_whole()
    again.restart_processes()
    assert again.decided(last) == pod.decided(last)


def test_each_restore_is_clear_of_all_before_it(pod, restore, file):
    epoch, value = pod.move(pod.shards, primary=1)
    pod.cli("backup", file)
    first, second = restore(pod), restore(pod)
    moved, moved_value = first.move(first.shards, primary=2)
    assert outcomes_of(second.read(moved)) == UNAVAILABLE

    first.cli("backup", file)
    for count in file.parent.glob("*.restores"):
        count.unlink()
    third = restore(pod, "--after-epoch", second.epoch_now())
    assert set(third.decided(epoch)) == {value} and set(third.decided(moved)) == {moved_value}
    assert outcomes_of(third.read(second.epoch_now() + 100_000)) == UNAVAILABLE


def test_a_backup_outlasts_the_death_of_its_server_and_of_leaders(make_pod, restore, file):
    pod = make_pod(shards=10000)
    history = churn(pod, 8)
    for memory in pod.memories[:3]:
        memory.pause()
    with ThreadPoolExecutor() as pool:
        backup = pool.submit(pod.cli, "backup", file)
        eventually(lambda: list(file.parent.glob("*.partial")), "it has begun")
        for program in pod.processes[:4] + pod.memories[:2]:
            program.kill()
        pod.memories[2].resume()
        backup.result()
    again = restore(pod)
    assert {epoch: again.decided(epoch) for epoch in history} == history


def test_backups_during_takeovers_and_refills_have_all_that_had_settled(make_pod, restore, file):
    pod = make_pod(shards=10000)
    history = churn(pod, 8)
    done = threading.Event()

    def back_up_again_and_again():
        while not done.is_set():
            settled = min(pod.read(shards=pod.groups).epochs)
            pod.cli("backup", file)
            through = re.search(r"through epoch (\d+)", tenure("restore", file).stdout)[1]
            assert int(through) >= settled

    with traffic(pod), ThreadPoolExecutor() as pool:
        backups = pool.submit(back_up_again_and_again)
        try:
            for victim in [1, 2, 3, 4] * 2:
                pod.memories[victim].restart_empty()
                for process in pod.processes[1:]:
                    process.restart_empty()
                pod.processes[0].pause()
                pod.settles(via=victim)
                pod.processes[0].resume()
                pod.becomes_whole(via=victim)
        finally:
            done.set()
        backups.result()
    again = restore(pod)
    assert {epoch: again.decided(epoch) for epoch in history} == history


def test_a_changed_pod_map_is_restored(make_pod, restore, file):
    pod = make_pod(servers=10, candidates=3, **SLOW_TO_SUSPECT)
    before = pod.decided(1)
    pod.cli("shards", "--total", 300, "7=9,3")
    for change in ("add", "--count", 3), ("remove", 8), ("drain", 3):
        tenure("server", change[0], "--dir", pod.dir, *change[1:])
    pod.processes[8].release(), pod.memories[8].release()
    pod.shards = range(300)
    pod.cli("backup", file)

    again = restore(pod)
    assert not again.ports_open_to_other_pods()
    places = lambda pod: [(s.rack, s.cell, s.standing) for s in pod.status().servers]  # noqa: E731
    assert places(again) == places(pod) and candidates(again, via=12) == candidates(pod)
    assert again.decided(1, range(200), via=12) == before
    assert again.settles()[7][0] == 9
    tenure("server", "undrain", "--dir", again.dir, 3)
    again.move([7], primary=3)


def test_history_that_the_pod_had_lost_stays_lost_and_the_rest_is_kept(make_pod, restore, file):
    pod = make_pod(shards=10000)
    history = churn(pod, 12)
    pod.rot_everywhere(group=0, position=40_000)
    assert json.loads(pod.cli("backup", file, "--json").stdout)["lost_bytes"] > 0

    again = restore(pod)
    pod.restart_processes()
    outcomes = [outcomes_of(again.read(epoch, [0])) for epoch in history]
    assert outcomes == [outcomes_of(pod.read(epoch, [0])) for epoch in history]
    assert UNAVAILABLE in outcomes and outcomes[-1] == {pb.OUTCOME_DECIDED}
    again.becomes_whole()


def test_a_pod_is_restored_onto_other_machines(pod, file, tmp_path):
    epoch, value = pod.move(pod.shards, primary=1)
    pod.cli("backup", file)
    pod.down()  # It lends its ports.
    ports = [server["grpc"].rsplit(":", 1)[1] for server in pod.json["servers"]]
    addresses = [f"127.0.0.{2 + i}:{port}" for i, port in enumerate(ports)]
    out = tmp_path / "out"
    tenure("restore", file, "--out", out, "--addresses", ",".join(addresses))

    daemons = []
    for config in out.glob("server-*/server.toml"):
        config.write_text(re.sub("ram_dir = .*", 'ram_dir = "ram"', config.read_text()))
        for name in "tenure-memory", "tenure-server":
            daemons.append(subprocess.Popen([TENURE.with_name(name), "--config", config]))
    try:
        again = LocalPod(out)
        again.attach()
        again.ledger = pod.ledger
        assert [server.grpc for server in again.shape.servers] == addresses
        again.settles()
        assert set(values_of(again.read(epoch))) == {value}
    finally:
        for daemon in daemons:
            daemon.kill()
            daemon.wait()


def test_incremental_backups_restore_as_one_and_need_their_bases(make_pod, restore, file):
    pod = make_pod(shards=10000)
    full, second = file.with_name("full"), file.with_name("second")
    history = churn(pod, 8)
    pod.cli("backup", full)
    history |= churn(pod, 1)
    pod.restart_processes()
    pod.cli("backup", second, "--since", full)
    # The restart fails shards over a varying number of times, so the base's size is no yardstick.
    whole = file.with_name("whole")
    pod.cli("backup", whole)
    assert whole.stat().st_size - second.stat().st_size > 0.9 * full.stat().st_size
    history |= churn(pod, 4)
    pod.cli("backup", file, "--since", second)
    again = restore(pod)
    assert {epoch: again.decided(epoch) for epoch in history} == history

    def refusal(done):
        assert done.returncode == 2
        return done.stderr

    assert "is needed" in refusal(pod.cli("backup", full, "--since", file, check=False))
    assert "same folder" in refusal(pod.cli("backup", pod.dir / "x", "--since", file, check=False))
    other = file.with_name("other")
    assert "another pod" in refusal(again.cli("backup", other, "--since", file, check=False))
    sound = full.read_bytes()
    full.write_bytes(sound[:-5] + bytes([sound[-5] ^ 1]) + sound[-4:])
    assert "full is damaged" in refusal(tenure("restore", file, check=False))
    pod.cli("backup", full)
    assert "not the backup that" in refusal(tenure("restore", file, check=False))
    full.unlink()
    assert "needs its base" in refusal(tenure("restore", file, check=False))


def test_no_backup_goes_on_from_history_that_a_recovery_took_back(pod, file):
    base = file.with_name("base")
    pod.move(pod.shards, primary=1)
    pod.down()
    copies = {m.dir: m.dir.with_name("copy") for m in pod.memories}
    for original, copy in copies.items():
        shutil.copytree(original, copy)
    pod.up()
    churn(pod, 2)
    pod.cli("backup", base)

    pod.kill_everything()
    for original, copy in copies.items():
        shutil.rmtree(original)
        copy.rename(original)
    pod.restart_dead()
    eventually(lambda: all(g.needs_recovery for g in pod.status().groups), "all groups refuse")
    pod.cli("recover", "--confirm")
    failed = pod.cli("backup", file, "--since", base, check=False)
    assert failed.returncode == 1 and "take a full backup" in failed.stderr and not file.exists()


def test_a_backup_that_fails_leaves_the_last_one_alone(pod, file):
    pod.cli("backup", file)
    kept = file.read_bytes()
    assert pod.json["token"].encode() not in kept
    denied = pod.cli("backup", file, "--token", pod.json["write_token"], check=False)
    assert denied.returncode != 0 and "admin" in denied.stderr

    for memory in pod.memories[:3]:
        memory.kill()
    failed = pod.cli("backup", file, "--wait", 0, check=False)
    assert failed.returncode == 1 and "group 0 is unavailable" in failed.stderr
    with subprocess.Popen([TENURE, "backup", file, "--dir", pod.dir]) as waiting:
        eventually(lambda: list(file.parent.glob("*.partial")), "it has begun")
        waiting.send_signal(signal.SIGINT)
    assert file.read_bytes() == kept and not list(file.parent.glob("*.partial"))


def test_a_damaged_backup_restores_nothing(pod, file, tmp_path):
    pod.cli("backup", file)
    assert "sound backup" in tenure("restore", file).stdout
    sound = file.read_bytes()
    flipped = lambda at: sound[:at] + bytes([sound[at] ^ 4]) + sound[at + 1 :]  # noqa: E731
    cases = [
        (flipped(0), "not a backup"),
        (flipped(8), "has version 5."),
        (sound + b"x", "damaged"),
    ]
    for at in range(16, len(sound), len(sound) // 15):
        cases += [(flipped(at), "damaged"), (sound[:at], "cut short")]
    for contents, words in cases:
        file.write_bytes(contents)
        refused = tenure("restore", file, "--dir", tmp_path / "new", check=False)
        assert refused.returncode == 2 and words in refused.stderr
        assert not (tmp_path / "new").exists()
