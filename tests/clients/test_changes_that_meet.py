"""A change of homes is for one shard and the homes that its caller saw, by every interface."""

import contextlib
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import tenure
from local_pod import CHANNEL_OPTIONS, PATIENCE_S, SLOW_TO_SUSPECT, TENURE, eventually
from tenure import tenure_pb2 as pb
from test_homes import stand_ins

SHARD = 7


@pytest.fixture
def pod(make_pod):
    pod = make_pod(servers=6, racks=6, shards=12, groups=2, **SLOW_TO_SUSPECT)
    pod.cli("shards", "0-11=0,1,2")
    return pod


class Gate(grpc.GenericRpcHandler):
    """Passes calls on to one process, and runs `meanwhile` before the first change of a shard."""

    def __init__(self, channel, meanwhile):
        self._channel, self._waiting = channel, [meanwhile]

    def service(self, details):
        def pass_on(request, _context):
            name = details.method.rpartition("/")[2]
            sets_homes = name == "Change" and pb.ChangeRequest.FromString(request).shards.candidates
            if sets_homes or name == "SetCandidates":
                while self._waiting:
                    self._waiting.pop()()
            metadata = [one for one in details.invocation_metadata if one[0] == "authorization"]
            answer = self._channel.unary_unary(details.method)(request, metadata=metadata)
            if name != "Ping":
                return answer
            ping = pb.PingResponse.FromString(answer)
            ping.ClearField("servers")  # So the caller finds no way round.
            return ping.SerializeToString()

        return grpc.unary_unary_rpc_method_handler(pass_on)


@contextlib.contextmanager
def held_up(pod, meanwhile):
    """Yields an address of the pod."""
    with grpc.insecure_channel(pod.json["servers"][0]["grpc"], CHANNEL_OPTIONS) as channel:
        server = grpc.server(ThreadPoolExecutor(8), [Gate(channel, meanwhile)])
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        try:
            yield f"127.0.0.1:{port}"
        finally:
            server.stop(0).wait()


def command_at(pod, address, *words):
    words = [TENURE, *map(str, words), "--server", address, "--timeout", str(PATIENCE_S)]
    environment = os.environ | {"TENURE_TOKEN": pod.json["token"]}
    return subprocess.run(words, env=environment, capture_output=True, text=True, timeout=120)


def homes_of(shard, servers, **fields):
    return {"candidates": [{"shard": shard, "servers": servers, **fields}]}


def replace_shard(client, homes):
    client.delete_shard(SHARD, client.shard(SHARD).born)
    return client.create_shard(homes, number=SHARD)


def by_command(*words):
    def change(pod, address):
        done = command_at(pod, address, *words)
        return done.returncode == 0, done.stderr

    return change


def by_python(pod, address):
    with tenure.Client([address], token=pod.json["token"], timeout=PATIENCE_S) as client:
        answer = client.change(pb.ChangeRequest(shards=homes_of(SHARD, [3])))
    assert answer.mismatch == (answer.verdict != answer.DECIDED)
    return answer.verdict == answer.DECIDED, answer.reason


def test_a_change_that_was_held_up_is_refused_and_says_why(pod, client):
    writers = by_command("shards", f"{SHARD}=3"), by_command("shard", "move", SHARD, 3), by_python
    for write in writers:
        # The next shard has the same homes, so only its `born` tells it from the last.
        for meanwhile, homes, why in (
            (lambda: replace_shard(client, [0, 1, 2]), [0, 1, 2], "it is another shard"),
            (lambda: pod.cli("shards", f"{SHARD}=4,5"), [4, 5], "has the homes 4,5 now"),
        ):
            pod.cli("shards", f"{SHARD}=0,1,2")
            with held_up(pod, meanwhile) as address:
                is_made, said = write(pod, address)
                assert not is_made and why in said, said
                assert client.homes([SHARD]) == [homes]
                is_made, said = write(pod, address)
                assert is_made and client.homes([SHARD])[0][0] == 3, said


def test_a_rebalance_leaves_the_shards_alone_that_were_changed_after_its_plan(pod, client):
    def meanwhile():
        pod.cli("shards", "0-5=2,1,0")
        replace_shard(client, [0, 1, 2])

    with held_up(pod, meanwhile) as address:
        done = command_at(pod, address, "rebalance", "--copies", "--confirm")
    assert done.returncode == 0 and "It left out" in done.stdout, done.stdout + done.stderr
    homes = client.homes(range(12))
    assert homes[:6] == [[2, 1, 0]] * 6 and homes[SHARD] == [0, 1, 2]
    assert any(max(one) > 2 for one in homes), "it has moved the others"


def test_a_caller_that_names_only_its_map_reaches_no_later_shard_and_can_go_on(pod, client):
    def send(made_on):
        request = pb.ChangeRequest(shards=homes_of(SHARD, [3]), made_on_map=made_on)
        return client.change(request)

    for first_try_is_decided, late_tries in ((False, 1), (True, 2)):
        made_on = client.change(pb.ChangeRequest(shards={})).map_version
        if first_try_is_decided:
            assert send(made_on).verdict == pb.ChangeResponse.DECIDED
        replace_shard(client, [4, 5])
        for _ in range(late_tries):
            late = send(made_on)
            assert late.overtaken and client.homes([SHARD]) == [[4, 5]], late
        assert send(late.map_version).verdict == pb.ChangeResponse.DECIDED
        assert client.homes([SHARD]) == [[3]]


def test_resets_that_were_made_say_so_and_their_repeats_change_nothing(pod, client):
    def force(*entries):
        request = pb.SetCandidatesRequest(force=True, entries=entries)
        return list(client._call("SetCandidates", request, pb.SetCandidatesResponse).verdicts)

    def await_full_sets():
        eventually(lambda: set(map(len, client.candidates(range(12)))) == {3}, "all are refilled")

    decided = pb.SetCandidatesResponse.DECIDED
    with stand_ins(pod, ttl_ms=1500):
        # Each new primary changes its set at once, often before the operator has the verdict.
        for turn in range(6):
            await_full_sets()
            pod.cli("shards", f"0-11={turn % 3}", "--force", "--reset")
        await_full_sets()
    version = client.shard(SHARD).candidates.version
    reset = {"shard": SHARD, "version": version, "servers": [1], "reset": True}
    on_top = {"shard": SHARD, "version": version + 1, "servers": [0], "reset": True}
    assert force(reset, on_top) == [decided] * 2
    made = client.shard(SHARD).candidates
    assert (made.version, made.servers) == (version + 2, [0])
    assert force(reset, on_top) == force(on_top, reset) == [decided] * 2
    assert client.shard(SHARD).candidates.version == made.version


def test_a_reset_of_several_shards_that_fails_says_which_were_reset(pod, client):
    with held_up(pod, lambda: replace_shard(client, [0, 1, 2])) as address:
        done = command_at(pod, address, "shards", f"6,{SHARD}=1", "--force", "--reset")
        assert done.returncode == 1 and f"shard {SHARD} was answered CONFLICT" in done.stderr
        assert "It has not been reset. The shards before it have been reset" in done.stderr
        assert "safe to repeat" not in done.stderr
        assert client.candidates([6, SHARD]) == [[1], [0, 1, 2]]
        assert (
            command_at(pod, address, "shards", f"{SHARD}=1", "--force", "--reset").returncode == 0
        )
    assert client.candidates([SHARD]) == [[1]]
