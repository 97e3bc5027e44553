"""Candidates as the set of copies that are in sync, on real pods."""

import grpc
import pytest
import tenure
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually
from tenure import NO_PRIMARY, NewCandidates, Outcome, Value, Verdict

SHARD = 7


@pytest.fixture
def pod(make_pod):
    return make_pod(candidates=2, **SLOW_TO_SUSPECT)


def holder(client):
    """The shard's primary, and an epoch of its tenure."""
    answer = client.read([SHARD], early=True)[0]
    return (answer.value.primary, answer.epoch) if answer.value else (None, 0)


def begin_run(client, server):
    with tenure.Primaries(client, primary=server) as table:
        table.wait_for(timeout=PATIENCE_S)


def acting_holder(client):
    """The same, once this client has begun a run of that server."""
    begin_run(client, holder(client)[0])
    return holder(client)


def awaits_holder(client, server):
    eventually(lambda: holder(client)[0] == server, f"server {server} is the primary")
    return holder(client)[1]


def change(client, primary, servers, token, version, **more):
    changes = {SHARD: NewCandidates(servers, token, version)}
    return client.set_candidates(primary, changes, **more)[SHARD]


def strangers_to(pod, client):
    return [server for server in pod.servers if server not in client.candidates([SHARD])[0]]


def test_failovers_follow_the_set_in_its_order_and_never_leave_it(pod, client):
    primary, token = acting_holder(client)
    servers = [primary, *strangers_to(pod, client)[2:0:-1]]
    assert change(client, primary, servers, token, 0) == (Verdict.DECIDED, 1)
    assert client.candidate_sets([SHARD]) == {SHARD: (servers, 1, 0)}
    # After an exit the second might not be eligible, if the third were heard from first.
    pod.processes[primary].pause()
    awaits_holder(client, servers[1])
    for dying, heir in zip(servers[1:], [servers[2], NO_PRIMARY]):
        pod.processes[dying].kill()
        awaits_holder(client, heir)
    pod.processes[servers[1]].start()
    awaits_holder(client, servers[1])


def test_only_the_present_tenure_and_version_count(pod, client):
    primary, token = acting_holder(client)
    other = strangers_to(pod, client)[0]
    begin_run(client, other)
    assert change(client, other, [other], token, 0) == (Verdict.DEPOSED, 0)
    for _ in "sent", "repeated":
        assert change(client, primary, [primary, other], token, 0) == (Verdict.DECIDED, 1)
    assert change(client, primary, [primary], token, 0) == (Verdict.CONFLICT, 1)

    pod.move([SHARD], other)
    pod.restart_processes()
    pod.move([SHARD], primary)
    assert change(client, primary, [primary], token, 1) == (Verdict.DEPOSED, 1)

    def drops():
        return change(client, primary, [primary], holder(client)[1], 1) == (Verdict.DECIDED, 2)

    eventually(drops, "the present tenure changes the set")


def test_a_proposal_for_a_server_that_was_dropped_is_refused(pod, client):
    primary, token = acting_holder(client)
    dropped = client.candidates([SHARD])[0][1]
    assert change(client, primary, [primary], token, 0).verdict == Verdict.DECIDED
    for at_once in False, True:
        epoch = client.coming_epoch() + 2
        answer = client.propose(epoch, {SHARD: Value(dropped, 5)}, at_once=at_once)[0]
        assert answer.outcome == Outcome.REFUSED
        assert pod.decided(epoch, [SHARD]) == [(primary, 0)]


def test_a_server_that_is_promised_the_shard_cannot_be_dropped(pod, client):
    primary, token = acting_holder(client)
    heir = client.candidates([SHARD])[0][1]
    answer = client.propose(pod.epoch_now() + 60, {SHARD: Value(heir, 5)}, at_once=True)[0]
    assert answer.value == (heir, 5)
    assert change(client, primary, [primary], token, 0) == (Verdict.REFUSED, 0)


def test_only_an_admin_overrules_a_primary(pod, client):
    stranger = strangers_to(pod, client)[0]
    addresses = [server["grpc"] for server in pod.json["servers"]]
    with tenure.Client(addresses, token=pod.json["write_token"]) as writer:
        with pytest.raises(tenure.Error) as failure:
            change(writer, 0, [stranger], 0, 0, force=True)
    assert failure.value.code == grpc.StatusCode.PERMISSION_DENIED
    assert change(client, 0, [stranger], 0, 0, force=True) == (Verdict.REFUSED, 0)
    assert change(client, 0, [stranger], 0, 0, force=True, reset=True) == (Verdict.DECIDED, 1)
    awaits_holder(client, stranger)


@pytest.mark.parametrize("servers", [[], [0, 0], [99], list(range(17))])
def test_a_malformed_list_fails_the_call(client, servers):
    begin_run(client, 0)
    with pytest.raises(tenure.Error) as failure:
        change(client, 0, servers, 1, 0)
    assert failure.value.code == grpc.StatusCode.INVALID_ARGUMENT
