"""`tenure backup` and `tenure restore`, on real pods."""

import json
import os
import re
import resource
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import tenure_pb2 as pb
import tenure_pb2_grpc
from local_pod import (
    LOG_START,
    SLOW_TO_SUSPECT,
    TENURE,
    LocalPod,
    eventually,
    outcomes_of,
    tenure,
    values_of,
)
from ram import give_own_ram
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

    def make(original, after_epoch=0):
        pod = LocalPod(tmp_path / f"restored{len(pods)}")
        pods.append(pod)
        said = tenure("restore", file, "--dir", pod.dir, "--after-epoch", after_epoch).stdout
        pod.up()
        pod.cli("resume", "--confirm")
        pod.first_epoch = int(re.search(r"goes on at epoch (\d+)", said)[1])
        pod.ledger, pod.fresh_tag = original.ledger, original.fresh_tag
        return pod

    yield make
    for pod in pods:
        pod.destroy()


def churn(pod, moves):
    """Enough for several checkpoints. Returns each epoch's values."""
    epochs = [pod.churn(primary=i % 2) for i in range(moves)]
    return {epoch: pod.decided(epoch) for epoch in epochs}


def stretches_in(file):
    """The group, start and end of each, by docs/formats.md. The pod must have had no fork."""
    found, rest = [], file.read_bytes()[16:]
    while rest:
        size = int.from_bytes(rest[8:12], "little")
        part, rest = iter(rest[12 : 12 + size]), rest[12 + size :]
        if varint(part) == 1:
            group, start, forks, length = (varint(part) for _ in range(4))
            assert forks == 0
            found.append((group, start, start + length))
    return found


def varint(bytes):
    byte = next(bytes)
    return byte if byte < 128 else byte - 128 + (varint(bytes) << 7)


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
    first = restore(pod)
    second = restore(pod, first.epoch_now())
    moved, moved_value = first.move(first.shards, primary=2)
    assert outcomes_of(second.read(moved)) == UNAVAILABLE

    first.cli("backup", file)
    third = restore(pod, second.epoch_now())
    assert set(third.decided(epoch)) == {value} and set(third.decided(moved)) == {moved_value}
    assert outcomes_of(third.read(second.epoch_now() + 100_000)) == UNAVAILABLE


def test_a_restore_opens_no_plaintext_port_to_a_network_unasked(pod, file, tmp_path):
    pod.cli("backup", file)
    out, addresses = tmp_path / "out", ",".join(f"192.0.2.{n}" for n in range(1, 6))
    flags = "--out", out, "--addresses", addresses, "--after-epoch", 0
    assert "--allow-plaintext" in tenure("restore", file, *flags, check=False).stderr


def test_sites_that_share_nothing_restore_in_order_by_following_the_refusal(pod, tmp_path):
    here, there, again = tmp_path / "here", tmp_path / "there", LocalPod(tmp_path / "again")
    for site in here, there:
        site.mkdir()
        pod.cli("backup", site / "backup")
    pod.down()
    went_on_at = 0
    for out in "drill", "real":
        command = "restore", here / "backup", "--out", here / out
        assert "give 0" in tenure(*command, check=False).stderr and not (here / out).exists()
        said = tenure(*command, "--after-epoch", went_on_at).stdout
        went_on_at = int(re.search(r"goes on at epoch (\d+)", said)[1])
    shutil.rmtree(here)

    # Every pod is gone, and so is the storage. What the last restore printed is all that is left.
    command = "restore", there / "backup", "--dir", again.dir
    refused = tenure(*command, check=False)
    assert refused.returncode == 2 and not again.dir.exists()
    each_day = int(re.search(r"add (\d+) for each day", refused.stderr)[1])
    assert each_day * pod.shape.epoch_ms >= 24 * 3600e3
    tenure(*command, "--after-epoch", went_on_at + each_day)
    try:
        again.up()
        again.cli("resume", "--confirm")
        assert again.move([0], primary=1)[0] > went_on_at + 364 * each_day
    finally:
        again.destroy()


def test_logs_that_are_cut_short_after_a_restore_are_noticed(pod, file, tmp_path):
    epoch, value = pod.move(pod.shards, primary=1)
    pod.cli("backup", file)
    again = LocalPod(tmp_path / "again")
    again.ledger = pod.ledger
    tenure("restore", file, "--dir", again.dir, "--after-epoch", 0)
    log = again.dir / "servers/0/memory/log-0"
    os.truncate(log, log.stat().st_size - 1)
    try:
        tenure("up", "--dir", again.dir, "--detach", "--after-epoch", 0)
        again.attach()
        said = again.dir / "servers/0/memory.log"
        eventually(lambda: "found=damaged" in said.read_text(), "its host tells of the damage")
        assert "found=damaged" not in (again.dir / "servers/1/memory.log").read_text()
        again.becomes_whole()
        assert set(again.decided(epoch)) == {value}
    finally:
        again.destroy()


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
    pod = make_pod(servers=10, candidates=3, min_copies=1, **SLOW_TO_SUSPECT)
    before = pod.decided(1)
    pod.cli("shards", "--total", 300, "7=9,3")
    for change in ("add", "--count", 3), ("remove", 8, "--force"), ("drain", 3):
        tenure("server", change[0], "--dir", pod.dir, *change[1:])
    pod.processes[8].release(), pod.memories[8].release()
    pod.shards = range(300)
    pod.cli("backup", file)

    again = restore(pod)
    assert not again.ports_open_to_other_pods()
    places = lambda pod: [(s.rack, s.cell, s.standing) for s in pod.status().servers]  # noqa: E731
    assert again.status().timeout_us == pod.status().timeout_us
    assert places(again) == places(pod) and candidates(again, via=12) == candidates(pod)
    assert again.decided(1, range(200), via=12) == before
    assert again.settles()[7][0] == 9
    tenure("server", "undrain", "--dir", again.dir, 3)
    again.move([7], primary=3)


def test_a_removed_server_keeps_its_place_in_the_new_pod_json(make_pod, file, tmp_path):
    pod = make_pod(servers=6, racks=6, **SLOW_TO_SUSPECT)
    tenure("server", "remove", "--dir", pod.dir, 1)
    pod.processes[1].release(), pod.memories[1].release()
    pod.cli("backup", file)
    pod.down()
    tenure("restore", file, "--out", tmp_path / "out", "--after-epoch", 0)
    listed = json.loads((tmp_path / "out/pod.json").read_text())["servers"]
    assert [server["id"] for server in listed] == list(pod.servers)


def test_a_pod_with_the_highest_rack_is_restored(pod, restore, file):
    rack = 2**32 - 1
    newcomers = [{"address": "127.0.0.1:1", "rack": rack}]
    added = pod.call("Change", pb.ChangeRequest(add={"newcomers": newcomers}))
    assert added.verdict == added.DECIDED, added
    eventually(lambda: pod.status().servers[-1].rack == rack, "the pod has the server")
    pod.cli("backup", file)
    assert restore(pod).status().servers[-1].rack == rack


def test_history_that_the_pod_had_lost_stays_lost_and_the_rest_is_kept(make_pod, restore, file):
    pod = make_pod(shards=10000)
    history = churn(pod, 12)
    pod.rot_everywhere(group=0, position=40_000)
    flawed = pod.cli("backup", file, "--json", check=False)
    lost_bytes = json.loads(flawed.stdout)["lost_bytes"]
    assert flawed.returncode == 1 and lost_bytes > 0
    assert f"--accept-lost {lost_bytes}" in flawed.stderr
    pod.cli("backup", file, "--accept-lost", lost_bytes)

    again = restore(pod)
    pod.restart_processes()
    outcomes = [outcomes_of(again.read(epoch, [0])) for epoch in history]
    assert outcomes == [outcomes_of(pod.read(epoch, [0])) for epoch in history]
    assert UNAVAILABLE in outcomes and outcomes[-1] == {pb.OUTCOME_DECIDED}
    again.becomes_whole()
    again.cli("backup", file.with_name("of-the-restored"), "--accept-lost", lost_bytes)


def test_an_old_hole_and_a_memory_that_is_down_stop_no_backup(make_pod, restore, file):
    pod = make_pod(shards=10000)
    churn(pod, 12)
    pod.rot_everywhere(group=0, position=40_000)
    full = file.with_name("full")
    lost_bytes = json.loads(pod.cli("backup", full, "--json", check=False).stdout)["lost_bytes"]
    assert lost_bytes > 0
    pod.memories[4].kill()
    epoch, value = pod.move([0], primary=1)
    unsure = pod.cli("backup", file, "--accept-lost", lost_bytes + 1, "--wait", 10, check=False)
    assert unsure.returncode == 1 and "does not answer may have some" in unsure.stderr
    pod.cli("backup", file, "--since", full, "--accept-lost", lost_bytes, "--wait", 10)
    assert restore(pod).decided(epoch, [0]) == [value]


def test_history_that_is_lost_after_a_restore_is_not_taken_for_given_up(make_pod, restore, file):
    pod = make_pod(shards=10000)
    churn(pod, 12)
    pod.cli("backup", file)
    again = restore(pod)
    again.becomes_whole()
    again.rot_everywhere(group=0, position=40_000)
    flawed = again.cli("backup", file.with_name("next"), check=False)
    assert flawed.returncode == 1 and "--accept-lost" in flawed.stderr


def test_a_pod_is_restored_onto_other_machines(pod, file, tmp_path):
    epoch, value = pod.move(pod.shards, primary=1)
    pod.cli("backup", file)
    pod.down()  # It lends its ports.
    ports = [server["grpc"].rsplit(":", 1)[1] for server in pod.json["servers"]]
    addresses = [f"127.0.0.{2 + i}:{port}" for i, port in enumerate(ports)]
    out = tmp_path / "out"
    tenure("restore", file, "--out", out, "--addresses", ",".join(addresses), "--after-epoch", 0)

    daemons = []
    for config in out.glob("server-*/server.toml"):
        give_own_ram(config)
        for name in "tenure-memory", "tenure-server":
            daemons.append(subprocess.Popen([TENURE.with_name(name), "--config", config]))
    try:
        tenure("begin", "--dir", out, "--after-epoch", 0)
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
    ends = {group: end for group, _, end in stretches_in(full)}
    starts = {group: start for group, start, _ in reversed(stretches_in(second))}
    assert starts == ends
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


def test_an_incremental_backup_fetches_what_its_base_had_to_leave_out(make_pod, restore, file):
    pod = make_pod(shards=10000)
    history = churn(pod, 12)
    pod.down()
    sound = {log: log.read_bytes() for log in pod.dir.glob("servers/*/memory/log-0")}
    pod.up()
    pod.rot_everywhere(group=0, position=40_000)
    full, second = file.with_name("full"), file.with_name("second")
    for flags in [full], [second, "--since", full]:
        flawed = pod.cli("backup", *flags, "--json", check=False)
        assert flawed.returncode == 1 and json.loads(flawed.stdout)["lost_bytes"] > 0

    pod.down()
    for log, contents in sound.items():
        with open(log, "r+b") as rotten:
            rotten.seek(LOG_START + 40_000)
            rotten.write(contents[LOG_START + 40_000 :][:3])
    pod.up()
    pod.cli("backup", file, "--since", second)
    again = restore(pod)
    assert {epoch: again.decided(epoch) for epoch in history} == history


def test_no_backup_goes_on_from_a_chain_that_is_damaged(pod, file):
    full, second = file.with_name("full"), file.with_name("second")
    pod.cli("backup", full)
    pod.cli("backup", second, "--since", full)
    sound = full.read_bytes()
    full.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    assert "take a full backup" in pod.cli("backup", file, "--since", second, check=False).stderr
    pod.cli("backup", file)


def test_a_backup_replaces_only_what_it_holds_itself(make_pod, file):
    pod, other = make_pod(), make_pod()
    kept = lambda: {older.read_bytes() for older in file.parent.glob("*.kept-*")}  # noqa: E731
    file.write_bytes(b"no backup")
    other.cli("backup", file)
    of_other = file.read_bytes()
    for _ in range(2):
        pod.cli("backup", file)
        pod.cli("backup", file.with_name("next"), "--since", file)
        assert kept() == {b"no backup", of_other}
    assert pod.cli("backup", "", check=False).returncode == 2


def test_a_backup_whose_map_may_be_old_is_not_whole(make_pod, file):
    pod = make_pod()
    pod.decided(1)
    pod.move(pod.shards, primary=1)
    for memory in pod.memories:
        resource.prlimit(memory.pid, resource.RLIMIT_FSIZE, (4096, resource.RLIM_INFINITY))
    eventually(lambda: all(s.disk_failing for s in pod.status().servers), "all are full")
    pod.processes[4].kill()
    eventually(lambda: not pod.status().servers[4].process_up, "it is missed")
    pod.decided(1)  # Every group has a leader again.
    flawed = pod.cli("backup", file, "--timeout", 3, "--wait", 0, check=False)
    assert flawed.returncode == 1 and "which may be old" in flawed.stderr
    assert "sound backup" in tenure("restore", file).stdout
    pod.restart_dead()
    eventually(lambda: pod.status().servers[4].process_up, "it is back")
    pod.cli("backup", file, "--timeout", 3)


def test_no_backup_goes_on_from_history_that_a_recovery_took_back(pod, restore, file):
    base, first = file.with_name("base"), file.with_name("first")
    pod.move(pod.shards, primary=1)
    pod.cli("backup", first)
    pod.down()
    copies = {m.dir: m.dir.with_name("copy") for m in pod.memories}
    for original, copy in copies.items():
        shutil.copytree(original, copy)
    pod.up()
    history = churn(pod, 2)
    pod.cli("backup", base)
    pod.cli("backup", file.with_name("second"), "--since", first)

    pod.kill_everything()
    for original, copy in copies.items():
        shutil.rmtree(original)
        copy.rename(original)
    pod.restart_dead()
    eventually(lambda: all(g.needs_recovery for g in pod.status().groups), "all groups refuse")
    pod.cli("recover", "--confirm", "--after-epoch", 0, "--map-is-newest", len(pod.servers))
    failed = pod.cli("backup", file, "--since", base, check=False)
    assert failed.returncode == 1 and "take a full backup" in failed.stderr and not file.exists()

    # Nor does a full one replace that history, or the base of a chain that has it.
    taken_back = base.read_bytes()
    for name in base, first, base, first:
        pod.cli("backup", name)
    assert [older.read_bytes() for older in file.parent.glob("base.kept-*")] == [taken_back]
    file.with_name("second").rename(file)
    again = restore(pod)
    assert {epoch: again.decided(epoch) for epoch in history} == history


def test_a_backup_heeds_no_lock_on_its_folder_and_clears_up_after_killed_ones(pod, file):
    for memory in pod.memories[:3]:
        memory.pause()
    with subprocess.Popen([TENURE, "backup", file.with_name("killed"), "--dir", pod.dir]) as killed:
        drafts = lambda: [draft for draft in file.parent.glob("*.partial") if draft.stat().st_size]
        eventually(drafts, "it has begun")
        killed.kill()
    for memory in pod.memories[:3]:
        memory.resume()
    command = ["flock", "--no-fork", file.parent, TENURE, "backup", file, "--dir", pod.dir]
    subprocess.run(command, check=True, timeout=120)
    assert file.exists() and not drafts()


def test_a_backup_that_goes_on_from_a_link_outlives_it(pod, file):
    pod.cli("backup", file)
    latest, second = file.with_name("latest"), file.with_name("second")
    latest.symlink_to(file.name)
    pod.cli("backup", second, "--since", latest)
    latest.unlink()
    subprocess.run([TENURE, "restore", second], check=True)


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
        refused = tenure(
            "restore", file, "--dir", tmp_path / "new", "--after-epoch", 0, check=False
        )
        assert refused.returncode == 2 and words in refused.stderr
        assert not (tmp_path / "new").exists()


def test_a_standby_does_not_start_once_another_restore_has_run(pod, restore, file, tmp_path):
    pod.cli("backup", file)
    standby = LocalPod(tmp_path / "standby")
    try:
        tenure("restore", file, "--dir", standby.dir, "--after-epoch", 0)
        second = restore(pod)
        epoch, _ = second.move([0], primary=1)
        second.down()
        seen = second.epoch_now()
        assert "--after-epoch" in standby.cli("up", "--detach", check=False).stderr
        assert "--after-epoch" in standby.cli("fault", "undo", check=False).stderr
        refused = standby.cli("up", "--detach", "--after-epoch", seen, check=False)
        assert "`tenure restore` anew" in refused.stderr
    finally:
        standby.destroy()
    third = restore(pod, after_epoch=seen)
    assert third.move([0], primary=2)[0] > seen
    assert outcomes_of(third.read(epoch, [0])) == UNAVAILABLE


def test_the_check_of_a_backup_counts_created_shards(pod, file):
    for _ in range(3):
        tenure("shard", "create", "--dir", pod.dir, "--candidates", "1,2")
    pod.cli("backup", file)
    assert "203 shards" in tenure("restore", file).stdout


def test_an_old_figure_excuses_no_loss_beyond_the_base(make_pod, file):
    pod = make_pod(shards=10000)
    full = file.with_name("full")
    pod.cli("backup", full)
    end = max(end for group, _, end in stretches_in(full) if group == 0)
    churn(pod, 14)
    pod.rot_everywhere(group=0, position=end + 30_000)
    flawed = pod.cli(
        "backup", file, "--since", full, "--accept-lost", 10**9, "--json", check=False
    )
    lost_bytes = json.loads(flawed.stdout)["lost_bytes"]
    assert flawed.returncode == 1 and lost_bytes > 0
    pod.cli("backup", file, "--since", full, "--accept-lost", lost_bytes)


def test_a_pod_of_another_format_is_left_to_its_own_release(file):
    class OldPod(tenure_pb2_grpc.TenureServicer):
        def Ping(self, request, context):
            return pb.PingResponse(ready=True)

        def Status(self, request, context):
            return pb.StatusResponse(record_format=3)

    server = grpc.server(ThreadPoolExecutor(2))
    tenure_pb2_grpc.add_TenureServicer_to_server(OldPod(), server)
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    done = tenure("backup", file, "--server", f"127.0.0.1:{port}", "--token", "any", check=False)
    server.stop(0)
    assert done.returncode == 1 and "writes format 3" in done.stderr and not file.exists()


def test_a_restore_that_another_has_overtaken_does_not_start(pod, restore, file, tmp_path):
    pod.cli("backup", file)
    slow = LocalPod(tmp_path / "slow")
    command = [TENURE, "restore", file, "--out", slow.dir, "--after-epoch", "0"]

    def stop_one_midway():
        shutil.rmtree(slow.dir, ignore_errors=True)
        child = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        while not slow.dir.exists() and child.poll() is None:
            pass
        child.send_signal(signal.SIGSTOP)
        if not (slow.dir / "pod.json").exists():
            return child
        child.kill()
        child.wait()

    with eventually(stop_one_midway, "a restore is held up") as child:
        try:
            restore(pod)
        finally:
            child.send_signal(signal.SIGCONT)
    assert "another restore has been started" in slow.cli("begin", check=False).stderr


def test_a_loser_is_told_the_same_after_a_restore(make_pod, restore, file):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.settles([0])
    epoch = min(pod.read().epochs)
    assert outcomes_of(pod.propose(epoch, {0: (4, 7)})) == {pb.OUTCOME_DECIDED}
    pod.cli("shards", "0=0,1")
    pod.cli("backup", file)
    again = restore(pod)
    again.decided(epoch, [0])
    assert outcomes_of(again.propose(epoch, {0: (4, 7)})) == {pb.OUTCOME_DECIDED}
