"""The Python client, as pip installs it."""

import itertools
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import pytest
import tenure
import tenure_pb2 as pb
from local_pod import PATIENCE_S, eventually, outcomes_of
from program import Program
from tenure import ChangeResponse, Outcome, Value

HARMS = pytest.mark.parametrize("harm", [Program.kill, Program.pause])


def code_of(call):
    with pytest.raises(tenure.Error) as failure:
        call()
    return failure.value.code


def test_it_proposes_and_reads(pod, client):
    epoch = pod.epoch_now() + 60
    assert client.read([7], epoch=epoch) == [(7, epoch, Outcome.UNDECIDED, None)]
    decided = [(7, epoch, Outcome.DECIDED, Value(3, 42))]
    assert client.propose(epoch, {7: Value(3, 42)}, at_once=True) == decided
    assert client.read([7], epoch=epoch) == decided
    assert client.candidates([7]) == [[]]
    assert client.status().shards == len(pod.shards)


@pytest.mark.parametrize("timeout", [float("inf"), sys.maxsize])
def test_a_timeout_may_be_endless(pod, timeout):
    with tenure.Client.for_dir(pod.dir, timeout=timeout) as client:
        assert client.status().shards == len(pod.shards)
        assert client.candidates([7]) == [[]]
        assert next(client.watch()).epoch > 0
        with tenure.Primaries(client) as table:
            table.wait_for(pod.epoch_now() + 2, timeout)


def test_errors_that_no_other_server_would_mend_are_raised(pod, client):
    assert code_of(lambda: client.read([10**6])) == grpc.StatusCode.INVALID_ARGUMENT
    assert code_of(lambda: next(client.watch(groups=[99]))) == grpc.StatusCode.INVALID_ARGUMENT
    with tenure.Client([pod.json["servers"][0]["grpc"]], token="wrong") as stranger:
        assert code_of(stranger.status) == grpc.StatusCode.UNAUTHENTICATED
    pod.down()
    with tenure.Client.for_dir(pod.dir, timeout=0.2) as hasty:
        assert code_of(hasty.status) == grpc.StatusCode.DEADLINE_EXCEEDED
    client.close()
    assert code_of(client.status) == grpc.StatusCode.CANCELLED


@HARMS
def test_a_call_in_flight_moves_to_the_last_server(pod, client, harm):
    survivor = (client.ping().server + 1) % len(pod.servers)
    epoch = pod.epoch_now() + 10
    with ThreadPoolExecutor(1) as pool:
        proposal = pool.submit(client.propose, epoch, {7: Value(survivor, 1)})
        pod.settles()
        for id in set(pod.servers) - {survivor}:
            harm(pod.processes[id])
        [answer] = proposal.result()
    assert client.ping().server == survivor
    if answer.outcome != Outcome.UNAVAILABLE:
        assert [answer] == client.read([7], epoch=epoch)


@HARMS
def test_a_watch_has_no_gap_and_no_repeat_as_its_servers_go(pod, client, harm):
    last = dict.fromkeys(pod.groups, 0)
    table = {}
    with client.watch(from_epoch=1) as watch:
        for round in pod.servers:
            if round > 0:
                harm(pod.processes[client.ping().server])
            through = pod.epoch_now() + 3
            while min(last.values()) < through:
                settled = next(watch)
                assert settled.epoch == last[settled.group] + 1
                last[settled.group] = settled.epoch
                table.update(settled.values)
    assert list(itertools.islice(watch, 1)) == []
    via = client.ping().server
    for group, epoch in last.items():
        shards = pod.shards[group :: len(pod.groups)]
        assert [table[shard] for shard in shards] == pod.decided(epoch, shards, via)


def test_the_table_of_primaries_follows_a_failover(pod, client):
    with tenure.Primaries(client, stale_after=PATIENCE_S) as table:
        table.wait_for()
        paused = client.ping().server
        pod.processes[paused].pause()

        def moved():
            return paused not in {table.owner(shard).primary for shard in pod.shards}

        eventually(moved, "no shard is left on the paused server")
        owner = table.owner(7)
        assert client.read([7], epoch=owner.epoch)[0].value == (owner.primary, owner.tag)
        assert table.owner(len(pod.shards)) is None


def test_it_changes_the_pod_and_its_table_follows(pod, client, monkeypatch):
    with tenure.Primaries(client, stale_after=PATIENCE_S) as table:
        table.wait_for()
        more = {"total": 201, "candidates": [{"shard": 200, "servers": [3]}]}
        assert client.change(tenure.ChangeRequest(shards=more)).verdict == ChangeResponse.DECIDED
        eventually(lambda: (owner := table.owner(200)) and owner.primary == 3, "it has a primary")

    # After a second try the library cannot call a refusal final, so look at what it was told.
    told, allow = [], tenure.calls._allow_for_earlier_try

    def note_verdict(answer):
        told.append(answer.verdict)
        allow(answer)

    monkeypatch.setattr(tenure.calls, "_allow_for_earlier_try", note_verdict)
    refused = client.change(tenure.ChangeRequest(remove={"servers": [4]}))
    verdict = told[-1] if told else refused.verdict
    assert verdict == ChangeResponse.REFUSED and "majority" in refused.reason
    assert not client.recover(0).possible


def test_a_change_that_was_overtaken_is_made_again_only_if_it_had_one_try(client, monkeypatch):
    def drain(is_repeat):
        sent = []

        def call(name, request, response):
            if name == "Ping":
                return response(map_version=3)
            sent.append(request.made_on_map)
            if request.made_on_map == 5:
                return response(verdict=ChangeResponse.DECIDED)
            answer = response(verdict=ChangeResponse.UNAVAILABLE, overtaken=True, map_version=5)
            if is_repeat:
                tenure.calls._allow_for_earlier_try(answer)
            return answer

        monkeypatch.setattr(client, "_call", call)
        return client.change(tenure.ChangeRequest(drain={"servers": [2]})).verdict, sent

    assert drain(is_repeat=False) == (ChangeResponse.DECIDED, [3, 5])
    assert drain(is_repeat=True) == (ChangeResponse.UNAVAILABLE, [3])


def test_a_server_that_is_cut_off_gets_a_hedged_request_and_is_left(pod, client):
    lonely = client.ping().server
    pod.cli("fault", "cut", f"--pick=ids:{lonely}", "--what=server")
    eventually(
        lambda: outcomes_of(pod.read(via=lonely)) == {pb.OUTCOME_UNAVAILABLE}, "it is cut off"
    )

    def decided():
        return {answer.outcome for answer in client.read(pod.shards)} == {Outcome.DECIDED}

    eventually(decided, "another server has answered")
    eventually(lambda: client.ping().server != lonely, "the client has moved")


def test_its_types_check(tmp_path):
    package = Path(tenure.__file__).parent
    assert (package / "py.typed").exists()
    config = tmp_path / "mypy.ini"
    config.write_text(
        "[mypy]\nstrict = True\nignore_missing_imports = True\n"
        "[mypy-tenure.tenure_pb2]\nignore_errors = True\n"
    )
    mypy = [sys.executable, "-m", "mypy", "--config-file", config, "--cache-dir", os.devnull]
    subprocess.run([*mypy, package], check=True, env=os.environ | {"PYTHONPATH": ""})
