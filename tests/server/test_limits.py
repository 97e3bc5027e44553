"""Hostile bytes on every port, overload, and watchers that do not keep up."""

import contextlib
import random
import re
import resource
import socket
from pathlib import Path

import grpc
import pytest
import tenure_pb2 as pb
import tenure_pb2_grpc
from grpc import StatusCode
from harness import bearer, channel_to, code_of, connect, get, metric, split_address
from http2 import DATA, HEADERS, MIB, PREFACE, SETTINGS, frame, header_block, peak_mib
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually


def call_opening(path):
    return PREFACE + frame(SETTINGS, 0, 0) + frame(HEADERS, 4, 1, header_block(path))


def hostile_texts(choose):
    sound = [
        call_opening("/grpc.health.v1.Health/Check") + frame(DATA, 1, 1, bytes(5)),
        b"GET /api/history?shard=1&from=1&count=3 HTTP/1.1\r\nAuthorization: Bearer x\r\n\r\n",
        b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nffffffffffffffff\r\n",
        b"GET / HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n",
    ]
    yield from [*sound, b"", b"\xff" * MIB, bytes(MIB), b"GET /" + b"a" * MIB, sound[1] * 1000]
    for _ in range(100):
        yield choose.randbytes(choose.randrange(2000))
        frames = (
            frame(
                choose.randrange(10), choose.randrange(64), choose.randrange(4), choose.randbytes(8)
            )
            for _ in range(5)
        )
        yield call_opening("/tenure.v1.Tenure/Read") + b"".join(frames)
        damaged = bytearray(choose.choice(sound))
        damaged[choose.randrange(len(damaged))] = choose.randrange(256)
        yield damaged


def test_hostile_bytes_on_every_port(pod):
    address = pod.json["servers"][0]["grpc"]
    with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
        for text in hostile_texts(random.Random(1)):
            datagrams.sendto(text[:60000], split_address(address, 2))
            for port in range(4):
                with connect(address, port) as link, contextlib.suppress(ConnectionError):
                    link.sendall(text)
    pod.move([0], 2)
    assert get(pod.json["servers"][0]["http"], "/livez")[0] == 200
    assert not pod.crashed()
    assert peak_mib(pod.processes[0].pid) < 200 and peak_mib(pod.memories[0].pid) < 200


def test_hostile_requests_from_a_client_with_a_token(pod):
    channel, token = channel_to(pod.json["servers"][0]["grpc"]), pod.json["token"]
    choose = random.Random(2)
    for method in "Propose", "Read", "GetCandidates", "Recover", "Status":
        assert code_of(channel, method, b"\xff" * 20, token) == StatusCode.INVALID_ARGUMENT
        for _ in range(100):
            fields = [(choose.randrange(1, 6) << 3, choose.randrange(128)) for _ in range(3)]
            code = code_of(channel, method, b"".join(map(bytes, fields)), token)
            assert code in (StatusCode.OK, StatusCode.INVALID_ARGUMENT)
    too_many = pb.ReadRequest(shards=[0] * 3_000_000).SerializeToString()
    assert code_of(channel, "Read", too_many, token) == StatusCode.INVALID_ARGUMENT
    assert code_of(channel, "Read", bytes(20 * MIB), token) == StatusCode.RESOURCE_EXHAUSTED
    bomb = {"compression": grpc.Compression.Gzip}
    assert code_of(channel, "Read", bytes(400 * MIB), token, **bomb) != StatusCode.OK
    assert code_of(channel, "/no.Such/Method") == StatusCode.UNIMPLEMENTED
    pod.settles()
    assert peak_mib(pod.processes[0].pid) < 200


def test_fields_are_counted_before_a_request_is_parsed(pod):
    channel, token = channel_to(pod.json["servers"][0]["grpc"]), pod.json["token"]
    unknown, entry = b"\x7a\x00", b"\x12\x00"
    assert code_of(channel, "Ping", unknown * 1000, token) == StatusCode.OK
    assert code_of(channel, "Ping", unknown * 8 * MIB, token) == StatusCode.RESOURCE_EXHAUSTED
    for method in "Read", "Watch", "SetCandidates", "Vouch", "Change":
        for field in unknown, entry:
            assert code_of(channel, method, field * 8 * MIB, token) != StatusCode.OK
    assert peak_mib(pod.processes[0].pid) < 200


def test_a_change_names_no_more_servers_than_a_pod_can_have(pod):
    channel, token = channel_to(pod.json["servers"][0]["grpc"]), pod.json["token"]
    many = {"servers": range(1_000_000)}
    for change in {"remove": many}, {"drain": many}, {"shards": {"candidates": [many]}}:
        request = pb.ChangeRequest(**change).SerializeToString()
        assert code_of(channel, "Change", request, token) == StatusCode.INVALID_ARGUMENT


def test_only_the_daemons_own_user_reaches_their_unix_sockets(pod):
    rows = [line.split() for line in Path("/proc/net/unix").read_text().splitlines()]
    listening = {f"socket:[{row[6]}]": row[7] for row in rows if row[3] == "00010000"}
    for program in pod.processes[0], pod.memories[0]:
        names = []
        for descriptor in Path(f"/proc/{program.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError, KeyError):
                names.append(listening[str(descriptor.readlink())])
        assert [Path(name).parent for name in names] == [pod.ram_dir()]
    assert pod.ram_dir().stat().st_mode & 0o077 == 0


def test_a_stranger_cannot_make_a_process_buffer_an_endless_request(pod):
    channel = channel_to(pod.json["servers"][0]["grpc"])
    for path in "/grpc.health.v1.Health/Check", "/tenure.v1.Tenure/Read":
        assert code_of(channel, path, bytes(400 * MIB)) != StatusCode.OK
    pod.settles()
    assert peak_mib(pod.processes[0].pid) < 200


def test_a_flood_of_connections_passes_and_leaves_room_for_the_fabric(pod):
    server = pod.json["servers"][0]
    resource.prlimit(pod.processes[0].pid, resource.RLIMIT_NOFILE, (600, 600))
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with contextlib.ExitStack() as flood:
        for _ in range(600):
            link = flood.enter_context(connect(server["grpc"]))
            with contextlib.suppress(ConnectionError):
                link.sendall(PREFACE + frame(SETTINGS, 0, 0, b""))
        for _ in range(300):
            flood.enter_context(connect(server["http"]))
        for process in pod.processes[1:]:
            process.kill()
        for memory in pod.memories:
            memory.kill()
            memory.start()
        pod.settles()
        assert get(server["http"], "/livez")[0] == 200

    def serves_newcomers():
        return code_of(channel_to(server["grpc"]), "Ping", token=pod.json["token"]) == StatusCode.OK

    eventually(serves_newcomers, "it accepts connections again")


def test_a_process_needs_few_threads_and_still_hangs_up_on_a_silent_stranger(pod):
    threads = Path(f"/proc/{pod.processes[0].pid}/task")
    eventually(lambda: len(list(threads.iterdir())) <= 6, "only six threads are left")
    with connect(pod.json["servers"][0]["grpc"]) as link, contextlib.suppress(ConnectionError):
        link.settimeout(PATIENCE_S)  # The process ends this, after 10 s.
        while link.recv(4096):
            pass


def stub_for(pod, options=()):
    return tenure_pb2_grpc.TenureStub(channel_to(pod.json["servers"][0]["grpc"], options=options))


def test_overload_is_refused_and_cancelled_calls_give_their_places_back(make_pod):
    pod = make_pod(epoch_ms=1000)
    stub, metadata = stub_for(pod), bearer(pod.json["token"])
    count = 65_536
    # Over all groups, so that the server's limit is met before that of any one group's leader.
    shards = [i % len(pod.shards) for i in range(count)]
    columns = {"shards": shards, "primaries": [0] * count, "tags": [1] * count}
    request = pb.ProposeRequest(epoch=pod.epoch_now() + 60, **columns)
    calls = [stub.Propose.future(request, metadata=metadata) for _ in range(80)]
    refused = eventually(lambda: [call for call in calls if call.done()], "a call is refused")
    assert {call.code() for call in refused} == {StatusCode.RESOURCE_EXHAUSTED}
    assert stub.Ping(pb.PingRequest(), metadata=metadata).server == 0
    pod.settles(via=1)
    for call in calls:
        call.cancel()
    eventually(lambda: metric(pod, "tenure_open_calls") == 0, "the places are free")
    pod.settles()


def test_an_epoch_that_is_full_is_refused_with_a_pushback_and_is_still_sealed(make_pod):
    pod = make_pod(epoch_ms=200, **SLOW_TO_SUSPECT)
    stub, metadata = stub_for(pod), bearer(pod.json["token"])
    count, epoch = 65_536, pod.epoch_now() + 60
    request = pb.ProposeRequest(
        epoch=epoch, shards=[0] * count, primaries=[0] * count, tags=[7] * count
    )
    # Well within the limits on queues, and beyond any leader's first quota.
    calls = [stub.Propose.future(request, PATIENCE_S, metadata) for _ in range(16)]
    refused = [call for call in calls if call.code() != StatusCode.OK]
    assert refused and {call.code() for call in refused} == {StatusCode.RESOURCE_EXHAUSTED}
    assert all("grpc-retry-pushback-ms" in dict(call.trailing_metadata()) for call in refused)
    taken = [call.result() for call in calls if call not in refused]
    assert taken and all(set(answers.tags) == {7} for answers in taken)
    pod.move([0], 2)


def test_a_deadline_brings_answers_and_not_an_error(pod):
    request = pb.ProposeRequest(epoch=pod.epoch_now() + 60, shards=[0], primaries=[0], tags=[1])

    def answered():
        request.epoch = pod.epoch_now() + 60
        with contextlib.suppress(grpc.RpcError):  # The machine was too busy for the margin.
            return pod.call("Propose", request, timeout=1).outcomes

    assert eventually(answered, "it answers in time") == [pb.OUTCOME_UNAVAILABLE]


def test_an_idle_watch_is_kept_alive_if_it_asks(pod):
    request = pb.WatchRequest(from_epoch=1 << 40, keepalive_ms=10)
    stream = pod.call("Watch", request)
    assert [len(next(stream).settled) for _ in range(5)] == [0] * 5
    assert metric(pod, "tenure_open_watches") == 1
    stream.cancel()
    eventually(lambda: metric(pod, "tenure_open_watches") == 0, "the watch is let go")


def test_a_process_takes_as_many_watches_and_entries_as_documented_and_no_more(pod):
    table = (Path(__file__).parents[2] / "docs/deploy.md").read_text().replace(",", "")
    watches, entries = (
        int(re.search(rf"^\| {what} \| (\d+) \|", table, re.M)[1])
        for what in ("Watches", "Entries in a request")
    )
    idle = pb.WatchRequest(from_epoch=1 << 40, groups=[0], keepalive_ms=1000)
    streams = [pod.call("Watch", idle) for _ in range(watches)]
    for stream in streams:
        next(stream)
    with pytest.raises(grpc.RpcError) as refusal:
        next(pod.call("Watch", idle))
    assert refusal.value.code() == StatusCode.RESOURCE_EXHAUSTED
    for stream in streams:
        stream.cancel()

    assert len(pod.call("Read", pb.ReadRequest(shards=[0] * entries)).outcomes) == entries
    with pytest.raises(grpc.RpcError) as refusal:
        pod.call("Read", pb.ReadRequest(shards=[0] * (entries + 1)))
    assert refusal.value.code() == StatusCode.INVALID_ARGUMENT


def test_a_watch_fits_a_default_client_and_a_blocked_one_is_ended_without_a_gap(make_pod):
    pod = make_pod(shards=1_000_000, epoch_ms=200)
    small_window = [("grpc.http2.bdp_probe", 0)]
    channel = grpc.insecure_channel(pod.json["servers"][0]["grpc"], small_window)
    watch = tenure_pb2_grpc.TenureStub(channel).Watch
    metadata = bearer(pod.json["read_token"])
    blocked = watch(pb.WatchRequest(from_epoch=1), PATIENCE_S * 2, metadata)
    ended = 'tenure_calls_total{method="Watch",code="RESOURCE_EXHAUSTED"}'
    eventually(lambda: metric(pod, ended) == 1, "the blocked watcher is ended")
    last = {}
    with pytest.raises(grpc.RpcError) as ending:
        for settled in (settled for response in blocked for settled in response.settled):
            assert settled.epoch == last.get(settled.group, 0) + 1
            last[settled.group] = settled.epoch
    assert ending.value.code() == StatusCode.RESOURCE_EXHAUSTED

    listed = set()
    for response in watch(pb.WatchRequest(), PATIENCE_S, metadata):
        listed.update(shard for settled in response.settled for shard in settled.shards)
        if len(listed) == 1_000_000:
            break
