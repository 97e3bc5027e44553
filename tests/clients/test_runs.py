"""Two runs of the program that acts as a server never share a token, on real pods."""

import contextlib

import grpc
import pytest
import tenure
import tenure_pb2 as pb
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually

SERVER = 2


@pytest.fixture
def pod(make_pod):
    # Epochs so long that a run which follows another starts in the same one.
    return make_pod(epoch_ms=1000, **SLOW_TO_SUSPECT)


def own_client(pod, token="write_token"):
    address = pod.json["servers"][SERVER]["grpc"]
    return tenure.Client([address], token=pod.json[token], learn_servers=False)


@pytest.fixture
def start_run(pod):
    with contextlib.ExitStack() as stack:

        def start():
            client = stack.enter_context(own_client(pod))
            table = tenure.Primaries(client, primary=SERVER, exclusive=True, stale_after=PATIENCE_S)
            stack.enter_context(table).wait_for(1, PATIENCE_S)
            return table

        yield start


def tokens_of(pod, table):
    return {shard: owner.token for shard in pod.shards if (owner := table.last_known(shard))}


def are_all_newer(tokens, old):
    return tokens.keys() == old.keys() and all(tokens[shard] > old[shard] for shard in old)


def test_a_new_run_shares_no_token_with_the_last_whose_table_ends(pod, start_run):
    old = start_run()
    new = start_run()
    assert tokens_of(pod, old) and are_all_newer(tokens_of(pod, new), tokens_of(pod, old))
    with pytest.raises(tenure.Error) as ended:
        old.wait_for(pod.epoch_now() + 1000, PATIENCE_S)
    assert ended.value.code == grpc.StatusCode.INVALID_ARGUMENT


def test_a_run_begins_again_when_its_process_has_restarted(pod, start_run):
    table = start_run()
    before = tokens_of(pod, table)
    pod.restart_processes()
    table.wait_for(pod.epoch_now() + 3, PATIENCE_S)
    pod.move(list(before), SERVER)

    def has_new_tokens():
        tokens = tokens_of(pod, table)
        return all(tokens.get(shard, 0) > token for shard, token in before.items())

    eventually(has_new_tokens, "its tokens are new")


def watch_with(pod, life):
    return pod.call("Watch", pb.WatchRequest(primary=SERVER, life=life), SERVER)


def test_an_old_run_stays_old_when_its_process_has_restarted(pod):
    for life in (1, 2):
        next(watch_with(pod, life))
    pod.restart_processes()
    pod.decided(pod.epoch_now() + 1)
    with pytest.raises(grpc.RpcError, match="a newer run"):
        next(watch_with(pod, 1))
    assert next(watch_with(pod, 2)).settled


def test_a_watch_that_missed_a_new_tenure_is_sent_it_as_a_failover_too(pod, start_run):
    pod.decided(1)
    shard, token = next(iter(tokens_of(pod, start_run()).items()))
    group = shard % len(pod.status().groups)
    request = pb.WatchRequest(groups=[group], resume_after=[token - 1], early=True)
    response = next(pod.call("Watch", request))
    assert shard in response.settled[0].renewed
    assert response.failovers[0].epoch == token and shard in response.failovers[0].shards


@pytest.mark.parametrize(
    "fields, code",
    [
        ({"primary": SERVER + 1}, grpc.StatusCode.INVALID_ARGUMENT),
        ({}, grpc.StatusCode.INVALID_ARGUMENT),
        ({"primary": SERVER, "from_epoch": 1}, grpc.StatusCode.INVALID_ARGUMENT),
        ({"primary": SERVER, "groups": [0], "resume_after": [1]}, grpc.StatusCode.DATA_LOSS),
    ],
)
def test_a_watch_with_a_life_begins_at_its_own_process_and_not_in_the_past(pod, fields, code):
    with pytest.raises(grpc.RpcError) as refusal:
        next(pod.call("Watch", pb.WatchRequest(life=7, **fields), SERVER))
    assert refusal.value.code() == code


def test_a_reader_cannot_end_the_watches_of_a_run(pod):
    with own_client(pod, "read_token") as client, pytest.raises(tenure.Error) as refusal:
        next(client.watch(primary=SERVER, life=7))
    assert refusal.value.code == grpc.StatusCode.PERMISSION_DENIED
