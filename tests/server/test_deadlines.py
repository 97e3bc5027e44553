"""A call ends at its `grpc-timeout`, though its client never resets it, as when that is frozen."""

import pytest
import tenure_pb2 as pb
from harness import metric
from http2 import (
    DATA,
    END_HEADERS,
    END_STREAM,
    HEADERS,
    RESET,
    frame,
    frames_from,
    greet,
    header_block,
    window_for_streams,
)
from local_pod import SLOW_TO_SUSPECT, eventually

STREAMS = {
    "/tenure.v1.Tenure/Watch": pb.WatchRequest(),
    "/tenure.v1.Tenure/Serve": pb.ServeRequest(hello={"ttl_ms": 60_000}),
    "/tenure.v1.Tenure/KeepAlive": pb.KeepAliveRequest(ttl_ms=60_000, life=1),
    "/tenure.v1.Tenure/Read": None,  # Its request never comes.
    "/grpc.health.v1.Health/Watch": pb.PingRequest(),
    "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo": None,
}


@pytest.fixture
def pod(make_pod):
    return make_pod(keepalive="true", **SLOW_TO_SUSPECT)


def begin(pod, link, stream, path, timeout):
    fields = header_block(path, pod.json["token"]) + b"\0\x0cgrpc-timeout"
    link.sendall(frame(HEADERS, END_HEADERS, stream, fields + bytes([len(timeout)]) + timeout))
    if STREAMS[path] is not None:
        request = STREAMS[path].SerializeToString()
        link.sendall(frame(DATA, 0, stream, b"\0" + len(request).to_bytes(4, "big") + request))


def next_end(link):
    """The kind and the stream of the next frame that ends one. It gives up after many epochs."""
    for _, (kind, flags, stream) in zip(range(3000), frames_from(link)):
        if kind == RESET or (kind == HEADERS and flags & END_STREAM):
            return kind, stream


def expired(pod, method):
    return metric(pod, f'tenure_calls_total{{method="{method}",code="DEADLINE_EXCEEDED"}}')


def test_every_kind_of_call_ends_with_a_status(pod):
    for path in STREAMS:
        for timeout in b"300m", b"1n":
            with greet(pod.json["servers"][0]["grpc"]) as link:
                begin(pod, link, 1, path, timeout)
                assert next_end(link) in ((HEADERS, 1), (RESET, 1)), path
    assert [expired(pod, name) for name in ("Watch", "Serve", "KeepAlive", "Read")] == [2] * 4
    eventually(lambda: metric(pod, "tenure_open_watches") == 0, "no watch is left")


def test_a_stream_whose_window_is_shut_is_reset_and_its_neighbours_go_on(pod):
    watch = next(iter(STREAMS))
    with greet(pod.json["servers"][0]["grpc"]) as link:
        link.sendall(window_for_streams(0))
        for stream, timeout in (1, b"25H"), (3, b"99999999H"), (5, b"2S"):
            begin(pod, link, stream, watch, timeout)
        assert next_end(link)[1] == 5
        eventually(lambda: metric(pod, "tenure_open_watches") == 2, "it has let that watch go")
        assert expired(pod, "Watch") == 1
