"""A Serve request that is malformed anywhere does nothing at all."""

import queue
import random

import grpc
import pytest
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT

SERVER = 1


@pytest.fixture
def pod(make_pod):
    return make_pod(candidates=3, **SLOW_TO_SUSPECT)


@pytest.fixture
def serve(pod):
    """Begins a run. Returns the queue of its requests, and its events."""
    queues = []

    def begin(**first):
        queues.append(requests := queue.SimpleQueue())
        hello = {"server": SERVER, "ttl_ms": 60_000, "nonce": random.getrandbits(64)}
        requests.put(pb.ServeRequest(hello=hello, **first))
        responses = pod.call("Serve", iter(requests.get, None), SERVER)
        return requests, (event for response in responses for event in response.events)

    yield begin
    for requests in queues:
        requests.put(None)


def change(held, servers):
    return {"shard": held.shard, "token": held.token, "version": held.version, "servers": servers}


def expect_refusal(events):
    with pytest.raises(grpc.RpcError) as ended:
        list(events)
    assert ended.value.code() == grpc.StatusCode.INVALID_ARGUMENT


def test_a_bad_set_stops_the_good_ones_of_its_request(pod, serve):
    for bad in [], [1, 1], range(17), [1, 1 << 20]:
        requests, events = serve()
        by_group = {}
        while len(by_group) < 2:
            if (event := next(events)).kind == event.GAINED:
                by_group[event.shard % len(pod.groups)] = event
        first, second = (by_group[group] for group in sorted(by_group))
        requests.put(pb.ServeRequest(id=1, changes=[change(first, [SERVER]), change(second, bad)]))
        expect_refusal(events)
        pod.settles()
        [now] = pod.call("GetCandidates", pb.GetCandidatesRequest(shards=[first.shard])).candidates
        assert now.servers == first.servers


def test_a_resume_whose_event_numbers_would_wrap_round_is_refused(pod):
    hello = {"server": SERVER, "ttl_ms": 1000, "resume": bytes([7, 1, 1] + [255] * 9 + [1])}
    expect_refusal(pod.call("Serve", iter([pb.ServeRequest(hello=hello)]), SERVER))


def test_a_bad_first_request_ends_no_other_run(serve):
    requests, events = serve()
    held = next(event for event in events if event.kind == event.GAINED)
    for first in {"releases": [{}]}, {"id": 1, "changes": [change(held, [])]}:
        expect_refusal(serve(**first)[1])
    requests.put(pb.ServeRequest(leaving=True))
    assert all(event.kind != event.LOST_ALL for event in events)
