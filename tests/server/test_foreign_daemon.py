"""A clone of a running machine has a daemon with the present run's life, and its tokens."""

import contextlib
import socket
import threading
from multiprocessing.connection import wait as readable

import grpc
import pytest
import tenure_pb2 as pb
import tenure_pb2_grpc
from local_pod import CHANNEL_OPTIONS, PATIENCE_S, SLOW_TO_SUSPECT
from own_network import ip, ran_in_own_network

SERVER, SHARD = 2, 0
CLONE = "192.0.2.7"  # In the test's own network it can be bound, but no interface has it.


def relay_from(source, listener, address):
    host, port = address.split(":")
    with contextlib.suppress(OSError), listener.accept()[0] as near:
        with socket.create_connection((host, int(port)), source_address=(source, 0)) as far:
            while True:
                for end in readable([near, far]):
                    if not (received := end.recv(1 << 16)):
                        return
                    (far if end is near else near).sendall(received)


def test_it_neither_watches_in_that_run_nor_changes_a_set(make_pod, request):
    if ran_in_own_network(request):
        return
    ip(f"route add local {CLONE} dev lo")
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.move([SHARD], SERVER)
    life = pod.begin_run(SERVER)
    entry = {"shard": SHARD, "epoch": pod.read(shards=[SHARD]).epochs[0], "servers": [SERVER]}
    change = pb.SetCandidatesRequest(primary=SERVER, life=life, entries=[entry])
    metadata = [("authorization", f"Bearer {pod.json['write_token']}")]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        route = CLONE, listener, pod.json["servers"][SERVER]["grpc"]
        threading.Thread(target=relay_from, args=route, daemon=True).start()
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        with grpc.insecure_channel(address, CHANNEL_OPTIONS) as channel:
            clone = tenure_pb2_grpc.TenureStub(channel)
            with pytest.raises(grpc.RpcError, match="daemon_hosts"):
                next(clone.Watch(pb.WatchRequest(primary=SERVER, life=life), PATIENCE_S, metadata))
            with pytest.raises(grpc.RpcError, match="daemon_hosts"):
                clone.SetCandidates(change, PATIENCE_S, metadata)
    assert pod.call("SetCandidates", change, SERVER).verdicts == [pb.SetCandidatesResponse.DECIDED]
