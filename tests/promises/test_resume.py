"""After a loss no shard has a primary, until its data path or an operator has spoken."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually, tenure

NOBODY = -1


def candidates(pod, shard):
    return pod.call("GetCandidates", pb.GetCandidatesRequest(shards=[shard])).candidates[0]


def vacancies(pod):
    return sum(group.shards_without_primary for group in pod.status().groups)


def doctor(pod):
    return " ".join(pod.cli("doctor", check=False).stdout.split())


def recover_from_lost_disks(pod):
    """Returns what the command said."""
    for memory in pod.memories[:3]:
        memory.kill()
    for memory in pod.memories[:3]:
        memory.wipe()
    pod.restart_dead()
    eventually(lambda: all(g.needs_recovery for g in pod.status().groups), "every group refuses")
    said = []

    def recovers():
        said.append(
            pod.cli(
                "recover",
                "--confirm",
                "--after-epoch",
                1,
                "--map-is-newest",
                len(pod.servers),
                check=False,
            )
        )
        return said[-1].returncode == 0

    eventually(recovers, "every group is recovered")
    return "".join(done.stdout for done in said)


def test_one_command_ends_the_wait_of_250000_shards_that_never_had_sets(make_pod):
    pod = make_pod(shards=250_000, candidates=3, **SLOW_TO_SUSPECT)
    pod.settles([7])
    assert "No shard is in doubt" in pod.cli("resume").stdout
    drawn = list(candidates(pod, 7).servers)
    assert "`tenure resume`" in recover_from_lost_disks(pod)
    eventually(lambda: "`tenure resume`" in doctor(pod), "doctor names the command")
    assert pod.cli("resume", check=False).returncode == 1
    eventually(lambda: vacancies(pod) == 250_000, "every shard is withheld")

    done = json.loads(pod.cli("resume", "--confirm", "--json").stdout)
    assert done == {"resumed": 250_000, "left": 0}
    eventually(lambda: vacancies(pod) == 0, "every shard has a primary")
    after = candidates(pod, 7)
    assert (after.version, list(after.servers), after.in_doubt) == (0, drawn, False)


def test_the_command_waits_for_the_lost_epochs_and_its_word_outlasts_the_leaders(pod):
    pod.settles()
    recover_from_lost_disks(pod)
    assert "for 200 shards" in pod.cli("resume", "--confirm").stdout
    pod.restart_processes()
    pod.move(pod.shards, primary=1)
    assert "No shard is in doubt" in pod.cli("resume", "--confirm").stdout


def test_a_restore_names_no_copy_that_a_first_set_dropped(make_pod, restore, tmp_path):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.cli("shards", "0=3,1", "1=2")
    eventually(lambda: [p for p, _ in pod.settles([0, 1])] == [3, 2], "the lists are followed")
    pod.set_as_primary(1, [2, 4])
    pod.settles()
    pod.cli("backup", tmp_path / "backup")
    pod.set_as_primary(0, [1])
    assert candidates(pod, 0).servers == [1]

    restored, said = restore(pod)
    assert "`tenure resume`" in said
    assert set(restored.settles()) == {(NOBODY, 0)}
    refused = restored.cli("resume", "--confirm", check=False)
    assert refused.returncode == 1 and "shard 1 has a set" in refused.stderr
    restored.cli("resume", "2-199", "--confirm")
    assert [primary == NOBODY for primary, _ in restored.settles()] == [True] * 2 + [False] * 198
    restored.cli("shards", "0=1", "--force")
    restored.cli("resume", "0-1", "--confirm", "--force")
    assert restored.settles([0, 1]) == [(1, 0), (2, 0)]
    assert candidates(restored, 1).servers == [2, 4]


def test_a_restored_pod_takes_a_change_after_one_that_changed_nothing(make_pod, restore, tmp_path):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.cli("shards", "0=3,1")
    pod.cli("backup", tmp_path / "backup")
    restored, _ = restore(pod)
    # It begins with an empty change. A second server might not yet know what the first had done.
    only = "--server", restored.json["servers"][0]["grpc"], "--token", restored.json["token"]
    tenure("shards", "0=1", "--force", *only)
    assert candidates(restored, 0).servers == [1]


def test_a_pod_without_sets_refuses_them_and_needs_no_word_after_a_loss(
    make_pod, restore, tmp_path
):
    pod = make_pod(sets=False, **SLOW_TO_SUSPECT)
    request = pb.SetCandidatesRequest(force=True, entries=[{"shard": 7, "servers": [1]}])
    with pytest.raises(grpc.RpcError, match="sets = false"):
        pod.call("SetCandidates", request)
    pod.move(pod.shards, primary=4)
    pod.cli("backup", tmp_path / "backup")

    restored, _ = restore(pod)
    assert NOBODY not in {primary for primary, _ in restored.settles()}
    recover_from_lost_disks(restored)
    assert "No shard is in doubt" in restored.cli("resume").stdout
    eventually(lambda: restored.cli("read", "0-199", check=False).returncode == 0, "it settles")
    assert NOBODY not in {primary for primary, _ in restored.settles()}


def test_a_pod_without_sets_waits_if_it_may_have_lost_an_operators_list(make_pod):
    pod = make_pod(sets=False, **SLOW_TO_SUSPECT)
    pod.cli("shards", "7=1", "--force")
    assert pod.settles([7]) == [(1, 0)]
    recover_from_lost_disks(pod)
    eventually(lambda: vacancies(pod) == 200, "every shard is withheld")
    pod.cli("resume", "--confirm")
    assert pod.settles([7]) == [(1, 0)]


def test_a_server_of_a_pod_without_sets_can_be_replaced(make_pod):
    pod = make_pod(sets=False, **SLOW_TO_SUSPECT)
    pod.becomes_whole()
    tenure("server", "replace", "--dir", pod.dir, 4)
    pod.attach()
    pod.move(pod.shards, primary=4)


def test_a_group_without_a_leader_is_not_taken_to_have_no_created_shards(
    make_pod, restore, tmp_path
):
    pod = make_pod(**SLOW_TO_SUSPECT)
    tenure("shard", "create", "--dir", pod.dir, 200, "--candidates", "0,1,2")
    eventually(lambda: pod.read(shards=[200]).primaries[0] >= 0, "its first epoch has settled")
    pod.set_as_primary(200, [1, 2])
    pod.cli("backup", tmp_path / "backup")
    restored, _ = restore(pod)
    for memory in restored.memories[:3]:
        memory.kill()
    restored.restart_processes()
    for words in ("resume", "--confirm", "--wait", 0), ("watch", 200, "--timeout", 5):
        said = lambda: restored.cli(*words, check=False).stderr
        eventually(lambda: "no leader answers for group" in said(), "it names the silent groups")

    with ThreadPoolExecutor() as pool:
        resume = pool.submit(restored.cli, "resume", "--confirm", check=False)
        time.sleep(1)
        restored.restart_dead()
    assert resume.result().returncode == 1 and "shard 200 has a set" in resume.result().stderr
    restored.cli("resume", "--confirm", "--force")
    assert not candidates(restored, 200).in_doubt


def test_added_shards_leave_a_created_one_alone_though_its_group_is_between_leaders(make_pod):
    pod = make_pod(shards=10, **SLOW_TO_SUSPECT)
    for total in 20, 30, 40:
        tenure("shard", "create", "--dir", pod.dir, total - 8, "--homes", "0,1")
        pod.restart_processes()
        said = pod.cli("shards", "--total", total, f"{total - 10}-{total - 1}=3,4").stdout
        assert "set for 9." in said and "stay as they were" in said
        created, added = candidates(pod, total - 8), candidates(pod, total - 7)
        assert created.servers == created.homes == [0, 1] and added.servers == [3, 4]


def test_a_list_that_is_repeated_after_a_loss_names_no_blank_machine(make_pod, restore, tmp_path):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.cli("shards", "0-1=4,3")
    pod.becomes_whole()
    tenure("server", "replace", "--dir", pod.dir, 4)
    pod.attach()
    pod.cli("backup", tmp_path / "backup")
    restored, _ = restore(pod)
    assert "server 4 was given" in restored.cli("shards", "0=4,3", check=False).stderr
    restored.cli("shards", "0=3", "--force")
    restored.cli("resume", "--confirm", "--force")
    restored.cli("shards", "1-2=3,4")
    assert [candidates(restored, shard).servers for shard in (1, 2)] == [[3, 4]] * 2
    assert restored.settles([0]) == [(3, 0)]


def test_a_created_shard_is_forced_while_another_group_is_down(make_pod):
    pod = make_pod(servers=8, racks=8, replicas=3, groups_per_cell=2, **SLOW_TO_SUSPECT)
    tenure("shard", "create", "--dir", pod.dir, 200, "--candidates", "0,1")
    up, down = (set(group.memories) for group in pod.status().groups)
    of_map = eventually(lambda: pod.status().map_log.memories, "the map's log is reported")
    for id in sorted(down - up, key=lambda id: id in of_map)[:2]:
        pod.memories[id].kill()
    pod.restart_processes()

    def is_forced():
        pod.cli("shards", "200=1", "--force", "--wait", 1, check=False)
        return tenure("shard", "show", "--dir", pod.dir, 200, "--json", check=False).stdout

    eventually(lambda: json.loads(is_forced() or "{}").get("set") == [1], "it has the new set")
