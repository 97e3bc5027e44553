"""A firewall lets datagrams and the memories' links through, but no connection between processes.

So each of three cells reaches its own leader and, as the proxy, that of the cell before it.
"""

import json

import tenure
from local_pod import eventually, outcomes_of
from local_pod import tenure as command
from own_network import ip, ran_in_own_network
from tenure import Value
from tenure_pb2 import OUTCOME_UNAVAILABLE

SHARDS = [0, 8, 16]  # One of each cell.
UNREACHED = {7: 8, 15: 16, 23: 0}  # A server of each cell, and the shard that it cannot reach.
MESSAGES_PORT = 2  # After the port of gRPC.


def test_both_libraries_get_round_a_server_that_has_no_way_to_a_leader(make_pod, request):
    if ran_in_own_network(request):
        return
    pod = make_pod(servers=24, racks=8, timeout_ms=150, transport="tcp")
    # The rule for local addresses would otherwise come first.
    ip("rule add pref 100 lookup local")
    ip("rule del pref 0")
    for server in pod.json["servers"]:
        port = int(server["grpc"].rpartition(":")[2]) + MESSAGES_PORT
        ip(f"rule add pref 10 ipproto tcp dport {port} blackhole")
        ip(f"rule add pref 10 ipproto tcp sport {port} blackhole")
    for via, unreached in UNREACHED.items():
        pod.decided(0, [shard for shard in SHARDS if shard != unreached], via=via)
        # A cell that was slow to start may still have its groups with a rescuer.
        eventually(
            lambda: outcomes_of(pod.read(0, [unreached], via=via)) == {OUTCOME_UNAVAILABLE},
            "the server has no way to that leader",
        )
    addresses = [pod.json["servers"][via]["grpc"] for via in UNREACHED]

    # Wherever a new client begins, its first call needs a second server.
    for first in range(3):
        listed = addresses[first:] + addresses[:first]
        with tenure.Client(listed, token=pod.json["token"], learn_servers=False) as client:
            values = {shard: Value(3, first) for shard in SHARDS}
            answers = client.read(SHARDS)
            answers += client.propose(pod.epoch_now() + 5, values, at_once=True)
            assert {answer.outcome for answer in answers} == {tenure.Outcome.DECIDED}
        # The command is built on the C++ library.
        flags = ["--server", ",".join(listed), "--token", pod.json["token"], "--json"]
        rows = json.loads(command("read", ",".join(map(str, SHARDS)), *flags).stdout)
        assert [row["outcome"] for row in rows] == ["decided"] * len(SHARDS)
