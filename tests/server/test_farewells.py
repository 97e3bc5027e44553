"""A storage daemon that says `leaving` and closes its connection at once has left."""

import socket

import pytest
import tenure_pb2 as pb
import tenure_pb2_grpc
from harness import TINY, bearer, channel_to, pod_json
from http2 import DATA, END_HEADERS, HEADERS, frame, greet, header_block
from local_pod import PATIENCE_S, eventually, tenure
from program import Program


def request(**fields):
    body = pb.ServeRequest(**fields).SerializeToString()
    return frame(DATA, 0, 1, b"\0" + len(body).to_bytes(4, "big") + body)


@pytest.mark.parametrize("tls, requests_before", [(["--tls"], 0), ([], 5)], ids=["tls", "queued"])
def test_a_farewell_counts_though_the_connection_ends_behind_it(tmp_path, tls, requests_before):
    tenure("up", "--dir", tmp_path, "--detach", "--keepalive", "--timeout-ms=1500", *tls, *TINY)
    pod = pod_json(tmp_path)
    server, ca_file = pod["servers"][0], pod["ca_file"] if tls else None
    stub = tenure_pb2_grpc.TenureStub(channel_to(server["grpc"], ca_file))

    def state():
        return stub.Status(pb.StatusRequest(), PATIENCE_S, bearer(pod["token"])).servers[0].daemon

    process = Program(server["process"], None)
    with greet(server["grpc"], ca_file) as link:
        opening = frame(
            HEADERS, END_HEADERS, 1, header_block("/tenure.v1.Tenure/Serve", pod["token"])
        )
        link.sendall(opening + request(hello={"ttl_ms": 60_000}))
        eventually(lambda: state() == pb.DAEMON_ON_TIME, "it has called")
        process.pause()
        earlier = [request(id=n + 1, releases=[{}]) for n in range(requests_before)]
        link.sendall(b"".join(earlier) + request(leaving=True))
        link.shutdown(socket.SHUT_WR)
        process.resume()
        eventually(lambda: state() == pb.DAEMON_LEFT, "it has left")
    tenure("down", "--dir", tmp_path)
