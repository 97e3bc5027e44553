"""Requests that are malformed, or merely odd."""

import grpc
import tenure_pb2 as pb
from local_pod import eventually, outcomes_of, values_of


def code_of(pod, name, request):
    try:
        response = pod.call(name, request)
        if name == "Watch":
            next(response)
    except grpc.RpcError as error:
        assert error.details()
        return error.code()
    return grpc.StatusCode.OK


def test_a_malformed_request_fails_whole_and_changes_nothing(pod):
    epoch = pod.epoch_now() + 10

    def proposal(**changes):
        sound = {"epoch": epoch, "shards": [0, 1], "primaries": [1, 1], "tags": [7, 7]}
        return "Propose", pb.ProposeRequest(**(sound | changes), at_once=True)

    for name, request in [
        proposal(primaries=[1]),
        proposal(tags=[7, 7, 7]),
        proposal(lost_through=[1]),
        proposal(shards=[0, len(pod.shards)]),
        proposal(primaries=[1, len(pod.servers)]),
        proposal(primaries=[1, -2]),
        proposal(epoch=0),
        ("Read", pb.ReadRequest(shards=[0, 2**32 - 1])),
        ("Read", pb.ReadRequest(shards=[0] * (2**20 + 1))),
        ("GetCandidates", pb.GetCandidatesRequest(shards=[len(pod.shards)])),
        ("Watch", pb.WatchRequest(groups=[len(pod.groups)])),
        ("Watch", pb.WatchRequest(primary=len(pod.servers), onlooker=True)),
        ("Watch", pb.WatchRequest(groups=[0, 1], resume_after=[1])),
        ("Recover", pb.RecoverRequest(group=len(pod.groups))),
    ]:
        assert code_of(pod, name, request) == grpc.StatusCode.INVALID_ARGUMENT, str(request)[:200]
    assert [tag for _, tag in pod.decided(epoch, [0, 1])] == [0, 0]


def test_65536_entries_are_always_accepted(make_pod):
    pod = make_pod(shards=65_536)
    epoch, value = pod.move(pod.shards, primary=2)
    assert pod.decided(epoch) == [value] * 65_536


def test_empty_requests_repeated_shards_and_the_last_epoch(pod):
    assert not pod.read(shards=[]).outcomes
    assert not pod.call("Propose", pb.ProposeRequest(epoch=pod.epoch_now() + 1)).outcomes

    epoch = pod.epoch_now() + 5
    twice = pb.ProposeRequest(epoch=epoch, shards=[3, 3], primaries=[1, 2], tags=[5, 6])
    pod.ledger.before_proposal(twice)
    first, second = values_of(pod.call("Propose", twice))
    assert [first, second] == pod.decided(epoch, [3, 3])

    assert outcomes_of(pod.read(2**64 - 1)) == {pb.OUTCOME_UNDECIDED}
    assert outcomes_of(pod.propose(2**64 - 1, {0: (1, 1)})) == {pb.OUTCOME_REFUSED}


def test_an_unknown_shard_is_not_called_malformed_by_a_map_that_may_be_old(pod):
    request = pb.ReadRequest(shards=[len(pod.shards)])
    for memory in pod.memories:
        memory.kill()
    assert code_of(pod, "Read", request) == grpc.StatusCode.UNAVAILABLE
    eventually(
        lambda: "there is no shard"
        in pod.cli("read", *request.shards, "--timeout", 2, check=False).stderr,
        "the command tells why it has no answer",
    )
    pod.restart_dead()
    eventually(
        lambda: code_of(pod, "Read", request) == grpc.StatusCode.INVALID_ARGUMENT,
        "it knows that its map is the newest",
    )
