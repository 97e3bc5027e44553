"""The Python library creates and deletes shards, and a server's table follows them."""

import concurrent.futures
import json

import grpc
import pytest
import tenure
import tenure_pb2 as pb
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually
from local_pod import tenure as run_tenure


@pytest.fixture
def pod(make_pod):
    return make_pod(candidates=2, **SLOW_TO_SUSPECT)


def code_of(call, *arguments, **options):
    with pytest.raises(tenure.Error) as failure:
        call(*arguments, **options)
    return failure.value.code


def test_a_primary_gains_a_created_shard_and_loses_a_deleted_one(client):
    with tenure.Primaries(client, primary=3) as table:
        table.wait_for(timeout=PATIENCE_S)
        shard = client.create_shard([3], request_id=7)
        assert shard.is_new and shard.candidates == ([3], 1, 0)
        assert (
            eventually(lambda: table.last_known(shard.number), "it is gained").token >= shard.born
        )
        assert client.create_shard([3], request_id=7)[:2] == shard[:2]
        assert code_of(client.create_shard, number=shard.number) == grpc.StatusCode.ALREADY_EXISTS

        client.delete_shard(shard.number, shard.born)
        eventually(lambda: table.last_known(shard.number) is None, "it is lost")
    assert client.shard(shard.number) is None
    assert code_of(client.create_shard, [3], request_id=7) == grpc.StatusCode.NOT_FOUND
    assert len(client.create_shard().candidates.servers) == 2


def test_a_number_that_no_shard_has_has_no_candidates(client):
    client.delete_shard(500, client.create_shard([3], number=500).born)
    skipped = 500 - client.ping().groups
    assert client.candidates([500, skipped]) == [None, None]
    assert client.candidate_sets([500, skipped]) == {500: None, skipped: None}


def test_a_creation_without_an_answer_tells_how_to_repeat_it(pod, client):
    pod.settles([0])
    for memory in pod.memories[:3]:
        memory.kill()
    with tenure.Client.for_dir(pod.dir, timeout=1) as hasty:
        with pytest.raises(tenure.OutcomeUnknown) as unknown:
            hasty.create_shard(number=500)
    pod.restart_dead()
    pod.settles([0])
    assert client.create_shard(number=500, request_id=unknown.value.request_id).number == 500


@pytest.mark.parametrize("early", [False, True])
def test_nor_has_it_an_owner_though_a_shard_without_a_primary_has(pod, client, early):
    def primaries(table):
        table.wait_for(client.coming_epoch(500) + 3, PATIENCE_S)
        owners = map(table.last_known, (500, 500 - client.ping().groups))
        return [owner and owner.primary for owner in owners]

    def check(primary):
        with tenure.Primaries(client, early=early) as newer:
            assert primaries(older) == primaries(newer) == [primary, None]

    pod.processes[4].kill()
    eventually(lambda: not pod.status().servers[4].process_up, "it is found dead")
    with tenure.Primaries(client, early=early) as older:
        older.wait_for(timeout=PATIENCE_S)
        for candidate, primary in (3, 3), (4, tenure.NO_PRIMARY):
            born = client.create_shard([candidate], number=500).born
            check(primary)
            client.delete_shard(500, born)
            check(None)


def test_a_proposal_just_after_a_creation_is_for_an_epoch_after_the_birth(make_pod):
    pod = make_pod(epoch_ms=3000, **SLOW_TO_SUSPECT)
    with tenure.Client.for_dir(pod.dir) as client:
        pod.settles([0])
        for _ in range(20):
            shard = client.create_shard([1, 2])
            assert client.coming_epoch(shard.number) > shard.born
        shard = client.create_shard([1, 2])
    words = ["propose", shard.number, 2, "--born", shard.born, "--at-once", "--json"]
    [answer] = json.loads(run_tenure(*words, "--dir", pod.dir, check=False).stdout)
    assert answer["epoch"] > shard.born


def test_the_library_draws_another_id_if_a_group_takes_its_first_for_a_forgotten_one(
    make_pod, monkeypatch
):
    pod = make_pod(groups_per_cell=1, **SLOW_TO_SUSPECT)
    pod.settles([0])

    def refuse(id):
        request = pb.CreateShardRequest(request_id=id, shard=0)
        eventually(
            lambda: pod.call("CreateShard", request).verdict == pb.ShardResponse.CONFLICT,
            "it is refused",
        )

    refuse(1)
    refuse(2)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        list(pool.map(refuse, range(3, 3 + 16384)))
    # To the group, the second is like a new id that its filter has by chance.
    monkeypatch.setattr(tenure.client, "new_request_id", iter([1, 2, 3, 4, 5]).__next__)
    with tenure.Client.for_dir(pod.dir) as client:
        assert client.create_shard([3]).primary == 3
        assert code_of(client.create_shard, request_id=1) == grpc.StatusCode.FAILED_PRECONDITION


def test_a_table_hears_of_added_shards_that_have_no_primary(make_pod):
    pod = make_pod(keepalive=True, **SLOW_TO_SUSPECT)
    total = len(pod.shards) + 50
    with tenure.Client.for_dir(pod.dir) as client:
        client.create_shard([3], number=500)
        with tenure.Primaries(client) as table:
            table.wait_for(timeout=PATIENCE_S)
            pod.cli("shards", "--total", total)
            eventually(lambda: all(map(table.last_known, range(total))), "it has them all")
