"""With the libraries' defaults, or with bare gRPC, only the present run has a token or changes a set."""

import contextlib
import subprocess
import sys

import grpc
import pytest
import tenure
import tenure_pb2 as pb
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually
from tenure import NewCandidates, Verdict

SERVER, SHARD = 2, 0


@pytest.fixture
def pod(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.move([SHARD], SERVER)
    return pod


@pytest.fixture
def start_run(pod):
    """As the README shows it. Each run has a client of its own, which knows every server."""
    with contextlib.ExitStack() as stack:

        def start(**options):
            client = stack.enter_context(tenure.Client.for_dir(pod.dir))
            table = stack.enter_context(tenure.Primaries(client, primary=SERVER, **options))
            table.wait_for(timeout=PATIENCE_S)
            return client, table

        yield start


def keep(client, servers, token):
    change = NewCandidates(servers, token, client.candidate_sets([SHARD])[SHARD].version)
    return client.set_candidates(SERVER, {SHARD: change})[SHARD].verdict


def test_a_replaced_run_loses_its_tokens_and_cannot_drop_the_copies(start_run):
    told = {}
    old, old_table = start_run(on_tenure=told.__setitem__)
    old_token = old_table.last_known(SHARD).token
    assert keep(old, [SERVER, 0, 1], old_token) == Verdict.DECIDED

    new, new_table = start_run()
    token = new_table.last_known(SHARD).token
    assert token > old_token
    with pytest.raises(tenure.Error, match="a newer run"):
        old_table.join()
    assert old_table.last_known(SHARD) is None and set(told.values()) == {None}
    for known in old_token, token, old.read([SHARD])[0].epoch:
        assert keep(old, [SERVER], known) == Verdict.DEPOSED
    assert keep(new, [SERVER, 0], token) == Verdict.DECIDED


def test_onlookers_get_no_token_and_end_no_run(pod, client, start_run):
    daemon, table = start_run()
    token = table.last_known(SHARD).token
    addresses = [server["grpc"] for server in pod.json["servers"]]
    with tenure.Client(addresses, token=pod.json["read_token"]) as reader:
        for options in {}, {"primary": SERVER, "exclusive": False}:
            with tenure.Primaries(reader, **options) as onlooker:
                onlooker.wait_for(token, PATIENCE_S)
                owner = onlooker.last_known(SHARD)
                assert (owner.primary, owner.token) == (SERVER, None) and owner.since >= token
        with tenure.Primaries(reader, primary=SERVER) as refused:
            with pytest.raises(tenure.Error, match="turn `exclusive` off"):
                refused.join()
    assert keep(daemon, [SERVER], token) == Verdict.DECIDED
    assert keep(client, [SERVER, 0], token) == Verdict.DECIDED


def test_another_client_of_the_program_acts_in_its_run_and_another_program_in_none(
    pod, client, start_run
):
    token = start_run()[1].last_known(SHARD).token
    assert keep(client, [SERVER, 0], token) == Verdict.DECIDED
    program = f"""
import sys, tenure
with tenure.Client.for_dir(sys.argv[1]) as pod:
    pod.set_candidates({SERVER}, {{{SHARD}: tenure.NewCandidates([{SERVER}], {token}, 1)}})
"""
    path = {"PYTHONPATH": ":".join(sys.path)}
    stranger = subprocess.run(
        [sys.executable, "-c", program, pod.dir], env=path, capture_output=True
    )
    assert b"first make a table for that primary" in stranger.stderr
    assert client.candidates([SHARD]) == [[SERVER, 0]]


def test_a_table_for_a_server_that_the_pod_lacks_says_so(client):
    with tenure.Primaries(client, primary=99, stale_after=0) as table:

        def complaint():
            with pytest.raises(tenure.Error) as late:
                table.wait_for(timeout=0)
            return "knows of no server 99" in late.value.message

        eventually(complaint, "it says why it does not fill")


def test_bare_calls_are_told_each_step_to_a_change_of_the_set(pod):
    def refusal(via, **run):
        entry = {"shard": SHARD, "epoch": pod.read(shards=[SHARD]).epochs[0], "servers": [SERVER]}
        request = pb.SetCandidatesRequest(primary=SERVER, entries=[entry], **run)
        try:
            assert pod.call("SetCandidates", request, via).verdicts == [Verdict.DECIDED.value]
        except grpc.RpcError as error:
            return f"{error.code().name}: {error.details()}"

    assert refusal(SERVER).startswith("INVALID_ARGUMENT: only the present run")
    assert "send the changes of server 2 to its own process" in refusal(0, life=7)
    assert refusal(SERVER, life=7).startswith("DATA_LOSS: this process has not seen that run")
    assert refusal(SERVER, life=pod.begin_run(SERVER)) is None


def test_a_replaced_run_stays_deposed_when_its_process_has_restarted(pod):
    lives = pod.begin_run(SERVER), pod.begin_run(SERVER)
    pod.cli("shards", f"{SHARD}={SERVER}")
    pod.processes[SERVER].kill()
    pod.processes[SERVER].start()

    def verdict(life):
        epoch = pod.read(shards=[SHARD]).epochs[0]
        request = pb.SetCandidatesRequest(primary=SERVER, life=life)
        request.entries.add(shard=SHARD, epoch=epoch, version=1, servers=[SERVER])
        return Verdict(pod.call("SetCandidates", request, SERVER).verdicts[0])

    eventually(lambda: verdict(lives[1]) == Verdict.DECIDED, "the present run changes the set")
    assert verdict(lives[0]) == Verdict.DEPOSED


def test_interim_primaries_share_no_token_and_only_the_present_one_changes_the_set(pod):
    def answered(call, is_answer):
        """While its leader changes, a group may give none."""
        return eventually(lambda: is_answer(reply := call()) and [reply], "the group answers")[0]

    def ask(server, life, epoch, servers=()):
        get = pb.GetCandidatesRequest(shards=[SHARD], partial=True)
        listed = answered(
            lambda: pod.call("GetCandidates", get).candidates[0], lambda got: not got.unavailable
        )
        request = pb.SetCandidatesRequest(interim=True, primary=server, life=life)
        request.entries.add(
            shard=SHARD, epoch=epoch, version=listed.version, servers=servers, unchanged=not servers
        )
        return answered(
            lambda: Verdict(pod.call("SetCandidates", request).verdicts[0]),
            lambda verdict: verdict != Verdict.UNAVAILABLE,
        )

    def new_epoch():
        eventually(lambda: pod.settles([SHARD])[0][0] == -1, "the shard has no primary")
        return answered(
            lambda: pod.read(shards=[SHARD]), lambda read: read.outcomes[0] == pb.OUTCOME_DECIDED
        ).epochs[0]

    rival = SERVER + 1
    assert pod.set_as_primary(SHARD, [SERVER, rival]) == Verdict.DECIDED.value
    for server in SERVER, rival:
        pod.processes[server].kill()
    token = new_epoch()
    assert ask(SERVER, 1, token, [SERVER]) == Verdict.DEPOSED
    with pytest.raises(grpc.RpcError, match="`life`"):
        ask(SERVER, None, token)
    eventually(lambda: ask(SERVER, 0, token) == Verdict.DECIDED, "its claim is granted")
    for stranger in (rival, 0), (SERVER, 2):
        assert ask(*stranger, token) == ask(*stranger, token, [rival]) == Verdict.DEPOSED
    assert ask(SERVER, None, token, [SERVER]) == Verdict.DEPOSED
    assert ask(SERVER, 0, token, [rival, SERVER]) == Verdict.DECIDED

    later = new_epoch()
    assert ask(SERVER, 2, later) == Verdict.DECIDED
    assert ask(SERVER, 0, token, [SERVER]) == ask(SERVER, 0, new_epoch()) == Verdict.DEPOSED
    eventually(lambda: ask(rival, 1, new_epoch()) == Verdict.DECIDED, "so is its rival's")
    assert ask(SERVER, 2, later, [SERVER]) == Verdict.DEPOSED
