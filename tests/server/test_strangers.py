"""What those who prove no role can do to others, and frames that cost more than their bytes."""

import contextlib
import os
import resource
import selectors
import socket
import ssl
import threading
import time

import pytest
from grpc import StatusCode
from harness import TINY, channel_to, code_of, connect, get, metric, pod_json, split_address
from http2 import (
    DATA,
    END_HEADERS,
    END_STREAM,
    GOAWAY,
    HEADERS,
    PING,
    PREFACE,
    PRIORITY,
    RESET,
    SETTINGS,
    call,
    frame,
    frames_from,
    greet,
    header_block,
    meanwhile,
    window_for_streams,
)
from local_pod import PATIENCE_S, eventually, tenure
from ram import own_ram_dir

API, CHECK = "/tenure.v1.Tenure/", "/grpc.health.v1.Health/Check"
REFLECT = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"
ECHO = frame(PING, 0, 0, bytes(8))
ELSEWHERE = "127.0.0.77"
GREETING_PATIENCE_S = 10  # After that, any connection that has not greeted is closed.
MOST_HEARD_STRANGERS = 2048
LEAST_STAY_S = 0.25  # For so long after it was first heard, a stranger gives way to no newcomer.


@pytest.fixture
def server(pod):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    return pod.json["servers"][0]


def openings(count, path, token=None):
    block = header_block(path, token)
    return b"".join(frame(HEADERS, END_HEADERS, 2 * n + 1, block) for n in range(count))


def is_heard(link, frames):
    """Whether the process takes all of these, and goes on."""
    with contextlib.suppress(ConnectionError):
        link.sendall(frames + ECHO)
        return any(kind == PING for kind, _, _ in frames_from(link))
    return False


def is_answered(link, stream):
    ends = (kind for kind, _, on in frames_from(link) if on == stream and kind in (DATA, RESET))
    return next(ends, None) == DATA


def connect_from_elsewhere(address):
    return socket.create_connection(split_address(address), PATIENCE_S, (ELSEWHERE, 0))


def test_a_stranger_gets_a_few_refusals_and_is_then_sent_away(pod, server):
    with greet(server["grpc"]) as link:
        link.sendall(b"".join(call(2 * n + 1, API + "Read") for n in range(200)))
        kinds = [kind for kind, _, _ in frames_from(link)]
    assert 8 <= kinds.count(HEADERS) < 100 and GOAWAY in kinds
    channel = channel_to(server["grpc"])
    assert {code_of(channel, "Ping") for _ in range(200)} == {StatusCode.UNAUTHENTICATED}
    assert code_of(channel, "Ping", token=pod.json["token"]) == StatusCode.OK


def test_a_connection_may_begin_with_many_calls_if_they_prove_a_role(pod, server):
    with greet(server["grpc"]) as link:
        assert is_heard(link, openings(1000, API + "Read", pod.json["read_token"]))


def test_health_may_be_checked_on_one_connection_for_ever(server):
    with greet(server["grpc"]) as link:
        for stream in range(1, 400, 2):
            link.sendall(call(stream, CHECK))
            assert is_answered(link, stream)


def test_the_calls_of_strangers_end_no_health_check(server):
    with contextlib.ExitStack() as crowd:
        checker = crowd.enter_context(greet(server["grpc"]))
        assert is_heard(checker, openings(1, CHECK))
        for _ in range(100):
            assert is_heard(crowd.enter_context(greet(server["grpc"])), openings(20, CHECK))
        checker.sendall(frame(DATA, END_STREAM, 1, bytes(5)))
        assert is_answered(checker, 1)


def test_a_stranger_leaves_few_bytes_waiting(server):
    part = b"\0" + (60_000).to_bytes(4, "big") + bytes(15_000)
    with greet(server["grpc"]) as link, contextlib.suppress(ConnectionError):
        link.sendall(openings(4, REFLECT) + b"".join(frame(DATA, 0, s, part) for s in (1, 3, 5, 7)))
        list(frames_from(link))


def test_a_crowd_pushes_out_its_own_and_nobody_from_elsewhere(pod, server):
    resource.prlimit(pod.processes[0].pid, resource.RLIMIT_NOFILE, (1200, 1200))
    with contextlib.ExitStack() as crowd:
        client = crowd.enter_context(connect_from_elsewhere(server["grpc"]))
        for _ in range(700):
            assert is_heard(crowd.enter_context(greet(server["grpc"])), b"")
        greeting = PREFACE + frame(SETTINGS, 0, 0)
        client.sendall(greeting + call(1, API + "Ping", token=pod.json["token"]))
        assert is_answered(client, 1)


def test_a_crowd_at_the_http_port_neither_keeps_nor_pushes_others_out(server):
    request = b"GET /livez HTTP/1.1\r\n\r\n"
    with contextlib.ExitStack() as crowd:
        probe = crowd.enter_context(connect_from_elsewhere(server["http"]))
        strangers = [crowd.enter_context(connect(server["http"])) for _ in range(300)]
        strangers[-1].sendall(request)
        assert b"Connection: close" in strangers[-1].recv(4096)
        probe.sendall(request)
        assert b"200 OK" in probe.recv(4096)


@pytest.mark.parametrize("role", ["read_token", "token"])
def test_a_process_with_no_room_is_not_ready_and_the_commonest_role_gives_way(pod, server, role):
    eventually(lambda: get(server["http"], "/readyz")[0] == 200, "it is ready")
    resource.prlimit(pod.processes[0].pid, resource.RLIMIT_NOFILE, (300, 300))
    with contextlib.ExitStack() as crowd:

        def gets_in(token):
            with contextlib.suppress(ConnectionError):
                link = crowd.enter_context(greet(server["grpc"]))
                return is_heard(link, call(1, API + "Ping", token=token))
            return False

        for _ in range(150):
            gets_in(pod.json[role])
        assert gets_in(pod.json["token"]) and gets_in(pod.json["read_token"])
        is_unready = lambda: get(server["http"], "/readyz")[0] == 503
        eventually(lambda: [gets_in(pod.json[role]), is_unready()][1], "it says so")
    eventually(lambda: get(server["http"], "/readyz")[0] == 200, "it is ready again")


def test_a_crowd_of_writers_pushes_out_no_reader_and_no_daemon(pod, server):
    resource.prlimit(pod.processes[0].pid, resource.RLIMIT_NOFILE, (300, 300))
    with contextlib.ExitStack() as crowd:

        def join(method, token):
            link = crowd.enter_context(greet(server["grpc"]))
            is_heard(link, openings(1, API + method, pod.json[token]))
            return link

        def join_many():
            for _ in range(150):
                with contextlib.suppress(ConnectionError):
                    join("Ping", "token")

        reader = join("Ping", "read_token")
        join_many()
        daemon = join("KeepAlive", "token")
        join_many()
        assert is_heard(reader, b"") and is_heard(daemon, b"")


def test_a_crowd_of_one_role_pushes_out_no_newcomer_and_nobody_from_elsewhere(pod, server):
    resource.prlimit(pod.processes[0].pid, resource.RLIMIT_NOFILE, (300, 300))
    ping = call(1, API + "Ping", token=pod.json["read_token"])
    with contextlib.ExitStack() as crowd:
        distant = crowd.enter_context(connect_from_elsewhere(server["grpc"]))
        assert is_heard(distant, PREFACE + frame(SETTINGS, 0, 0) + ping)
        links = []
        for _ in range(200):
            links.append(crowd.enter_context(greet(server["grpc"])))
            is_heard(links[-1], ping)
        assert is_heard(links[-10], b"") and is_heard(distant, b"")


def test_priorities_are_not_looked_at(pod, server):
    """Whoever keeps their tree must refuse a stream that depends on itself."""
    circle = frame(PRIORITY, 0, 1, bytes([0, 0, 0, 1, 15]))
    with greet(server["grpc"]) as link:
        assert is_heard(link, openings(1, API + "Read", pod.json["read_token"]) + circle)


def test_settings_cannot_make_a_process_visit_thousands_of_streams_again_and_again(pod, server):
    with greet(server["grpc"]) as link:
        assert is_heard(link, openings(4000, API + "Read", pod.json["read_token"]))
        assert is_heard(link, window_for_streams(1 << 16) * 10)
        assert not is_heard(link, window_for_streams(1 << 16) * 900)


def test_a_short_answer_does_not_wait_for_the_whole_of_a_long_one(pod, server):
    token, shards = pod.json["read_token"], b"\x0a\x80\x7d" + bytes(16_000)
    pod.settles()
    with greet(server["grpc"]) as link:
        calls = call(1, API + "GetCandidates", shards, token) + call(3, API + "Ping", b"", token)
        link.sendall(window_for_streams(0) + calls)
        for method in "GetCandidates", "Ping":
            ended = f'tenure_calls_total{{method="{method}",code="OK"}}'
            eventually(lambda ended=ended: metric(pod, ended), "it has its answer")
        link.sendall(window_for_streams(1 << 20))
        streams = (stream for kind, _, stream in frames_from(link) if kind == DATA)
        assert 3 in (next(streams), next(streams))


@pytest.mark.skipif(os.getuid() != 0, reason="only root can make another user's folder")
def test_another_user_who_takes_the_ram_folder_stops_no_daemon(formatted):
    taken = own_ram_dir() / "shm/tenure"
    taken.mkdir(parents=True)
    taken.parent.chmod(0o1777)
    os.chown(taken, 65534, 65534)
    for machine in formatted:
        machine.edit("server.toml", "ram_dir = .*", f'ram_dir = "{taken}"')
    first = formatted[0]
    first.start_both()
    eventually(lambda: first.process.poll() or first.events("started"), "it has tried")
    assert first.process.poll() is None
    for machine in formatted[1:]:
        machine.start_both()
    formatted.await_decisions()
    taken.rmdir()
    (instead,) = taken.parent.iterdir()

    first.memory.kill()
    first.memory.wait()
    first.start("memory")
    eventually(lambda: "found=kept" in (first.dir / "memory.log").read_text(), "it has its witness")
    assert list(taken.parent.iterdir()) == [instead]


def test_thousands_may_wait_to_be_heard_but_fewer_once_they_have_been(pod, server):
    with contextlib.ExitStack() as crowd:
        client = crowd.enter_context(connect(server["grpc"]))
        for _ in range(2500):
            crowd.enter_context(connect(server["grpc"]))
        first = crowd.enter_context(greet(server["grpc"]))
        assert is_heard(first, b"")
        client.sendall(
            PREFACE + frame(SETTINGS, 0, 0) + call(1, API + "Ping", token=pod.json["token"])
        )
        assert is_answered(client, 1)

        greeted = [first]
        for _ in range(2100):
            greeted.append(crowd.enter_context(greet(server["grpc"])))
            is_heard(greeted[-1], b"")
        assert sum(is_heard(link, b"") for link in greeted) <= MOST_HEARD_STRANGERS

        # If all of those came within the first one's stay, the newest had to give way instead.
        time.sleep(LEAST_STAY_S)
        assert is_heard(crowd.enter_context(greet(server["grpc"])), b"")
        assert not is_heard(first, b"")


def client_hello():
    out = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(
            ssl.MemoryBIO(), out, server_hostname="x"
        ).do_handshake()
    return out.read()


def test_newcomers_pass_5000_handshakes_from_their_own_address(tmp_path):
    """None is closed unheard, to come back at once and be the newest. So no client needs luck."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    tenure("up", "--dir", tmp_path, "--detach", "--tls", *TINY)
    address, hello = pod_json(tmp_path)["servers"][0]["grpc"], client_hello()
    waiting, is_full, unheard_after_s = selectors.DefaultSelector(), threading.Event(), []

    def flood(_):
        opened = [
            (time.monotonic(), connect(address)) for _ in range(5000 - len(waiting.get_map()))
        ]
        for opened_at, link in opened:
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1" + bytes(7))
            waiting.register(link, selectors.EVENT_READ, opened_at)
            with contextlib.suppress(ConnectionError):
                link.send(hello)
        is_full.set()
        for key, _ in waiting.select(0.1):
            waiting.unregister(key.fileobj)
            answer = b""
            with key.fileobj, contextlib.suppress(ConnectionError):
                answer = key.fileobj.recv(1)
            if not answer:
                unheard_after_s.append(time.monotonic() - key.data)

    with meanwhile(flood):
        assert is_full.wait(PATIENCE_S)
        for _ in range(8):
            tenure("read", 0, "--dir", tmp_path, "--server", address, "--timeout", PATIENCE_S)
    for key in waiting.get_map().values():
        key.fileobj.close()
    assert sum(after_s < GREETING_PATIENCE_S for after_s in unheard_after_s) == 0
    tenure("down", "--dir", tmp_path)
