"""A run's first KeepAlive ends the last run, whether or not the new one has begun to watch."""

import grpc
import pytest
import tenure
import tenure_pb2 as pb
import tenure_pb2_grpc
from local_pod import CHANNEL_OPTIONS, PATIENCE_S, SLOW_TO_SUSPECT, eventually
from tenure import NewCandidates, Verdict

SERVER = 2


@pytest.fixture
def pod(make_pod):
    return make_pod(servers=3, racks=3, replicas=3, keepalive="true", **SLOW_TO_SUSPECT)


def call_as(life):
    return iter([pb.KeepAliveRequest(server=SERVER, ttl_ms=60_000, life=life)])


def start_other_daemons(pod):
    for server in 0, 1:
        request = pb.KeepAliveRequest(server=server, ttl_ms=60_000, life=1)
        next(pod.call("KeepAlive", iter([request]), server))


def a_tenure_in(pod, table):
    def find():
        return next(((s, own.token) for s in pod.shards if (own := table.last_known(s))), None)

    return eventually(find, "the run holds a shard")


def test_the_old_table_ends_and_its_run_changes_no_set(pod, client):
    start_other_daemons(pod)
    with client.keep_alive(SERVER, ttl=30), tenure.Primaries(client, primary=SERVER) as table:
        shard, _ = a_tenure_in(pod, table)
        next(pod.call("KeepAlive", call_as(7), SERVER))
        with pytest.raises(tenure.Error, match="a newer run"):
            table.wait_for(pod.epoch_now() + 20, PATIENCE_S)
        assert table.last_known(shard) is None
        pod.decided(newest := pod.epoch_now() + 4)
        answers = client.set_candidates(SERVER, {shard: NewCandidates([SERVER], newest, 0)})
        assert answers[shard].verdict == Verdict.DEPOSED
    assert next(pod.call("Watch", pb.WatchRequest(primary=SERVER, life=7), SERVER)).settled


def test_a_program_that_leaves_and_calls_again_keeps_its_table(pod, client):
    start_other_daemons(pod)
    with tenure.Primaries(client, primary=SERVER) as table:
        for _ in range(3):
            with client.keep_alive(SERVER, ttl=30) as daemon:
                eventually(lambda: not daemon.error, "it is answered")
                table.wait_for(pod.epoch_now() + 3, PATIENCE_S)


def test_a_bare_daemon_whose_watch_names_no_life_is_not_sent_its_successors_tokens(pod):
    start_other_daemons(pod)
    how = {"metadata": [("authorization", f"Bearer {pod.json['token']}")], "timeout": PATIENCE_S}
    own_shards = pb.WatchRequest(primary=SERVER, early=True, onlooker=True)
    onlooker = pod.call("Watch", own_shards, SERVER)
    with grpc.insecure_channel(pod.json["servers"][SERVER]["grpc"], CHANNEL_OPTIONS) as channel:
        old = tenure_pb2_grpc.TenureStub(channel)
        next(old.KeepAlive(call_as(1), **how))
        eventually(lambda: SERVER in pod.read().primaries, "it has shards")
        pod.decided(pod.epoch_now() + 4)
        watch = old.Watch(own_shards, **how)
        next(watch)
        next(pod.call("KeepAlive", call_as(2), SERVER))
        with pytest.raises(grpc.RpcError, match="a newer run"):
            for response in watch:
                assert not response.failovers
    assert next(r for r in onlooker if any(settled.renewed for settled in r.settled))
