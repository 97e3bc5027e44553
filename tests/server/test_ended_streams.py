"""Streams that end while their process is paused. CI runs this under ASan and TSan too."""

import contextlib
import queue
import random
import time

import grpc
import pytest
import tenure_pb2 as pb
import tenure_pb2_grpc
from harness import bearer, channel_to
from local_pod import PATIENCE_S, outcomes_of

SERVER, ROUNDS = 2, 20


class Streams:
    """One stream of each kind, on a connection of their own. Each has a timer or news pending."""

    def __init__(self, pod, kind):
        self.channel = channel_to(pod.json["servers"][SERVER]["grpc"])
        self.requests = queue.SimpleQueue()
        stub = tenure_pb2_grpc.TenureStub(self.channel)
        how = {"timeout": PATIENCE_S, "metadata": bearer(pod.json["token"])}
        run = {"server": SERVER, "ttl_ms": 60_000}
        if kind == "Serve":
            first = pb.ServeRequest(hello=run | {"nonce": random.getrandbits(64)})
            self.well = pb.ServeRequest()
        else:
            first = self.well = pb.KeepAliveRequest(life=random.getrandbits(64), **run)
        self.requests.put(first)
        self.calls = [
            getattr(stub, kind)(iter(self.requests.get, None), **how),
            stub.Watch(pb.WatchRequest(keepalive_ms=5, early=True), **how),
            self.channel.unary_stream("/grpc.health.v1.Health/Watch")(b"", **how),
        ]
        for call in self.calls:
            next(call)
        self.requests.put(self.well)

    def end(self):
        self.requests.put(self.well)
        time.sleep(0.01)
        for call in self.calls:
            call.cancel()
        self.requests.put(None)


@pytest.mark.parametrize("kind", ["Serve", "KeepAlive"])
def test_what_was_meant_for_an_ended_stream_reaches_no_other_call(make_pod, kind):
    pod = make_pod(servers=3, racks=3, replicas=3, shards=12, epoch_ms=50, timeout_ms=10_000)
    pod.settles(via=SERVER)
    how = {"timeout": PATIENCE_S, "metadata": bearer(pod.json["token"])}
    with channel_to(pod.json["servers"][SERVER]["grpc"]) as channel:
        stub = tenure_pb2_grpc.TenureStub(channel)
        stub.Ping(pb.PingRequest(), **how)
        for round in range(ROUNDS):
            old = Streams(pod, kind)
            pod.settles(via=SERVER)
            pod.processes[SERVER].pause()
            # Its beginning is news for the old run, which the process hears of after that has gone.
            hello = {"server": SERVER, "ttl_ms": 60_000, "nonce": random.getrandbits(64)}
            newer = pod.call("Serve", iter([pb.ServeRequest(hello=hello)]), SERVER)
            time.sleep(0.02)
            old.end()
            if round % 4 == 3:
                old.channel.close()
            time.sleep(0.02)
            reads = [stub.Read.future(pb.ReadRequest(shards=[0]), **how) for _ in range(20)]
            time.sleep(0.06)
            pod.processes[SERVER].resume()
            for read in reads:
                assert outcomes_of(read.result()) == {pb.OUTCOME_DECIDED}
            with contextlib.suppress(grpc.RpcError):
                list(newer)
            assert newer.code() == grpc.StatusCode.OK, newer.details()
            old.channel.close()
