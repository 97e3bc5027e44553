"""A caller that holds every place of a server gives way to others. tests/floods has the leaders."""

import contextlib
import os
import re
import resource
import signal
import threading
import time
from pathlib import Path

import pytest
import tenure_pb2 as pb
from harness import metric
from http2 import (
    DATA,
    END_HEADERS,
    END_STREAM,
    HEADERS,
    PING,
    RESET,
    call,
    frame,
    frames_from,
    greet,
    header_block,
    window_for_streams,
)
from local_pod import SLOW_TO_SUSPECT, eventually

PATH = "/tenure.v1.Tenure/"
PLACES, STREAMS = 8192, 32768


@contextlib.contextmanager
def deaf_client(pod):
    """It takes frames, but its window lets no response through."""

    def drain():
        with contextlib.suppress(OSError):
            while link.recv(1 << 20):
                pass

    with greet(pod.json["servers"][0]["grpc"]) as link:
        link.sendall(window_for_streams(0))
        threading.Thread(target=drain, daemon=True).start()
        yield link


def ended(pod, method, code):
    return metric(pod, f'tenure_calls_total{{method="{method}",code="{code}"}}') or 0


def serves_others(pod):
    assert pod.call("Read", pb.ReadRequest(shards=[0])).outcomes == [pb.OUTCOME_DECIDED]
    assert pod.call("Status", pb.StatusRequest()).groups
    assert not pod.call("Rebalance", pb.RebalanceRequest()).unheard_groups
    watch = pod.call("Watch", pb.WatchRequest())
    assert next(watch).settled
    watch.cancel()


def test_replies_that_are_not_read_hold_no_place(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.settles()
    request = pb.ReadRequest(shards=[0]).SerializeToString()
    with deaf_client(pod) as link:
        before = ended(pod, "Read", "OK")
        for first in range(0, PLACES + 512, 512):
            streams = range(2 * first + 1, 2 * first + 1024, 2)
            link.sendall(
                b"".join(call(s, PATH + "Read", request, pod.json["token"]) for s in streams)
            )
            eventually(
                lambda n=before + first + 512: ended(pod, "Read", "OK")
                + ended(pod, "Read", "RESOURCE_EXHAUSTED")
                >= n,
                "they have ended",
            )
        eventually(lambda: metric(pod, "tenure_open_calls") == 0, "their places return")
        serves_others(pod)


@pytest.mark.parametrize("token", ["read_token", "token"])
def test_calls_whose_requests_never_come_keep_nobody_out(make_pod, token):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.settles()
    block = header_block(PATH + "Ping", pod.json[token])
    with deaf_client(pod) as first, deaf_client(pod) as second, deaf_client(pod) as third:
        for link in first, second, third:
            link.sendall(
                b"".join(frame(HEADERS, END_HEADERS, s, block) for s in range(1, STREAMS, 2))
            )
        eventually(lambda: ended(pod, "Ping", "RESOURCE_EXHAUSTED") >= STREAMS / 2, "it is full")
        serves_others(pod)


def test_a_reader_with_every_watch_gives_way(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.settles()
    request = pb.WatchRequest(from_epoch=1 << 40).SerializeToString()
    with deaf_client(pod) as link:
        streams = range(1, 2 * PLACES + 2, 2)
        link.sendall(
            b"".join(call(s, PATH + "Watch", request, pod.json["read_token"]) for s in streams)
        )
        eventually(lambda: ended(pod, "Watch", "RESOURCE_EXHAUSTED") == 1, "it is full")
        serves_others(pod)


def test_a_crowd_of_readers_with_a_watch_each_keeps_no_reader_out(make_pod):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.settles()
    address, token = pod.json["servers"][0]["grpc"], pod.json["read_token"]
    far = call(1, PATH + "Watch", pb.WatchRequest(from_epoch=1 << 40).SerializeToString(), token)
    with contextlib.ExitStack() as crowd:
        for count in range(512, PLACES + 1, 512):
            for _ in range(512):
                crowd.enter_context(greet(address)).sendall(far)
            eventually(lambda n=count: metric(pod, "tenure_open_watches") == n, "they have begun")
        time.sleep(1)  # The least that a turn lasts.
        reader = crowd.enter_context(greet(address))
        reader.sendall(call(1, PATH + "Watch", b"", token))
        ends = (
            k
            for k, flags, _ in frames_from(reader)
            if k in (DATA, RESET) or (k == HEADERS and flags & END_STREAM)
        )
        assert next(ends) == DATA
        serves_others(pod)


def test_a_writer_with_every_place_gives_way_and_is_told_to_try_again(make_pod):
    pod = make_pod(epoch_ms=5000, **SLOW_TO_SUSPECT)
    pod.settles()
    request = pb.ProposeRequest(epoch=pod.epoch_now() + 60, shards=[0], primaries=[0], tags=[1])
    with deaf_client(pod) as link:
        streams = iter(range(1, 1 << 30, 2))

        def is_full():
            for _ in range(512):
                link.sendall(
                    call(
                        next(streams),
                        PATH + "Propose",
                        request.SerializeToString(),
                        pod.json["token"],
                    )
                )
            return metric(pod, "tenure_open_calls") == PLACES

        eventually(is_full, "every place is taken")
        serves_others(pod)
        eventually(lambda: ended(pod, "Propose", "UNAVAILABLE") >= 1, "one of them has been told")


def await_frame(link, *kinds):
    return next(kind for kind, _, _ in frames_from(link) if kind in kinds)


def test_a_readers_unfinished_requests_cost_no_writer_its_call(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    address = pod.json["servers"][0]["grpc"]

    def begin(link, stream, token, data):
        block = header_block(PATH + "Read", pod.json[token])
        link.sendall(
            frame(HEADERS, END_HEADERS, stream, block) + data + frame(PING, 0, 0, bytes(8))
        )
        await_frame(link, PING)

    with greet(address) as writer, greet(address) as reader:
        begin(writer, 1, "token", frame(DATA, 0, 1, bytes(2)))
        for stream in range(1, 400, 2):
            start = frame(DATA, 0, stream, b"\0" + (1 << 20).to_bytes(4, "big"))
            begin(reader, stream, "read_token", start + frame(DATA, 0, stream, bytes(16_000)) * 50)
        assert ended(pod, "Read", "RESOURCE_EXHAUSTED") > 0
        writer.sendall(frame(DATA, END_STREAM, 1, bytes(3)))
        assert await_frame(writer, HEADERS, RESET) == HEADERS


def logged(pod):
    log = (pod.dir / "servers/0/process.log").read_text()
    return re.findall(r"event=admin_call method=(\w+)", log)


def test_a_newcomer_does_not_wait_for_all_who_send_much(make_pod):
    """All that they send is there when the process wakes, and its log has the order."""
    pod = make_pod(**SLOW_TO_SUSPECT)
    address, process = pod.json["servers"][0]["grpc"], pod.processes[0]
    token = pod.json["token"]
    junk = frame(77, 0, 0) * 12_000

    with contextlib.ExitStack() as crowd:
        links = [crowd.enter_context(greet(address)) for _ in range(200)]
        for link in links:
            link.sendall(call(1, PATH + "Ping", b"", token))
            await_frame(link, DATA)
        os.kill(process.pid, signal.SIGSTOP)
        try:
            for link in links:
                link.sendall(junk + call(3, PATH + "Rebalance", b"", token))
            crowd.enter_context(greet(address)).sendall(call(1, PATH + "Vouch", b"", token))
        finally:
            os.kill(process.pid, signal.SIGCONT)
        eventually(lambda: len(logged(pod)) > len(links), "all have been read")
    assert logged(pod).index("Vouch") < len(links) / 2


def all_but_the_end(stream, method, request, token):
    """The frames of a call but for its last byte, and the frame with that."""
    data = b"\0" + len(request).to_bytes(4, "big") + request
    parts = (data[:-1][at : at + 16_000] for at in range(0, len(data) - 1, 16_000))
    start = frame(HEADERS, END_HEADERS, stream, header_block(PATH + method, token))
    start += b"".join(frame(DATA, 0, stream, part) for part in parts)
    return start, frame(DATA, END_STREAM, stream, data[-1:])


@pytest.mark.parametrize("calls, entries", [(1, 150_000), (8, 20_000)])
def test_a_small_call_does_not_wait_while_large_ones_are_parsed(make_pod, calls, entries):
    """Their last bytes come just before it. They are refused as soon as they are parsed."""
    pod = make_pod(**SLOW_TO_SUSPECT)
    token, request = pod.json["token"], b"\x12\x00" * entries + b"\xff"
    large = [all_but_the_end(2 * n + 1, "SetCandidates", request, token) for n in range(calls)]
    small = 2 * calls + 1
    with greet(pod.json["servers"][0]["grpc"]) as link:
        link.sendall(b"".join(start for start, _ in large) + frame(PING, 0, 0, bytes(8)))
        await_frame(link, PING)
        link.sendall(b"".join(end for _, end in large) + call(small, PATH + "Describe", b"", token))
        answered = (stream for kind, _, stream in frames_from(link) if kind == HEADERS)
        assert next(answered) == small
        eventually(lambda: ended(pod, "SetCandidates", "INVALID_ARGUMENT") == calls, "they end")


def has_stopped(pid):
    threads = Path(f"/proc/{pid}/task").glob("*/status")
    return all("State:\tT" in thread.read_text() for thread in threads)


def test_connections_take_turns_at_having_their_requests_parsed(make_pod):
    """The last bytes of all are there when the process wakes, and its log has the order."""
    pod = make_pod(**SLOW_TO_SUSPECT)
    address, process = pod.json["servers"][0]["grpc"], pod.processes[0]
    token, padding = pod.json["token"], b"\x7a\x64" + bytes(100)
    many = [all_but_the_end(2 * n + 1, "Rebalance", padding * 9, token) for n in range(200)]
    one = [all_but_the_end(1, "Vouch", padding * 9, token)]
    with greet(address) as greedy, greet(address) as modest:
        for link, calls in (modest, one), (greedy, many):
            # The second ping is read after the turn that read the rest.
            for frames in b"".join(start for start, _ in calls), b"":
                link.sendall(frames + frame(PING, 0, 0, bytes(8)))
                await_frame(link, PING)
        os.kill(process.pid, signal.SIGSTOP)
        try:
            eventually(lambda: has_stopped(process.pid), "every thread has stopped")
            for link, calls in (greedy, many), (modest, one):
                link.sendall(b"".join(end for _, end in calls))
        finally:
            os.kill(process.pid, signal.SIGCONT)
        eventually(lambda: len(logged(pod)) > len(many), "all have been parsed")
    assert logged(pod).index("Vouch") < len(many) / 2


@pytest.mark.parametrize("fields", [20_000, 100_000, 140_000], ids=["whole", "parts", "aside"])
def test_many_connections_keep_no_other_address_waiting(make_pod, fields):
    """Each has a request that is slow to parse. The rest of each is there when the process wakes,
    and its log has the order."""
    pod = make_pod(**SLOW_TO_SUSPECT)
    address, process = pod.json["servers"][0]["grpc"], pod.processes[0]
    token = pod.json["token"]
    start, rest = all_but_the_end(3, "Vouch", b"\x7a\x00" * fields, token)
    if len(start) < 48 << 10:
        start, rest = b"", start + rest

    def sources():
        log = (pod.dir / "servers/0/process.log").read_text()
        return re.findall(r"event=admin_call method=Vouch from=([\d.]+)", log)

    with contextlib.ExitStack() as crowd:
        links = []
        for source in ["127.0.0.3"] + ["127.0.0.2"] * 120:
            link = crowd.enter_context(greet(address, source=source))
            link.sendall(call(1, PATH + "Ping", b"", token))
            await_frame(link, DATA)
            for frames in start, b"":
                link.sendall(frames + frame(PING, 0, 0, bytes(8)))
                await_frame(link, PING)
            links.append(link)
        os.kill(process.pid, signal.SIGSTOP)
        try:
            for link in links[1:] + links[:1]:
                link.sendall(rest)
        finally:
            os.kill(process.pid, signal.SIGCONT)
        eventually(lambda: len(sources()) == len(links), "all have been parsed")
    assert sources().index("127.0.0.3") < len(links) * 2 / 3


def test_the_largest_list_of_candidates_comes_whole(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.settles()
    request = pb.GetCandidatesRequest(shards=[0] * (1 << 18), partial=True)
    assert len(pod.call("GetCandidates", request).candidates) == 1 << 18
