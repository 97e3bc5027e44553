"""What one connection, or a crowd of them, can cost a process. Each flood ends by itself."""

import contextlib
import ctypes
import os
import resource
import threading
import time
from pathlib import Path

import grpc
import pytest
import tenure_pb2 as pb
import tenure_pb2_grpc
from grpc import StatusCode
from harness import TINY, bearer, channel_to, code_of, get, metric, pod_json
from http2 import (
    CONTINUATION,
    DATA,
    END_HEADERS,
    HEADERS,
    PING,
    PRIORITY,
    RESET,
    SETTINGS,
    call,
    frame,
    greet,
    header_block,
    meanwhile,
    peak_mib,
    window_for_streams,
)
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually, tenure

READ, WATCH = "/tenure.v1.Tenure/Read", "/tenure.v1.Tenure/Watch"
HEALTH = "/grpc.health.v1.Health/"
REFLECT = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"
FLOOD_S = 0.75
MOST_GROWTH_MIB = 64


def streams(burst):
    return range(burst * 1000 + 1, burst * 1000 + 1000, 2)


def opening(stream, path=READ):
    return frame(HEADERS, END_HEADERS, stream, header_block(path))


def reflection_requests(burst):
    name = b"tenure.proto"
    request = bytes([0, 0, 0, 0, len(name) + 2, 3 << 3 | 2, len(name)]) + name
    return opening(2 * burst + 1, REFLECT) + frame(DATA, 0, 2 * burst + 1, request * 800)


def endless_header(burst):
    start = frame(HEADERS, 0, 1, header_block(READ) + b"\0\x01x\x7f\x81\xff\xff\xff\x03")
    return (b"" if burst else start) + frame(CONTINUATION, 0, 1, b"a" * 16384) * 16


# Each makes the bytes of its nth burst. None of them ever reads.
FLOODS = {
    "rapid-reset": lambda n: b"".join(
        opening(s) + frame(RESET, 0, s, bytes([0, 0, 0, 8])) for s in streams(n)
    ),
    "endless-header": endless_header,
    "pings": lambda n: frame(PING, 0, 0, b"12345678") * 1000,
    "settings": lambda n: frame(SETTINGS, 0, 0) * 1000,
    "priorities": lambda n: b"".join(frame(PRIORITY, 0, s, bytes(5)) for s in streams(n)),
    "refused-calls": lambda n: b"".join(call(s, READ) for s in streams(n)),
    "idle-calls": lambda n: b"".join(opening(s, HEALTH + "Check") for s in streams(n)),
    "health-watches": lambda n: b"".join(call(s, HEALTH + "Watch") for s in streams(n)),
    "reflection": reflection_requests,
}


def is_sanitized(pid):
    return b"__sanitizer" in Path(f"/proc/{pid}/exe").read_bytes()


@contextlib.contextmanager
def growing_at_most(pid, mib):
    before = peak_mib(pid)
    yield
    # A sanitizer keeps what is freed.
    assert peak_mib(pid) - before < mib or is_sanitized(pid)


@pytest.mark.parametrize("tls", [[], ["--tls"]], ids=["plain", "tls"])
def test_a_strangers_flood_costs_little_and_others_are_served(tmp_path, tls):
    tenure("up", "--dir", tmp_path, "--detach", *tls, *TINY)
    pod = pod_json(tmp_path)
    server, ca_file = pod["servers"][0], pod["ca_file"] if tls else None
    address, pid = server["grpc"], server["process"]["pid"]
    for name, burst in FLOODS.items():

        def flood(over, burst=burst):
            with greet(address, ca_file) as link:
                link.settimeout(0.2)
                for n in range(100_000):
                    if over.is_set() or peak_mib(pid) > 2048:
                        return
                    link.sendall(burst(n))

        with growing_at_most(pid, MOST_GROWTH_MIB), meanwhile(flood):
            time.sleep(FLOOD_S)
            newcomer = channel_to(address, ca_file)
            assert code_of(newcomer, "Ping", token=pod["token"]) == StatusCode.OK, name
    tenure("down", "--dir", tmp_path)


def test_strangers_who_fill_every_place_lock_nobody_out(pod):
    address = pod.json["servers"][0]["grpc"]
    resource.prlimit(pod.processes[0].pid, resource.RLIMIT_NOFILE, (600, 600))
    with contextlib.ExitStack() as crowd:
        for _ in range(700):
            with contextlib.suppress(ConnectionError):
                crowd.enter_context(greet(address)).sendall(call(1, HEALTH + "Watch"))
        assert code_of(channel_to(address), "Ping", token=pod.json["token"]) == StatusCode.OK
        assert code_of(channel_to(address), HEALTH + "Check") == StatusCode.OK
        assert len(os.listdir(f"/proc/{pod.processes[0].pid}/fd")) < 310


def test_clients_that_do_not_read_lose_their_calls_and_others_keep_theirs(make_pod):
    pod = make_pod(shards=200_000, epoch_ms=20, candidates=3, **SLOW_TO_SUSPECT)
    address, token = pod.json["servers"][0]["grpc"], pod.json["read_token"]
    diligent = pod.call(
        "Watch", pb.WatchRequest(groups=[0], primary=0, onlooker=True), timeout=None
    )
    pod.await_tick(400)
    old_tables = [pb.WatchRequest(from_epoch=n).SerializeToString() for n in range(1, 400)]
    candidates = pb.GetCandidatesRequest(shards=[0] * 16_000).SerializeToString()
    floods = {"Watch": old_tables, "GetCandidates": [candidates] * 4000}
    with growing_at_most(pod.processes[0].pid, 320):
        for method, requests in floods.items():
            with greet(address) as link:
                link.sendall(window_for_streams(0))
                ended = f'tenure_calls_total{{method="{method}",code="%s"}}'
                for n, request in enumerate(requests):
                    # More at once would be refused, and leave no reply unread.
                    if method == "GetCandidates" and n % 20 == 1:
                        eventually(lambda n=n, ok=ended % "OK": metric(pod, ok) >= n, "it answers")
                    link.sendall(call(2 * n + 1, f"/tenure.v1.Tenure/{method}", request, token))
                code, least = ("RESOURCE_EXHAUSTED", 200) if method == "Watch" else ("OK", 4000)
                eventually(lambda: metric(pod, ended % code) >= least, "they have been served")
        with greet(address) as link:  # The same all at once. Each is answered or refused.
            link.sendall(window_for_streams(0))
            for n in range(4000):
                link.sendall(call(2 * n + 1, "/tenure.v1.Tenure/GetCandidates", candidates, token))
            codes = ended % "OK", ended % "RESOURCE_EXHAUSTED"
            eventually(lambda: sum(metric(pod, code) for code in codes) >= 8000, "all have ended")
    newest = pod.epoch_now()
    give_up = threading.Timer(PATIENCE_S, diligent.cancel)
    give_up.start()
    try:
        assert any(one.epoch >= newest for response in diligent for one in response.settled)
    finally:
        give_up.cancel()


@pytest.mark.parametrize("has_writer", [False, True], ids=["alone", "beside-a-writer"])
def test_what_waits_behind_an_unread_response_counts_against_its_reader(make_pod, has_writer):
    pod = make_pod(shards=400_000, epoch_ms=20, candidates=3, **SLOW_TO_SUSPECT)
    pod.await_tick(400)
    token, pid = pod.json["read_token"], pod.processes[0].pid
    shed = 'tenure_calls_total{method="Watch",code="RESOURCE_EXHAUSTED"}'
    late = pb.ProposeRequest(epoch=1, shards=range(1000), primaries=[0] * 1000, tags=[1] * 1000)

    def have_been_shed():
        if has_writer:
            pod.call("Propose", late)
        return metric(pod, shed) >= 300

    with growing_at_most(pid, 320), greet(pod.json["servers"][0]["grpc"]) as link:
        requests = [pb.WatchRequest(from_epoch=n + 1, keepalive_ms=5) for n in range(400)]
        calls = [
            call(2 * n + 1, WATCH, r.SerializeToString(), token) for n, r in enumerate(requests)
        ]
        link.sendall(window_for_streams(0) + b"".join(calls))
        eventually(have_been_shed, "most of the watches have been ended")


@pytest.mark.parametrize("path", ["/metrics", "/api/status", "/api/overview"])
def test_scrapes_get_a_small_share_of_a_leaders_thread(make_pod, path):
    """A crowded machine can only make that share smaller."""
    pod = make_pod(shards=1 << 18, epoch_ms=1000, **SLOW_TO_SUSPECT)
    pod.settles([0])
    for first in range(0, len(pod.shards), 1 << 15):
        entries = [{"shard": first + n, "servers": [0, 1, 2]} for n in range(1 << 15)]
        pod.call("SetCandidates", pb.SetCandidatesRequest(entries=entries, force=True))
    pod.settles([0])
    leader = pod.status().groups[0].leader
    schedule = Path(f"/proc/{pod.processes[leader].pid}/schedstat")
    began, had_worked = time.monotonic_ns(), int(schedule.read_text().split()[0])
    with meanwhile(
        lambda _: get(pod.json["servers"][leader]["http"], path, pod.json["read_token"])
    ):
        time.sleep(3)
    worked = int(schedule.read_text().split()[0]) - had_worked
    assert worked < (time.monotonic_ns() - began) / 5 or is_sanitized(pod.processes[leader].pid)


def test_a_client_may_cancel_calls_by_the_thousand_and_keep_its_connection(pod):
    watch = pod.call("Watch", pb.WatchRequest())
    for _ in range(3000):
        pod.call("Watch", pb.WatchRequest(from_epoch=1 << 40, groups=[0])).cancel()
    newest = pod.epoch_now()
    assert any(one.epoch > newest for response in watch for one in response.settled)


def test_one_process_serves_5000_filtered_watches_and_200_of_everything(make_pod):
    pod = make_pod(shards=20_000, epoch_ms=2000, **SLOW_TO_SUSPECT)
    channel = channel_to(pod.json["servers"][0]["grpc"])
    watch, metadata = tenure_pb2_grpc.TenureStub(channel).Watch, bearer(pod.json["read_token"])
    epoch = pod.epoch_now()
    primaries = pod.read(epoch).primaries
    wishes = [n % len(pod.servers) for n in range(5000)] + [None] * 200
    opened = [
        watch(pb.WatchRequest(from_epoch=epoch, primary=wish), 4 * PATIENCE_S, metadata)
        for wish in wishes
    ]
    eventually(lambda: metric(pod, "tenure_open_watches") == len(wishes), "all are open")
    held = {w: sum(w in (None, primary) for primary in primaries) for w in set(wishes)}
    for wish, stream in list(zip(wishes, opened))[::7]:
        tables = {}
        while len(tables) < len(pod.groups):
            tables |= {s.group: len(s.shards) for s in next(stream).settled if s.epoch == epoch}
        assert sum(tables.values()) == held[wish]
    channel.close()


@contextlib.contextmanager
def frozen(thread):
    seize, interrupt, detach, any_child = 0x4206, 0x4207, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(seize, thread, None, None) != 0:
        pytest.skip("this machine does not let one thread be stopped")
    try:
        assert ptrace(interrupt, thread, None, None) == 0
        os.waitpid(thread, any_child)
        yield
    finally:
        ptrace(detach, thread, None, None)


def thread_named(name, process):
    threads = Path(f"/proc/{process.pid}/task").iterdir()
    (found,) = (int(each.name) for each in threads if (each / "comm").read_text() == name + "\n")
    return found


def api_thread(process):
    return thread_named("grpc", process)


def test_old_tables_do_not_pile_up_while_the_api_is_stuck(make_pod):
    """The tables that these watches ask for take 900 MiB."""
    pod = make_pod(shards=200_000, epoch_ms=20, candidates=3, **SLOW_TO_SUSPECT)
    process, token = pod.processes[0], pod.json["read_token"]
    pod.await_tick(400)
    requests = [pb.WatchRequest(from_epoch=n).SerializeToString() for n in range(1, 400)]
    with growing_at_most(process.pid, 320), greet(pod.json["servers"][0]["grpc"]) as link:
        calls = (call(2 * n + 1, WATCH, request, token) for n, request in enumerate(requests))
        link.sendall(window_for_streams(0) + b"".join(calls))
        eventually(lambda: metric(pod, "tenure_open_watches") >= 200, "they have begun")
        with frozen(api_thread(process)):
            time.sleep(4)
        shed = 'tenure_calls_total{method="Watch",code="RESOURCE_EXHAUSTED"}'
        eventually(lambda: metric(pod, shed) >= 200, "the fetching goes on")


def test_lists_of_candidates_are_counted_until_the_api_has_taken_them(make_pod):
    pod = make_pod(candidates=3, **SLOW_TO_SUSPECT)
    request = pb.GetCandidatesRequest(shards=[0]).SerializeToString()
    pod.settles()
    pod.cli("fault", "slow", "--what", "process", "--pick", "ids:0", "--by-ms", 1000)
    with greet(pod.json["servers"][0]["grpc"]) as link:
        link.sendall(call(1, "/tenure.v1.Tenure/GetCandidates", request, pod.json["read_token"]))
        answered = 'tenure_calls_total{method="GetCandidates",code="OK"}'
        eventually(lambda: metric(pod, "tenure_open_calls") or metric(pod, answered), "it begins")
        eventually(lambda: metric(pod, "tenure_open_calls") == 0, "its share returns")
        assert metric(pod, answered) == 1


def test_a_daemon_is_not_blamed_while_its_calls_cannot_be_read(make_pod):
    """Its time is 1.5 s, and its process waits five times that for the thread."""
    pod = make_pod(keepalive="true", stand_ins="true", **SLOW_TO_SUSPECT)

    def primaries():
        return {primary for primary, _ in pod.settles(via=1)}

    eventually(lambda: primaries() == set(pod.servers), "all are primaries")
    with frozen(api_thread(pod.processes[0])):
        time.sleep(2.5)
    assert 0 in primaries()
    with frozen(api_thread(pod.processes[0])):
        eventually(lambda: 0 not in primaries(), "a thread that stays stuck costs the shards")


def test_the_largest_calls_hold_up_no_other_and_move_no_shard(make_pod):
    """Waits are counted in the time that threads have worked, and so hold on any machine."""
    pod = make_pod(servers=8, keepalive="true", stand_ins="true", **SLOW_TO_SUSPECT)
    process, entry = pod.processes[0], {"shard": 1, "epoch": 1, "servers": range(8)}
    request = pb.SetCandidatesRequest(entries=[entry] * (1 << 18), life=pod.begin_run(0))
    bulk = tenure_pb2_grpc.TenureStub(channel_to(pod.json["servers"][0]["grpc"]))

    def primaries():
        return [primary for primary, _ in pod.settles(via=1)]

    def begin():
        return bulk.SetCandidates.future(request, PATIENCE_S, bearer(pod.json["token"]))

    def worked(thread):
        return int(Path(f"/proc/{process.pid}/task/{thread}/schedstat").read_text().split()[0])

    def share_of_longest_wait():
        began, longest, large = worked(side), 0, begin()
        while not large.done():
            had_worked = worked(api)
            pod.call("Describe", pb.DescribeRequest())
            longest = max(longest, worked(api) - had_worked)
        assert large.code() != StatusCode.INVALID_ARGUMENT
        return longest / max(worked(side) - began, 1)

    eventually(lambda: set(primaries()) == set(pod.servers), "all are primaries")
    before = primaries()
    begin().exception()
    api, side = api_thread(process), thread_named("grpc-side", process)
    shares = sorted(share_of_longest_wait() for _ in range(9))
    assert shares[4] < 1 / 8
    with frozen(side):
        large = begin()
        pod.await_tick(pod.epoch_now() + 90)  # Longer than a process waits for gRPC's thread.
        assert pod.call("Describe", pb.DescribeRequest()) and not large.done()
    assert primaries() == before


def test_a_process_whose_api_is_stuck_is_not_ready(pod):
    http = pod.json["servers"][0]["http"]
    api = api_thread(pod.processes[0])
    eventually(lambda: get(http, "/readyz")[0] == 200, "it is ready")
    with frozen(api):
        assert get(http, "/readyz")[0] == 503
        assert get(http, "/metrics")[0] == 200
    eventually(lambda: get(http, "/readyz")[0] == 200, "it is ready again")


def test_a_reason_of_any_bytes_and_length_reaches_a_stock_client(pod):
    request = pb.ChangeRequest(add={"newcomers": [{"address": "é 100% \n" + "x" * 20_000}]})
    with pytest.raises(grpc.RpcError) as refusal:
        pod.call("Change", request)
    assert refusal.value.code() == StatusCode.INVALID_ARGUMENT
    assert "é 100%" in refusal.value.details()


@pytest.mark.parametrize("tls", [[], ["--tls"]], ids=["plain", "tls"])
def test_each_of_a_crowd_of_connections_gets_every_epoch_while_others_leave(tmp_path, tls):
    """There are enough of them for the writes to be shared out among threads."""
    tenure("up", "--dir", tmp_path, "--detach", *tls, *TINY)
    pod = pod_json(tmp_path)
    address, ca_file = pod["servers"][0]["grpc"], pod["ca_file"] if tls else None
    apart = [("grpc.use_local_subchannel_pool", 1)]
    channels = [channel_to(address, ca_file, apart) for _ in range(400)]
    request, metadata = pb.WatchRequest(from_epoch=1, groups=[0]), bearer(pod["token"])
    watches = [tenure_pb2_grpc.TenureStub(c).Watch(request, PATIENCE_S, metadata) for c in channels]
    epochs = [(settled.epoch for response in w for settled in response.settled) for w in watches]
    assert [next(one) for one in epochs] == [1] * len(epochs)
    last = tenure_pb2_grpc.TenureStub(channels[0]).Read(pb.ReadRequest(shards=[0]), 5, metadata)
    for epoch in range(2, last.epochs[0] + 10):
        assert [next(one) for one in epochs] == [epoch] * len(epochs)
        if epoch > last.epochs[0]:
            epochs.pop()
            channels.pop().close()
    tenure("down", "--dir", tmp_path)
