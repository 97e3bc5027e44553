"""Storage daemons that call KeepAlive, on real pods."""

import contextlib
import socket
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import wait as readable

import grpc
import pytest
import tenure
import tenure_pb2 as pb
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually
from tenure import NO_PRIMARY

TTL_S = 1.5  # So that a busy machine makes none late.


class Daemons:
    def __init__(self, pod, client):
        self.pod, self.client = pod, client
        self.runs, self.well = {}, {}

    def start(self, *servers):
        for server in servers:
            well = self.well[server] = threading.Event()
            well.set()
            run = self.client.keep_alive(server, ttl=TTL_S, is_healthy=well.is_set)
            self.runs[server] = run
            eventually(lambda run=run: run.error is None, "the process answers")

    def shares(self):
        answers = self.client.read(self.pod.shards, early=True)
        return Counter(answer.value.primary if answer.value else None for answer in answers)

    def await_primaries(self, servers):
        eventually(lambda: set(self.shares()) == set(servers), f"the primaries are {servers}")

    def await_state(self, server, state):
        eventually(lambda: self.pod.status().servers[server].daemon == state, "the status says so")


@pytest.fixture
def pod(make_pod):
    return make_pod(keepalive="true", **SLOW_TO_SUSPECT)


@pytest.fixture
def daemons(pod):
    with tenure.Client.for_dir(pod.dir) as client:
        opened = Daemons(pod, client)
        yield opened
        for run in opened.runs.values():
            run.leave()


@pytest.fixture
def serving(pod, daemons):
    daemons.start(*pod.servers)
    daemons.await_primaries(pod.servers)
    return daemons


def test_the_first_daemon_of_a_cold_start_takes_no_more_than_its_share(pod, daemons):
    assert pod.settles() == [(NO_PRIMARY, 0)] * len(pod.shards)
    for _ in "formatted", "resumed":
        daemons.start(3)
        daemons.await_state(3, pb.DAEMON_STARTING)
        daemons.await_state(0, pb.DAEMON_AWAITED)
        pod.settles()
        daemons.start(0, 1, 2, 4)
        daemons.await_primaries(pod.servers)
        assert max(daemons.shares().values()) == len(pod.shards) // len(pod.servers)
        pod.down()
        for run in daemons.runs.values():
            run.leave()
        pod.up()


def test_a_cold_start_ends_without_the_daemons_that_never_call(daemons):
    daemons.start(1, 2)
    daemons.await_primaries([1, 2])


def test_servers_whose_daemons_hang_or_leave_lose_their_shards_and_still_lead(pod, serving):
    leaders = {group.leader for group in pod.status().groups}
    last = min(set(pod.servers) - leaders)
    *hung, leaving = set(pod.servers) - {last}
    for server in hung:
        serving.well[server].clear()
    serving.runs[leaving].leave()
    serving.await_primaries([last])
    serving.await_state(hung[0], pb.DAEMON_LATE)
    serving.await_state(leaving, pb.DAEMON_LEFT)
    status = pod.status()
    assert {group.leader for group in status.groups} == leaders
    assert all(server.process_up for server in status.servers)

    serving.well[last].clear()
    serving.await_primaries([NO_PRIMARY])
    serving.well[hung[0]].set()
    serving.await_primaries([hung[0]])


def test_a_new_run_gets_new_tokens_and_the_old_run_is_told_to_stop(pod, serving):
    table = tenure.Primaries(serving.client, stale_after=PATIENCE_S)
    table.wait_for(pod.epoch_now() + 1, PATIENCE_S)
    before = {shard: table.owner(shard) for shard in pod.shards}
    old = serving.runs[2]
    serving.start(2)
    eventually(lambda: old.error, "the old run hears of the new")
    assert old.error.code == grpc.StatusCode.INVALID_ARGUMENT
    old.leave()
    own = {shard for shard, owner in before.items() if owner.primary == 2}
    eventually(lambda: all(table.owner(s).since > before[s].since for s in own), "tokens are new")
    table.wait_for(pod.epoch_now() + 2, PATIENCE_S)
    assert {shard for shard in pod.shards if table.owner(shard).since != before[shard].since} == own
    assert all(table.owner(shard).primary == 2 for shard in own)
    table.close()


def test_a_daemon_finds_its_process_again_after_a_restart(pod, serving):
    pod.processes[1].kill()
    serving.await_primaries([0, 2, 3, 4])
    pod.processes[1].start()
    serving.await_state(1, pb.DAEMON_ON_TIME)
    pod.move([0], 1)


def call_once(pod, via, **fields):
    """Over a stream of its own, which then ends."""
    return list(pod.call("KeepAlive", iter([pb.KeepAliveRequest(**fields)]), via))


def test_neither_a_stream_that_ends_nor_a_pause_of_the_process_is_a_death(make_pod):
    pod = make_pod(keepalive="true", timeout_ms=20_000, heartbeat_ms=20)
    for server in pod.servers:
        assert len(call_once(pod, server, ttl_ms=60_000, server=server)) == 1
    eventually(lambda: {p for p, _ in pod.settles()} == set(pod.servers), "all are primaries")
    before = pod.settles()
    call_once(pod, 4, ttl_ms=3000, server=4)
    pod.processes[4].pause()
    time.sleep(4)
    pod.processes[4].resume()
    assert pod.status(via=4).servers[4].daemon == pb.DAEMON_ON_TIME
    call_once(pod, 4, ttl_ms=60_000, server=4)
    assert pod.settles() == before


def test_a_daemon_finds_that_its_connection_died_without_a_word(pod):
    """As when the machine of a hung process is reset: only the next packet brings the news."""
    host, port = pod.status().servers[0].grpc.rsplit(":", 1)
    has_hung = threading.Event()

    def carry(near, far):
        while not has_hung.is_set():
            for source in readable([near, far], 0.05):
                (far if source is near else near).sendall(source.recv(65536))

    def swallow(near):
        while readable([near], 2 * TTL_S):
            assert near.recv(65536)

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as pool:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        with tenure.Client.for_dir(pod.dir) as client:
            with client.keep_alive(0, ttl=TTL_S, address=address) as run:
                with listener.accept()[0] as near, socket.create_connection((host, port)) as far:
                    carrying = pool.submit(carry, near, far)
                    try:
                        eventually(lambda: run.error is None, "the process answers")
                    finally:
                        has_hung.set()
                    carrying.result()
                    swallow(near)
                    assert readable([near, listener], PATIENCE_S), "it only waits"
                assert readable([listener], PATIENCE_S), "it calls no more"
                assert run.error is not None


def test_a_run_that_only_says_that_it_leaves_ends_no_other(pod):
    call_once(pod, 0, ttl_ms=60_000, life=2)
    assert len(call_once(pod, 0, life=1, leaving=True)) == 1
    assert len(call_once(pod, 0, ttl_ms=60_000, life=2)) == 1
    call_once(pod, 0, life=2, leaving=True)
    eventually(lambda: pod.status().servers[0].daemon == pb.DAEMON_LEFT, "it has left")


def test_a_run_that_only_says_that_it_leaves_puts_off_no_failover(make_pod):
    """A silence that nobody noted would count only after five of these timeouts."""
    pod = make_pod(keepalive="true", timeout_ms=20_000)
    call_once(pod, 0, ttl_ms=2000, life=2)
    call_once(pod, 0, life=1, leaving=True)
    eventually(lambda: pod.status().servers[0].daemon == pb.DAEMON_LATE, "it is missed")


def test_a_request_for_another_server_or_with_a_bad_ttl_is_refused(pod):
    for ttl_ms, server in (100, 1), (9, 0), (60_001, 0):
        with pytest.raises(grpc.RpcError) as refusal:
            call_once(pod, 0, ttl_ms=ttl_ms, server=server)
        assert refusal.value.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert pod.status().servers[0].daemon == pb.DAEMON_AWAITED


def test_a_pod_without_keepalive_answers_and_takes_no_notice(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    before = pod.settles()
    assert len(call_once(pod, 0, ttl_ms=10, server=0, leaving=True)) == 1
    assert pod.settles() == before
    assert pod.status().servers[0].daemon == pb.DAEMON_UNKNOWN


def test_stand_ins_are_hit_by_hand_and_end_with_the_pod(make_pod):
    pod = make_pod(keepalive="true", stand_ins="true", **SLOW_TO_SUSPECT)

    def await_states(*wanted):
        eventually(lambda: tuple(s.daemon for s in pod.status().servers) == wanted, wanted)

    def stand_ins():
        return subprocess.run(["pgrep", "-f", f"keepalive . --dir {pod.dir} "]).returncode == 0

    on_time, late = pb.DAEMON_ON_TIME, pb.DAEMON_LATE
    await_states(*[on_time] * 5)
    pod.cli("fault", "pause", "--what=daemon", "--pick=ids:1")
    pod.cli("fault", "kill", "--what=daemon", "--pick=ids:2")
    await_states(on_time, late, late, on_time, on_time)
    eventually(lambda: {p for p, _ in pod.settles()} == {0, 3, 4}, "their shards have moved")
    pod.cli("fault", "undo")
    await_states(*[on_time] * 5)
    assert stand_ins()
    pod.down()
    assert not stand_ins()


def test_only_stand_ins_can_be_hit(pod):
    refusal = pod.cli("fault", "kill", "--what=daemon", "--pick=all", check=False)
    assert refusal.returncode == 2 and "--stand-ins" in refusal.stderr


def test_an_old_run_stays_old_though_its_process_died_as_it_answered(pod):
    def call(life, first_stamp=0):
        request = pb.KeepAliveRequest(life=life, ttl_ms=1000, first_stamp=first_stamp)
        return next(pod.call("KeepAlive", iter([request])))

    stamp = call(life=1).stamp
    pod.processes[0].kill()
    pod.processes[0].start()
    newer = call(life=2).stamp
    with pytest.raises(grpc.RpcError, match="newer run"):
        call(life=1, first_stamp=stamp)
    assert call(life=2, first_stamp=newer)


def test_a_run_is_kept_by_the_time_that_it_is_answered(pod):
    """Even the last of a flood, and though it repeats no stamp."""

    def call(*lives):
        return pod.call("KeepAlive", (pb.KeepAliveRequest(life=n, ttl_ms=1000) for n in lives))

    for last in range(1000, 6000, 1000):
        answers = call(*range(last - 499, last + 1))
        for _ in range(500):
            next(answers)
        pod.processes[0].kill()
        pod.processes[0].start()
        next(call(last + 1))
        with pytest.raises(grpc.RpcError, match="newer run"):
            next(call(last))


def test_a_run_that_calls_as_its_process_starts_is_not_taken_for_old(pod, tmp_path, monkeypatch):
    def call(life, first_stamp=0):
        request = pb.KeepAliveRequest(life=life, ttl_ms=1000, first_stamp=first_stamp)
        return pod.call("KeepAlive", iter([request]))

    next(call(life=1))
    # That run repeats no stamp, so only the file can show that it is old.
    pod.processes[0].kill()
    # The process takes calls, but no step, while it waits to tell this socket that it is ready.
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(tmp_path / "notify"))
        with contextlib.suppress(BlockingIOError):
            while True:
                with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as other:
                    other.sendto(b"", socket.MSG_DONTWAIT, systemd.getsockname())
        monkeypatch.setenv("NOTIFY_SOCKET", systemd.getsockname())
        pod.processes[0].start()
        first = call(life=2)
        time.sleep(2)
    assert next(call(life=2, first_stamp=next(first).stamp))
    with pytest.raises(grpc.RpcError, match="newer run"):
        next(call(life=1))
