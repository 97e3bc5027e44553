"""Bare gRPC, and storage daemons that keep no data and change only the sets that a script tells them to."""
import contextlib
import queue
import random
import subprocess
import sys
import threading
import time

import grpc
from clients_common import ROOT

OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 50),
    ("grpc.max_reconnect_backoff_ms", 200),
]
ANSWERS = dict(
    Propose="Answers",
    Read="Answers",
    CreateShard="ShardResponse",
    DeleteShard="ShardResponse",
    GetShard="ShardResponse",
)


class Api:
    def __init__(self, pod):
        subprocess.run(
            ["protoc", f"-I{ROOT}/proto", f"--python_out={pod.top}", "tenure.proto"], check=True
        )
        sys.path.insert(0, pod.top)
        import tenure_pb2

        self.pb, self.auth = tenure_pb2, [("authorization", "Bearer " + pod.info["token"])]
        self.channels = {
            id: grpc.insecure_channel(server["grpc"], OPTIONS) for id, server in pod.servers.items()
        }

    def call(self, server, method, timeout=10, **fields):
        request, answer = getattr(self.pb, method + "Request"), getattr(
            self.pb, ANSWERS.get(method, method + "Response")
        )
        call = self.channels[server].unary_unary(
            "/tenure.v1.Tenure/" + method, request.SerializeToString, answer.FromString
        )
        return call(request(**fields), timeout=timeout, metadata=self.auth, wait_for_ready=True)

    def shard(self, server, number):
        for _ in range(50):
            if (answer := self.call(server, "GetShard", shard=number)).verdict == answer.DECIDED:
                return answer
            time.sleep(0.1)
        raise AssertionError(f"no answer about shard {number}")


class Daemon:
    """One run on Serve. It resumes after a break, releases what it is asked for, and asks for the sets that `wanted(event)` gives."""

    def __init__(self, api, server, wanted=lambda event: None, keeps_sets=True, ttl_ms=2000):
        self.api, self.pb, self.server, self.wanted, self.held, self.events, self.going = (
            api,
            api.pb,
            server,
            wanted,
            {},
            [],
            True,
        )
        self.hello, self.id, self.todo = (
            dict(
                server=server,
                ttl_ms=ttl_ms,
                nonce=random.getrandbits(63) + 1,
                keeps_sets=keeps_sets,
            ),
            0,
            queue.SimpleQueue(),
        )
        threading.Thread(target=self.serve, daemon=True).start()

    def send(self, **fields):
        self.todo.put(fields)

    def requests(self, is_open):
        yield self.pb.ServeRequest(hello=self.hello | dict(last_id=self.id))
        asked = {}
        while self.going and is_open:
            time.sleep(0.03)
            request = self.pb.ServeRequest()
            while not self.todo.empty():
                request.MergeFrom(self.pb.ServeRequest(**self.todo.get()))
            for e in list(self.held.values()):
                servers = self.wanted(e)
                if (
                    servers
                    and list(servers) != list(e.servers)
                    and asked.get((e.shard, e.token, e.version, tuple(servers)), 0)
                    < time.monotonic() - 1
                ):
                    asked[e.shard, e.token, e.version, tuple(servers)] = time.monotonic()
                    request.changes.add(
                        shard=e.shard, token=e.token, version=e.version, servers=servers
                    )
            if request.ByteSize():
                request.id = self.id = self.id + 1
            yield request

    def serve(self):
        serve = self.api.channels[self.server].stream_stream(
            "/tenure.v1.Tenure/Serve",
            self.pb.ServeRequest.SerializeToString,
            self.pb.ServeResponse.FromString,
        )
        while self.going:
            is_open = [True]
            with contextlib.suppress(grpc.RpcError, ValueError):
                for response in serve(self.requests(is_open), metadata=self.api.auth):
                    self.hello["resume"] = response.resume
                    for e in response.events:
                        self.take(e)
            is_open.clear()
            time.sleep(0.1)

    def take(self, e):
        self.events.append(e)
        if e.kind == e.LOST_ALL:
            self.held.clear()
        elif e.kind == e.LOST:
            self.held.pop(e.shard, None)
        elif e.kind == e.RELEASE:
            self.send(releases=[dict(shard=e.shard, token=e.token)])
        elif e.kind in (e.GAINED, e.CHANGED, e.DECIDED, e.REFUSED):
            self.held[e.shard] = e
            if e.kind == e.GAINED:
                self.send(taken_over=[dict(shard=e.shard, token=e.token)])
