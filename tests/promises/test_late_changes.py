"""A late try of a `Change` undoes nothing, since every change must name the map it was made on."""

import socket
import time

import grpc
import pytest
import tenure_pb2 as pb
import tenure_pb2_grpc
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually

DRAIN = pb.ChangeRequest(drain={"servers": [2]})
UNDRAIN = pb.ChangeRequest(undrain={"servers": [2]})


def made_now(pod, request):
    dated = pb.ChangeRequest(made_on_map=pod.call("Ping", pb.PingRequest()).map_version)
    dated.MergeFrom(request)
    return dated


def read_until(connection, wanted):
    received = b""
    while wanted not in received:
        more = connection.recv(1 << 16)
        assert more, "the connection was closed"
        received += more
    return received


def bytes_of_an_abandoned_try(pod, request):
    """All that a client sends on a new connection before it gives that call up."""
    empty_settings = bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
    with socket.create_server(("127.0.0.1", 0)) as network:
        network.settimeout(PATIENCE_S)
        with grpc.insecure_channel(f"127.0.0.1:{network.getsockname()[1]}") as channel:
            metadata = [("authorization", f"Bearer {pod.json['token']}")]
            call = tenure_pb2_grpc.TenureStub(channel).Change.future(request, metadata=metadata)
            connection, _ = network.accept()
            with connection:
                connection.settimeout(PATIENCE_S)
                connection.sendall(empty_settings)
                message = request.SerializeToString()
                sent = read_until(connection, len(message).to_bytes(5, "big") + message)
                call.cancel()
    return sent


def test_a_change_that_names_no_map_is_refused_from_every_caller(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    lists = {"candidates": [{"shard": 1, "servers": [2, 3]}]}
    assert pod.call("Change", DRAIN).verdict == pb.ChangeResponse.DECIDED
    assert pod.call("Change", UNDRAIN).verdict == pb.ChangeResponse.DECIDED
    version = pod.status().map_version
    for request in (
        DRAIN,  # As a repeat of the first drain would come, by gRPC's core library.
        UNDRAIN,
        pb.ChangeRequest(add={"newcomers": [{"address": "127.0.0.1:9"}]}),
        pb.ChangeRequest(remove={"servers": [2]}),
        pb.ChangeRequest(replace={"server": 2}),
        pb.ChangeRequest(shards=lists),
        pb.ChangeRequest(restart={}),
        pb.ChangeRequest(relabel={"labels": [{"server": 2, "weight": 2}]}),
    ):
        with pytest.raises(grpc.RpcError, match="give `made_on_map`") as refusal:
            pod.call_as_it_is("Change", request)
        assert refusal.value.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert pod.status().map_version == version

    for request in (
        pb.ChangeRequest(ok_to_stop={"servers": [2]}),
        pb.ChangeRequest(shards={**lists, "only_check_from": 0}),
        pb.ChangeRequest(shards={"total": pod.status().shards + 1}),
        made_now(pod, DRAIN),  # As the refusal says.
    ):
        assert pod.call_as_it_is("Change", request).verdict == pb.ChangeResponse.DECIDED


def test_a_try_that_the_network_delivers_late_undoes_nothing(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    late = bytes_of_an_abandoned_try(pod, made_now(pod, DRAIN))
    assert pod.call("Change", DRAIN).verdict == pb.ChangeResponse.DECIDED
    assert pod.call("Change", UNDRAIN).verdict == pb.ChangeResponse.DECIDED
    version = pod.status().map_version

    def drains_logged():
        return (pod.dir / "servers/0/process.log").read_text().count('request="drain')

    host, port = pod.json["servers"][0]["grpc"].split(":")
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(late)  # Its cancellation is still on the way.
        time.sleep(3)
        assert drains_logged() == 2, "the server has not read the late try"
        status = pod.status()
    assert status.servers[2].standing == pb.STANDING_SERVING and status.map_version == version


def test_changes_in_quick_turn_at_different_servers_are_all_decided(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    for turn in range(10):
        answer = pod.call("Change", UNDRAIN if turn % 2 else DRAIN, via=turn % 5)
        assert answer.verdict == pb.ChangeResponse.DECIDED, answer
    assert pod.status(4).servers[2].standing == pb.STANDING_SERVING


def test_a_try_that_lay_in_a_paused_process_undoes_nothing_though_it_is_never_cancelled(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    metadata = [("authorization", f"Bearer {pod.json['token']}")]
    with grpc.insecure_channel(pod.json["servers"][4]["grpc"]) as channel:
        stub = tenure_pb2_grpc.TenureStub(channel)
        stub.Ping(pb.PingRequest(), metadata=metadata)
        pod.processes[4].pause()
        first_try = stub.Change.future(made_now(pod, DRAIN), metadata=metadata)
        eventually(lambda: not pod.status().servers[4].process_up, "the process is missed")
        assert pod.call("Change", DRAIN).verdict == pb.ChangeResponse.DECIDED
        assert pod.call("Change", UNDRAIN).verdict == pb.ChangeResponse.DECIDED
        pod.processes[4].resume()
        answer = first_try.result(PATIENCE_S)
    assert answer.verdict == pb.ChangeResponse.UNAVAILABLE and answer.overtaken, answer.verdict
    assert pod.status(4).servers[2].standing == pb.STANDING_SERVING
