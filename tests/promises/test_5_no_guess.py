"""Promise 5: without a memory majority the service refuses or delays. It never guesses."""

import json
import os
import random
import subprocess

import grpc
import pytest
import tenure_pb2 as pb
from local_pod import LOG_START, TENURE, eventually, outcomes_of, tenure
from program import Program
from traffic import traffic

UNAVAILABLE = {pb.OUTCOME_UNAVAILABLE}


def refuses(pod, shards, via=0):
    epoch = pod.epoch_now() + 2
    values = dict.fromkeys(shards, (0, pod.fresh_tag()))
    assert outcomes_of(pod.propose(epoch, values, via, at_once=True)) == UNAVAILABLE
    assert outcomes_of(pod.read(epoch, shards, via)) == UNAVAILABLE
    assert outcomes_of(pod.read(0, shards, via)) == UNAVAILABLE


def needs_recovery(pod):
    def says_why():
        return all(group.needs_recovery and group.trouble for group in pod.status().groups)

    eventually(says_why, "every group says why it refuses")
    refuses(pod, pod.shards)


@pytest.mark.parametrize(
    "harm, undo", [(Program.kill, Program.start), (Program.pause, Program.resume)]
)
def test_a_group_without_a_majority_is_unavailable_while_others_carry_on(make_pod, harm, undo):
    pod = make_pod(servers=16, racks=8)
    pod.becomes_whole()
    groups = pod.status().groups
    dead = set(groups[0].memories[:3])
    stricken = {group.id for group in groups if len(dead & set(group.memories)) == 3}
    without = [shard for shard in pod.shards if shard % len(groups) in stricken]
    others = [shard for shard in pod.shards if shard not in without]

    with traffic(pod):
        for id in dead:
            harm(pod.memories[id])
        pod.move(others, primary=groups[-1].memories[0], at_once=True)
        pod.settles(others)
        refuses(pod, without, via=15)
        for id in dead:
            undo(pod.memories[id])
        pod.settles()
    pod.read_back()


def test_blank_memories_are_never_taken_for_a_new_pod(pod):
    for program in pod.programs():
        program.kill()
    for program in pod.programs():
        program.wipe()
        program.start()
    refuses(pod, pod.shards)
    assert outcomes_of(pod.read(1)) == UNAVAILABLE


def test_a_majority_that_forgets_stops_the_pod_until_an_operator_gives_epochs_up(pod):
    kept, kept_value = pod.move(pod.shards, primary=1)
    pod.becomes_whole()
    for id in (3, 4):
        pod.memories[id].kill()
    lost, _ = pod.move(pod.shards, primary=2)
    for program in pod.memories[:3] + pod.processes:
        program.kill()
        program.wipe()
    for program in pod.programs():
        program.start()
    needs_recovery(pod)

    def is_told_why():
        """Processes that have just started may still pass the group to each other."""
        group = pod.status().groups[0]
        return group.needs_recovery and group.trouble in pod.cli("status").stdout

    def is_advised():
        doctor = pod.cli("doctor", check=False)
        assert doctor.returncode == 1
        return "tenure recover" in doctor.stdout

    eventually(is_told_why, "the command gives the group's reason")
    eventually(is_advised, "so does doctor")

    # The map's log lay on the same disks, so the pod may have grown while those two were down.
    assert "--map-is-newest SERVERS" in pod.cli("recover", "--confirm", check=False).stdout
    restart = "server", "undrain", "--dir", pod.dir, 0, "--restart-map"
    assert "--map-is-newest SERVERS" in tenure(*restart, check=False).stderr
    said = tenure(*restart, "--map-is-newest", 5, check=False).stderr
    assert "decided" in said and "`tenure recover`" in said
    needs_recovery(pod)
    eventually(lambda: pod.status().map_log.has_quorum, "the map's log is back")

    # No process has its files, so none knows how far the lost epochs went.
    preview = pod.cli("recover", "--json", "--after-epoch", 1, check=False)
    assert preview.returncode == 1
    for plan in json.loads(preview.stdout):
        assert plan["possible"] and not plan["done"]
        assert kept <= plan["known_through"] < lost <= plan["lost_through"]
    needs_recovery(pod)

    done = json.loads(pod.cli("recover", "--confirm", "--json", "--after-epoch", 1).stdout)
    assert [plan["done"] for plan in done] == [True] * len(pod.groups)
    resumed = max(plan["lost_through"] for plan in done) + 1
    pod.decided(resumed)
    pod.cli("resume", "--confirm")
    pod.becomes_whole()

    pod.restart_processes()
    pod.move(pod.shards, primary=3)
    assert set(pod.decided(kept)) == {kept_value}
    assert outcomes_of(pod.read(lost)) == UNAVAILABLE
    again = pod.propose(lost, dict.fromkeys(pod.shards, (0, pod.fresh_tag())), at_once=True)
    assert pb.OUTCOME_DECIDED not in again.outcomes
    with pytest.raises(grpc.RpcError) as ended:
        for settled in pod.watch(from_epoch=kept):
            assert settled.epoch < lost
    assert ended.value.code() == grpc.StatusCode.DATA_LOSS


def test_a_recovery_calls_no_epoch_known_that_it_has_not_read(make_pod):
    pod = make_pod(servers=3, replicas=3, shards=60_000, epoch_ms=50)
    log, epochs = pod.memories[0].dir / "log-0", []
    while not log.exists() or log.stat().st_size < LOG_START + 9 * 2**20:
        values = {shard: (len(epochs) % 2, random.getrandbits(32)) for shard in pod.shards[::3]}
        epochs.append(pod.epoch_now() + 4)
        pod.propose(epochs[-1], values)
    pod.rot_everywhere(group=0, position=2**20)
    for step in "kill", "wipe", "start":
        for memory in pod.memories[1:]:
            getattr(memory, step)()
    needs_recovery(pod)

    def recover(*flags):
        done = pod.cli("recover", 0, "--map-is-newest", 3, "--after-epoch", 1, *flags, check=False)
        return done.stdout

    eventually(lambda: "have not been read and may be lost" in recover(), "it shows the loss")
    [done] = json.loads(recover("--confirm", "--json"))
    eventually(lambda: "history is lost" in pod.status().groups[0].trouble, "it has read all")
    lost = [
        e for e in range(1, done["known_through"]) if outcomes_of(pod.read(e, [0])) == UNAVAILABLE
    ]
    assert lost
    for epoch in lost:
        assert any(span["first"] <= epoch <= span["last"] for span in done["also_lost"])


def test_a_healthy_group_cannot_be_recovered(pod):
    assert pod.cli("recover", 0, "--confirm", check=False).returncode == 1
    assert "No group needs recovery" in pod.cli("recover", "--confirm").stdout
    for epoch in range(1, pod.epoch_now() + 3):
        pod.decided(epoch)


def test_old_images_are_recovered_only_once_the_refusals_have_been_followed(make_pod):
    pod = make_pod(servers=8, racks=8)
    *imaged, absentee = pod.servers
    pod.processes[absentee].kill()
    pod.memories[absentee].kill()
    tenure("server", "add", "--dir", pod.dir, "--count", 5)
    pod.attach()
    moved = [group.id for group in pod.status().groups if group.cell == 1]
    epoch, value = pod.move(moved, primary=9)
    for program in pod.programs():
        program.release()
    for id in imaged:
        pod.memories[id].wipe()
        pod.processes[id].wipe()
    for id in *imaged, absentee:
        pod.memories[id].start()
        pod.processes[id].start()
    needs_recovery(pod)

    def answers(words, *flags):
        said = pod.cli("recover", "--confirm", "--after-epoch", 1, *flags, check=False).stdout
        assert "recovered. It is known" not in said
        return words in said

    eventually(lambda: answers("--map-is-newest SERVERS"), "it asks for the operator's word")
    eventually(lambda: answers("this pod map has 8", "--map-is-newest", 13), "it is another map")
    restart = "server", "undrain", "--dir", pod.dir, 0, "--restart-map", "--map-is-newest", 13
    assert "start every server that is off" in tenure(*restart, check=False).stderr

    pod.restart_dead()
    eventually(lambda: len(pod.status().servers) == 13, "the newer map gets round")
    recover = "recover", "--confirm", "--map-is-newest", 13, "--after-epoch", 1
    eventually(lambda: pod.cli(*recover, check=False).returncode == 0, "the others are recovered")
    assert set(pod.decided(epoch, moved)) == {value}
    pod.becomes_whole()


def test_a_confirmation_that_is_not_answered_is_not_called_refused(make_pod):
    pod = make_pod(servers=3, replicas=3)
    for memory in pod.memories[:2]:
        memory.kill()
        memory.wipe()
    pod.restart_dead()
    needs_recovery(pod)
    look = "recover", 0, "--map-is-newest", 3, "--after-epoch=0"
    eventually(lambda: "would be" in pod.cli(*look, check=False).stdout, "it is possible")
    keyboard, terminal = os.openpty()
    command = [TENURE, "recover", "--dir", pod.dir, "0", "--map-is-newest", "3", "--after-epoch=0"]
    with subprocess.Popen(command, stdin=terminal, stdout=subprocess.PIPE, text=True) as recover:
        assert any("Refusals may be lost" in line for line in recover.stdout)
        for process in pod.processes:
            process.pause()
        os.write(keyboard, b"lose these epochs\n")
        said = recover.stdout.read()
    os.close(keyboard)
    os.close(terminal)
    assert recover.returncode == 1 and "group 0: may yet be recovered" in said
