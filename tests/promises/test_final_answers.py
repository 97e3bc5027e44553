"""An answer is final, and a command that fails has done nothing."""

import time
from concurrent.futures import ThreadPoolExecutor

import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually
from test_changes import follow_programs, server
from test_shards import ask


def candidates(pod, shards, via=0):
    def read():
        request = pb.GetCandidatesRequest(shards=shards, partial=True)
        found = pod.call("GetCandidates", request, via=via).candidates
        return not any(one.unavailable for one in found) and found

    return eventually(read, "the candidates are read")


def test_the_pod_never_chooses_a_refused_value_itself(make_pod):
    pod = make_pod(candidates=3, **SLOW_TO_SUSPECT)
    ask(pod, "CreateShard", request_id=1, shard=300)
    outsider = min(set(range(5)) - set(candidates(pod, [7])[0].servers))
    for shard, primary, make_it_the_only_candidate in [
        (250, 2, lambda: ask(pod, "CreateShard", request_id=2, shard=250, servers=[2])),
        (7, outsider, lambda: pod.cli("shards", f"7={outsider}")),
    ]:

        def is_refused(epoch):
            request = pb.ProposeRequest(epoch=epoch, shards=[shard], primaries=[primary], tags=[0])
            return pod.call("Propose", request).outcomes == [pb.OUTCOME_REFUSED] and epoch

        epoch = pod.in_time(is_refused, ticks=40)
        make_it_the_only_candidate()
        pod.decided(epoch)
        assert is_refused(epoch)
        assert pod.call("Read", pb.ReadRequest(epoch=epoch, shards=[shard])).primaries != [primary]


def test_a_shard_is_not_vacant_once_its_addition_is_decided(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    for number in range(1000, 1005):
        ask(pod, "CreateShard", request_id=number, shard=number)
    for first in range(200, 350, 5):
        via, shards = first // 5 % 5, range(first, first + 5)
        lists = [{"shard": shard, "servers": [1, 2]} for shard in shards]
        change = pb.ChangeRequest(shards={"total": first + 5, "candidates": lists})
        eventually(
            lambda: pod.call("Change", change, via=via).verdict == pb.ChangeResponse.DECIDED,
            "they are added",
        )
        if first % 2:
            found = candidates(pod, shards, via)
            assert [(one.vacant, one.servers) for one in found] == [(False, [1, 2])] * 5
        else:
            request = pb.ProposeRequest(shards=shards, primaries=[1] * 5, tags=[7] * 5)
            request.epoch, request.at_once = pod.epoch_now() + 2, True
            assert pb.OUTCOME_REFUSED not in pod.call("Propose", request, via=via).outcomes


def test_nor_is_it_at_a_server_that_has_yet_to_get_the_new_map(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    for number in range(1000, 1005):
        ask(pod, "CreateShard", request_id=number, shard=number)
    for shard in range(200, 300):
        change = pb.ChangeRequest(shards={"total": shard + 1})
        eventually(
            lambda: pod.call("Change", change, via=shard % 5).verdict == pb.ChangeResponse.DECIDED,
            "it is added",
        )
        for via in range(shard + 1, shard + 5):
            assert not candidates(pod, [shard], via % 5)[0].vacant


def test_nor_is_its_deletion_there_confirmed_and_lost(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    for shard in range(200, 240):
        change = pb.ChangeRequest(shards={"total": shard + 1})
        eventually(
            lambda: pod.call("Change", change, via=shard % 5).verdict == pb.ChangeResponse.DECIDED,
            "it is added",
        )
        deletion = pb.DeleteShardRequest(shard=shard, born=0)
        eventually(
            lambda: pod.call("DeleteShard", deletion, (shard + 2) % 5).verdict
            == pb.ShardResponse.DECIDED,
            "it is deleted",
        )
    pod.settles()
    assert all(one.vacant for one in candidates(pod, range(200, 240)))


def test_a_total_is_not_decided_while_a_group_cannot_add_its_shards(make_pod):
    pod = make_pod(servers=16, replicas=3, **SLOW_TO_SUSPECT)
    pod.becomes_whole()
    pod.cli("shards", "--total", pod.shape.shards)
    status = eventually(lambda: (now := pod.status()).map_log.memories and now, "the map shows")
    of_map = set(status.map_log.memories)
    spare = max((sorted(set(group.memories) - of_map) for group in status.groups), key=len)[:2]
    for id in spare:
        pod.memories[id].stop()
    change = pb.ChangeRequest(shards={"total": status.shards + 100})
    answer = pod.call("Change", change, timeout=15)
    assert answer.verdict == pb.ChangeResponse.UNAVAILABLE
    for id in spare:
        pod.memories[id].start()
    eventually(lambda: pod.call("Change", change).verdict == answer.DECIDED, "a repeat is decided")
    assert not any(one.vacant for one in candidates(pod, range(status.shards + 100)))


def test_a_mistake_for_a_created_shard_changes_no_other_set(make_pod):
    pod = make_pod(servers=6, racks=6, replicas=3, **SLOW_TO_SUSPECT)
    server(pod, "remove", 5)
    follow_programs(pod)
    created = ask(pod, "CreateShard", request_id=1, servers=[0, 1]).shard
    before = candidates(pod, [3, created])
    failed = pod.cli("shards", "3=2", f"{created}=5", "--force", check=False)
    assert failed.returncode == 1 and "server 5" in failed.stderr
    assert candidates(pod, [3, created]) == before


def test_the_total_passes_created_and_deleted_shards_whose_drawn_servers_are_gone(make_pod):
    pod = make_pod(servers=6, racks=6, shards=4, candidates=1, groups_per_cell=1, **SLOW_TO_SUSPECT)
    made = [ask(pod, "CreateShard", request_id=shard, shard=shard) for shard in (4, 5)]
    ask(pod, "DeleteShard", shard=5, born=made[1].born)
    gone = made[0].set.servers[0]
    home, other = (gone + 1) % 6, (gone + 2) % 6
    pod.cli("shards", f"0-4={home}")
    server(pod, "remove", gone)
    follow_programs(pod)
    said = pod.cli("shards", "--total", 10, f"4={home}", f"5-9={other}").stdout
    assert "were set for 4." in said and "tenure shard create" in said
    found = candidates(pod, range(4, 7), via=home)
    assert [one.servers for one in found] == [[home], [], [other]] and found[1].vacant


def test_the_total_speaks_of_a_shard_that_is_created_while_it_rises(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    assert "shard create" not in pod.cli("shards", "--total", 220).stdout
    with ThreadPoolExecutor() as pool:
        for round, total in enumerate(range(220, 1420, 40), 1):
            command = pool.submit(pod.cli, "shards", "--total", total + 20)
            time.sleep(round * 0.003)
            made = ask(pod, "CreateShard", request_id=round)
            assert ("shard create" in command.result().stdout) or made.shard >= total + 20
            pod.cli("shards", "--total", total + 40)
