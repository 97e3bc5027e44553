"""Two runs of the program that acts as a server never share a token, on real pods."""

import contextlib
import json
import subprocess
import sys
import threading
import time

import grpc
import pytest
import tenure
import tenure_pb2 as pb
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, TENURE, eventually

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
            table = tenure.Primaries(client, primary=SERVER, stale_after=PATIENCE_S)
            stack.enter_context(table).wait_for(1, PATIENCE_S)
            return table

        yield start


def tokens_of(pod, table):
    return {shard: owner.token for shard in pod.shards if (owner := table.last_known(shard))}


def are_all_newer(tokens, old):
    return tokens.keys() == old.keys() and all(tokens[shard] > old[shard] for shard in old)


def test_a_new_run_shares_no_token_with_the_last_whose_table_ends(pod, start_run):
    old = start_run()
    old_tokens = tokens_of(pod, old)
    new = start_run()
    assert old_tokens and are_all_newer(tokens_of(pod, new), old_tokens)
    with pytest.raises(tenure.Error) as ended:
        old.wait_for(pod.epoch_now() + 1000, PATIENCE_S)
    assert ended.value.code == grpc.StatusCode.INVALID_ARGUMENT


def test_a_command_that_watches_some_shards_shows_their_new_tenures(pod, start_run, tmp_path):
    shard = min(tokens_of(pod, start_run()))
    out = tmp_path / "watch"
    command = [TENURE, "watch", "--dir", pod.dir, "--json", str(shard)]

    def renewed():
        return [json.loads(line)["renewed"] for line in out.read_text().split("\n")[:-1]]

    with out.open("w") as file, subprocess.Popen(command, stdout=file) as watch:
        try:
            eventually(renewed, "the watch has begun")
            start_run()
            eventually(lambda: [shard] in renewed(), "it shows the new tenure")
            delete = [TENURE, "shard", "delete", str(shard), "--born", "0", "--dir", pod.dir]
            subprocess.run(delete, check=True)
            eventually(lambda: f'"vacant":[{shard}]' in out.read_text(), "and the deletion")
        finally:
            watch.kill()


def test_a_watch_in_plain_text_marks_a_new_token(pod, start_run, tmp_path):
    shard = min(tokens_of(pod, start_run()))
    out = tmp_path / "watch"
    command = [TENURE, "watch", "--dir", pod.dir, str(shard)]
    with out.open("w") as file, subprocess.Popen(command, stdout=file) as watch:
        try:
            eventually(lambda: out.read_text().count("\n") > 1, "the watch has begun")
            assert "new token" not in out.read_text().splitlines()[1]
            start_run()
            eventually(lambda: "new token" in out.read_text(), "it shows the new tenure")
        finally:
            watch.kill()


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


def test_a_run_that_hung_between_its_table_and_its_keep_alive_stays_old(pod, start_run):
    start_run()
    next(watch_with(pod, 2))
    successor = pb.KeepAliveRequest(server=SERVER, ttl_ms=1000, life=3)
    next(pod.call("KeepAlive", iter([successor]), SERVER))
    address = pod.json["servers"][SERVER]["grpc"]
    with own_client(pod) as client, client.keep_alive(SERVER, address=address) as woken:
        eventually(lambda: not woken.error or "a newer run" in str(woken.error), "it is answered")
        assert woken.error
    next(pod.call("KeepAlive", iter([successor]), SERVER))


@pytest.mark.parametrize("old_is_back_first", [True, False])
def test_keep_alives_stay_in_order_when_the_list_of_runs_is_lost(pod, old_is_back_first):
    def call(request):
        response = next(pod.call("KeepAlive", iter([request]), SERVER))
        request.first_stamp = request.first_stamp or response.stamp

    old, new = (pb.KeepAliveRequest(server=SERVER, ttl_ms=1000, life=life) for life in (1, 2))
    call(old)
    call(new)
    pod.processes[SERVER].kill()
    (pod.ram_dir() / f"process-{SERVER}.runs").write_text("damaged")
    pod.processes[SERVER].start()
    if old_is_back_first:
        call(old)
    call(new)
    with pytest.raises(grpc.RpcError, match="a newer run"):
        call(old)
    call(new)


def test_a_forked_worker_does_not_take_the_life_of_its_parent():
    """Or each worker in turn would, and the pod would take them all for one run."""
    program = """
import os, runpy, sys
take_life = runpy.run_path(sys.argv[1])["take_life"]
parents = take_life(0, int)
if os.fork() == 0:
    os._exit(take_life(0, str) == parents)
sys.exit(os.wait()[1] != 0 or take_life(0, str) != parents)
"""
    subprocess.run([sys.executable, "-c", program, tenure.life.__file__], check=True)


def test_a_worker_that_is_forked_while_a_life_is_taken_can_take_one():
    program = """
import os, sys, importlib.util as util
spec = util.spec_from_file_location("life", sys.argv[1])
spec.loader.exec_module(life := util.module_from_spec(spec))
life._lock.acquire()
if os.fork() == 0:
    os._exit(life._lock.locked() or life.take_life(0, str) is None)
sys.exit(os.wait()[1] != 0)
"""
    subprocess.run([sys.executable, "-c", program, tenure.life.__file__], check=True)


def test_a_keep_alive_that_has_yet_to_call_outlasts_its_programs_table(pod, start_run):
    start_run()
    address, is_healthy = pod.json["servers"][SERVER]["grpc"], threading.Event()
    with own_client(pod) as client:
        with client.keep_alive(SERVER, address=address, is_healthy=is_healthy.is_set) as daemon:
            start_run()
            is_healthy.set()
            eventually(lambda: not daemon.error or "newer" in str(daemon.error), "it is answered")
            assert not daemon.error


def test_stamps_go_by_a_clock_that_outlasts_a_reboot(pod):
    """A daemon on another machine does, and its process then has no list of runs."""
    before = time.time()
    request = pb.KeepAliveRequest(server=SERVER, ttl_ms=1000, life=1)
    assert next(pod.call("KeepAlive", iter([request]), SERVER)).stamp / 1e6 > before - 3600


def test_a_new_run_is_no_failover_in_a_pod_that_has_none(make_pod):
    pod = make_pod(failover="tick", **SLOW_TO_SUSPECT)
    onlooker = pod.call("Watch", pb.WatchRequest(groups=[0], early=True))
    primary = next(onlooker).settled[0].primaries[0]
    next(pod.call("Watch", pb.WatchRequest(groups=[0], primary=primary, life=1), primary))
    renewal = next(r for r in onlooker if any(settled.renewed for settled in r.settled))
    assert not renewal.failovers and not next(onlooker).failovers


def test_a_call_that_is_meant_for_another_pod_is_not_taken(pod):
    address = pod.json["servers"][SERVER]["grpc"]
    with grpc.insecure_channel(address) as channel:
        status = channel.unary_unary("/tenure.v1.Tenure/Status")
        token = ("authorization", f"Bearer {pod.json['token']}")
        status(b"", PATIENCE_S, [token, ("tenure-pod", pod.json["pod_id"])])
        with pytest.raises(grpc.RpcError, match="another pod") as refusal:
            status(b"", PATIENCE_S, [token, ("tenure-pod", "0" * 16)])
    assert refusal.value.code() == grpc.StatusCode.UNAVAILABLE

    # Nor does that server's refusal of the token end the client.
    stranger = tenure.Client([address], token="theirs", pod_id="0" * 16, timeout=0.5)
    with stranger, pytest.raises(tenure.Error) as ended:
        stranger.ping()
    assert ended.value.code == grpc.StatusCode.DEADLINE_EXCEEDED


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
