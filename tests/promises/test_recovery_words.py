"""A recovery gives up only what was shown, and asks for what the pod cannot know."""

import json
import resource
import shutil

import grpc
import pytest
from local_pod import SLOW_TO_SUSPECT, eventually, tenure

THREE = {"servers": 3, "racks": 3, "replicas": 3, "groups_per_cell": 1, **SLOW_TO_SUSPECT}
HOUR_MS = 3_600_000


def recover(pod, *flags):
    done = pod.cli("recover", 0, "--json", "--map-is-newest", len(pod.servers), *flags, check=False)
    return json.loads(done.stdout or '[{"possible": false, "done": false, "detail": ""}]')[0]


def answer_with(pod, words, *flags):
    """The first that is possible, or is refused with these words."""

    def ask():
        answer = recover(pod, *flags)
        return (answer["possible"] or words in answer["detail"]) and answer

    return eventually(ask, "the recovery is judged")


def replace_disks(pod, ids):
    for step in "kill", "wipe", "start":
        for id in ids:
            getattr(pod.memories[id], step)()


def leap_an_hour(pod, memories, via):
    far = pod.epoch_now() + HOUR_MS // pod.shape.epoch_ms
    ids = ",".join(map(str, memories))
    pod.cli("fault", "skew", "--what=memory", f"--pick=ids:{ids}", f"--by-ms={HOUR_MS}")
    eventually(lambda: pod.read(shards=[0], via=via).epochs[0] >= far, "the hour has been sealed")


@pytest.mark.parametrize("who_remembers", ["the pod", "the operator's machine"])
def test_a_confirmation_is_held_to_the_last_preview(make_pod, monkeypatch, tmp_path, who_remembers):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "first"))
    pod = make_pod(**THREE | {"servers": 6, "racks": 6})
    epoch, value = pod.move([0], primary=1)
    pod.becomes_whole()
    survivor, *lost = pod.status().groups[0].memories
    replace_disks(pod, lost)
    word = "--after-epoch", 1
    shown = answer_with(pod, "less can be read", *word)["known_through"]
    assert shown >= epoch
    pod.memories[survivor].kill()
    replace_disks(pod, lost)  # The last leader may have refilled them.
    if who_remembers == "the pod":
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "second"))
    else:
        pod.restart_processes()
    for _ in range(2):
        assert not answer_with(pod, "less can be read", "--confirm", *word)["possible"]

    pod.memories[survivor].start()
    eventually(lambda: recover(pod, "--confirm", *word)["done"], "it is recovered")
    assert pod.decided(epoch, [0]) == [value]


def test_a_greater_loss_can_be_confirmed_once_it_has_been_shown(make_pod):
    pod = make_pod(**THREE)
    pod.becomes_whole()
    replace_disks(pod, [1, 2])
    assert answer_with(pod, "less can be read")["known_through"] > 0
    replace_disks(pod, [0, 1, 2])  # The last leader may have refilled the other two.
    assert not answer_with(pod, "less can be read", "--confirm")["possible"]
    assert answer_with(pod, "less can be read")["known_through"] == 0
    eventually(lambda: recover(pod, "--confirm")["done"], "it is recovered")


@pytest.mark.parametrize("leaders", ["keep their files", "lose their files", "stay away"])
def test_epochs_that_fast_clocks_had_settled_are_given_up_after_every_process_has_ended(
    make_pod, leaders
):
    pod = make_pod(**THREE)
    pod.becomes_whole()
    pod.memories[0].kill()
    pod.processes[0].kill()
    pod.cli("fault", "skew", "--what=memory", "--pick=ids:1,2", f"--by-ms={HOUR_MS}")
    far = pod.epoch_now() + HOUR_MS // pod.shape.epoch_ms
    eventually(lambda: pod.read(shards=[0], via=1).epochs[0] >= far, "the hour has been sealed")
    pod.await_kept_watermarks(1)
    for program in pod.memories[1:]:
        program.pause()
    seen = max(far, *(pod.status(via).groups[0].settled_epoch for via in (1, 2)))
    for program in pod.processes[1:] + pod.memories[1:]:
        program.kill()
    for program in pod.memories[1:] + pod.processes[1:] * (leaders != "keep their files"):
        program.wipe()
    pod.restart_dead()
    for via in pod.servers:
        eventually(lambda: pod.status(via).servers[via].memory_up, "every program is back")
    pod.cli("fault", "undo")
    for process in pod.processes:
        process.kill()
    for process in pod.processes[:1] if leaders == "stay away" else pod.processes:
        process.start()

    why = "has settled" if leaders == "keep their files" else "has lost its files"
    refused = answer_with(pod, why, "--confirm")
    assert not refused["possible"] and "--after-epoch" in refused["detail"]
    word = "--confirm", "--after-epoch", seen
    done = eventually(lambda: (answer := recover(pod, *word))["done"] and answer, "it is recovered")
    assert done["lost_through"] > seen + 64
    assert pod.decided(done["lost_through"] + 1, [0])


def test_a_crash_just_after_a_leap_hides_no_epoch(make_pod):
    # Watermarks are written at a beat, so long beats widen the window.
    pod = make_pod(**THREE | {"heartbeat_ms": 400, "timeout_ms": 2000})
    pod.becomes_whole()
    for id in pod.servers:
        pod.await_kept_watermarks(id)
    pod.memories[0].kill()
    far = pod.epoch_now() + HOUR_MS // pod.shape.epoch_ms
    pod.cli("fault", "skew", "--what=memory", "--pick=ids:1,2", f"--by-ms={HOUR_MS}")
    eventually(lambda: pod.read(shards=[0]).epochs[0] >= far, "the hour has been sealed")
    for program in pod.processes:
        program.pause()
    for program in pod.processes + pod.memories[1:]:
        program.kill()
    for memory in pod.memories[1:]:
        memory.wipe()
    pod.cli("fault", "undo")
    pod.attach()
    assert not answer_with(pod, "--after-epoch")["possible"]


def test_a_process_that_cannot_write_its_file_hides_no_leap(make_pod):
    pod = make_pod(**THREE)
    pod.becomes_whole()
    for id in pod.servers:
        pod.await_kept_watermarks(id)
    for process in pod.processes:
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, 0))
    pod.memories[0].kill()
    leap_an_hour(pod, [1, 2], via=0)
    for program in pod.processes + pod.memories[1:]:
        program.kill()
    for memory in pod.memories[1:]:
        memory.wipe()
    pod.cli("fault", "undo")
    pod.attach()
    assert not answer_with(pod, "--after-epoch")["possible"]


@pytest.mark.parametrize("rescuers", ["stay away", "lose their files"])
def test_the_epochs_of_a_rescuer_from_another_cell_are_asked_for(make_pod, rescuers):
    pod = make_pod(**THREE | {"servers": 11})
    pod.becomes_whole()
    status = pod.status()
    home = [server.id for server in status.servers if server.cell == status.groups[0].cell]
    away, lost = sorted(set(pod.servers) - set(home)), status.groups[0].memories[:2]
    pod.await_kept_watermarks(home[0])
    for id in home:
        pod.processes[id].kill()
    for id in set(home) - set(lost):
        pod.memories[id].kill()
    leap_an_hour(pod, lost, via=away[0])
    for id in lost:
        pod.memories[id].kill()
        pod.memories[id].wipe()
    seen = pod.epoch_now() + HOUR_MS // pod.shape.epoch_ms + 1
    for id in away:
        pod.processes[id].kill()
    for id in away:
        pod.processes[id].wipe()
    pod.lose_reaches(away)
    pod.cli("fault", "undo")
    pod.attach()
    for id in away * (rescuers == "stay away"):
        pod.processes[id].kill()

    assert not answer_with(pod, "is silent or has lost its files", "--confirm")["possible"]
    word = "--confirm", "--after-epoch", seen
    done = eventually(lambda: (answer := recover(pod, *word))["done"] and answer, "it is recovered")
    assert done["lost_through"] > seen + 64
    eventually(lambda: pod.status(home[0]).groups[0].sealed, "it settles again")


@pytest.mark.parametrize("first_process", ["restarts", "runs on"])
def test_clocks_that_nobody_has_timed_are_not_taken_for_right(make_pod, first_process):
    pod = make_pod(**THREE)
    pod.becomes_whole()
    pod.await_kept_watermarks(0)
    seen, _ = pod.move([0], primary=1)
    lost = pod.memories[1:] + pod.processes[1:]
    for program in lost + pod.processes[:1] * (first_process == "restarts"):
        program.kill()
    for program in lost:
        program.wipe()
    pod.lose_reaches([1, 2])
    pod.restart_dead()
    answer = answer_with(pod, "not behind", "--after-epoch", 0)
    assert answer["possible"] == (first_process == "runs on")
    eventually(lambda: recover(pod, "--confirm", "--after-epoch", seen)["done"], "it is recovered")
    eventually(lambda: pod.status().groups[0].sealed, "it settles again")


def test_a_process_forgets_a_created_shard_that_a_recovery_has_lost(make_pod):
    pod = make_pod(**THREE)
    tenure("shard", "create", "--dir", pod.dir, 200, "--candidates", "1,2")
    pod.settles([0, 200])
    with pytest.raises(grpc.RpcError, match="no shard 300: none has been created"):
        pod.read(shards=[300])
    replace_disks(pod, [0, 1, 2])
    eventually(lambda: recover(pod, "--confirm", "--after-epoch", 0)["done"], "it is recovered")
    eventually(lambda: pod.status().groups[0].sealed, "it settles again")
    with pytest.raises(grpc.RpcError, match="no shard 200"):
        pod.read(shards=[0, 200])


@pytest.mark.parametrize("was_shown_long_ago", [False, True])
def test_a_confirmation_covers_no_group_that_the_preview_left_out(
    make_pod, monkeypatch, tmp_path, was_shown_long_ago
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    pod = make_pod(**THREE | {"servers": 6, "racks": 6, "groups_per_cell": 2})
    pod.becomes_whole()
    first, second = (set(group.memories) for group in pod.status().groups)
    assert len(first - second) >= 2
    replace_disks(pod, first - second)

    def recover_all(*flags):
        words = "--json", "--after-epoch", 0, "--map-is-newest", 6, *flags
        rows = json.loads(pod.cli("recover", *words, check=False).stdout or "[]")
        return {row["group"] for row in rows if row["possible"]}

    assert eventually(recover_all, "a loss is shown") == {0}
    if was_shown_long_ago:
        (notes,) = (tmp_path / "state").rglob("shown-*")
        shutil.copy(notes / "0", notes / "1")
        assert eventually(recover_all, "it is shown again") == {0}
        assert not (notes / "1").read_bytes()
    replace_disks(pod, second - first)
    eventually(lambda: pod.status().groups[1].needs_recovery, "the other refuses too")
    assert eventually(lambda: recover_all("--confirm"), "one is recovered") == {0}
    assert not recover_all("--confirm")
    assert eventually(recover_all, "the other is shown") == {1}
    assert eventually(lambda: recover_all("--confirm"), "it is recovered") == {1}


@pytest.mark.parametrize("machines", ["run on", "restart"])
def test_a_process_dir_that_missed_a_leap_answers_for_no_clock(make_pod, machines):
    """An old image, a disk that hung and one that was read-only all leave the same sound file."""
    pod = make_pod(**THREE)
    pod.becomes_whole()
    for id in pod.servers:
        pod.await_kept_watermarks(id)
    files = [process.dir / "watermarks" for process in pod.processes]
    old = {file: file.read_bytes() for file in files}
    pod.memories[0].kill()
    leap_an_hour(pod, [1, 2], via=0)
    for program in pod.processes + pod.memories[1:]:
        program.kill()
    for memory in pod.memories[1:]:
        memory.wipe()
    for file, contents in old.items():
        file.write_bytes(contents)
    pod.lose_reaches(pod.servers if machines == "restart" else [])
    pod.cli("fault", "undo")
    pod.attach()
    asks_for_the_hour(pod)


def asks_for_the_hour(pod):
    refused = answer_with(pod, "--after-epoch", "--confirm")
    assert not refused["possible"] and "decided twice" in refused["detail"]
    seen = pod.epoch_now() + HOUR_MS // pod.shape.epoch_ms
    word = "--confirm", "--after-epoch", seen
    done = eventually(lambda: (answer := recover(pod, *word))["done"] and answer, "it is recovered")
    assert done["lost_through"] > seen + 64
    eventually(lambda: pod.status().groups[0].sealed, "it settles again")


def test_one_machine_that_has_restarted_is_asked_for_whatever_its_files_say(make_pod):
    pod = make_pod(**THREE)
    for id in pod.servers:
        pod.await_kept_watermarks(id)
    pod.kill_everything()
    pod.lose_reaches([1])
    for memory in pod.memories[1:]:
        memory.wipe()
    pod.restart_dead()
    assert not answer_with(pod, "process 1 is silent or has lost")["possible"]


@pytest.mark.parametrize("processes", ["run on", "restart"])
def test_a_removed_server_is_asked_for_unless_a_later_leader_answers(make_pod, processes):
    pod = make_pod(**THREE | dict(servers=4, groups_per_cell=1))
    pod.becomes_whole()
    survivor, *lost = pod.status().groups[0].memories
    [leaver] = set(pod.servers) - {survivor, *lost}
    assert leaver == 3
    pod.memories[survivor].kill()
    removes = lambda: tenure("server", "remove", leaver, "--dir", pod.dir, check=False)
    eventually(lambda: removes().returncode == 0, "it is removed")
    del pod.processes[leaver], pod.memories[leaver]
    pod.servers = range(3)
    pod.settles()
    for program in [pod.memories[id] for id in lost] + pod.processes * (processes == "restart"):
        program.kill()
    for id in lost:
        pod.memories[id].wipe()
    pod.restart_dead()
    word = ()
    if processes == "restart":
        assert not answer_with(pod, "process 3 is silent", "--confirm")["possible"]
        word = "--after-epoch", pod.epoch_now()
    eventually(lambda: recover(pod, "--confirm", *word)["done"], "it is recovered")


def test_processes_that_restart_on_running_machines_need_no_word(make_pod):
    pod = make_pod(**THREE)
    for id in pod.servers:
        pod.await_kept_watermarks(id)
    pod.kill_everything()
    for program in pod.memories[1:] + pod.processes:
        program.wipe()
    pod.restart_dead()
    eventually(lambda: recover(pod, "--confirm")["done"], "it is recovered")


def test_a_file_from_before_a_recovery_does_not_stop_the_recovered_group(make_pod):
    pod = make_pod(**THREE)
    pod.becomes_whole()
    pod.cli("fault", "skew", "--what=memory", "--pick=ids:1,2", f"--by-ms={HOUR_MS}")
    far = pod.epoch_now() + HOUR_MS // pod.shape.epoch_ms
    eventually(lambda: pod.read(shards=[0], via=1).epochs[0] >= far, "the hour has been sealed")
    pod.await_kept_watermarks(1)
    pod.cli("fault", "undo")
    pod.kill_everything()
    for program in pod.programs():
        if program is not pod.processes[1]:
            program.wipe()
            program.start()
    eventually(lambda: recover(pod, "--confirm", "--after-epoch", 1)["done"], "it is recovered")
    eventually(lambda: pod.status().groups[0].sealed, "it settles again")
    pod.restart_dead()
    pod.settles([0], via=1)
    for id in 0, 2:
        pod.processes[id].kill()
    later = pod.epoch_now() + 20
    eventually(lambda: pod.status(1).groups[0].settled_epoch > later, "it goes on")
