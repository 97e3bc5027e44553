"""The Python client against servers that send just what the test says, in the order that it says."""

import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import tenure
import tenure_pb2 as pb
import tenure_pb2_grpc
from local_pod import eventually
from tenure import Failover, Outcome, Owner, Settled, Value
from tenure.owner_table import OwnerTable
from tenure.pod_clock import PodClock

P, Q = 4, 5


class FakeServer(tenure_pb2_grpc.TenureServicer):
    """Of a pod with one shard, which P holds in epoch 7, the last to settle."""

    def __init__(self):
        self.failovers = []  # (epoch, primary)
        self.has_room = True
        self.holds_proposals = False
        self.proposed = threading.Event()
        self.time_s = 0
        self.genesis_s = None  # If set, the time runs from then.
        self.pings_return_in_s = 0
        self.pod_id = "ours"
        self.ahead = {}
        self.timeout_ms = 200
        self._server = grpc.server(ThreadPoolExecutor(16), options=[("grpc.so_reuseport", 0)])
        tenure_pb2_grpc.add_TenureServicer_to_server(self, self._server)
        self.address = f"127.0.0.1:{self._server.add_insecure_port('127.0.0.1:0')}"
        self._server.start()

    def stop(self):
        self._server.stop(0).wait()

    def Ping(self, request, context):
        shape = {"timeout_ms": self.timeout_ms, "epoch_ms": 10, "shards": 1, "groups": 1}
        shape |= {"pod_id": self.pod_id, "ahead": self.ahead}
        time_s = time.monotonic() - self.genesis_s if self.genesis_s else self.time_s
        shape["uptime_ns"] = time.monotonic_ns() if self.genesis_s else round(time_s * 10**9)
        time.sleep(self.pings_return_in_s)
        return pb.PingResponse(memories_time_unix_ns=round(time_s * 10**9), **shape)

    def Propose(self, request, context):
        self.proposed.set()
        eventually(lambda: not self.holds_proposals or not context.is_active(), "it is let go")
        return pb.Answers(outcomes=[pb.OUTCOME_REFUSED], epochs=[99], primaries=[0], tags=[0])

    def Read(self, request, context):
        epoch, primary = self.failovers[-1] if request.early else (7, P)
        return pb.Answers(
            outcomes=[pb.OUTCOME_DECIDED], epochs=[epoch], primaries=[primary], tags=[0]
        )

    def Watch(self, request, context):
        def news(epoch, primary):
            return [{"epoch": epoch, "shards": [0], "primaries": [primary], "tags": [0]}]

        if not self.has_room:
            context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "too many watches")
        if not any(request.resume_after):
            yield pb.WatchResponse(settled=news(7, P))
        ended = threading.Event()
        context.add_callback(ended.set)
        while not ended.wait(0.02) and context.is_active():
            # Again and again, and the newest first.
            told = self.failovers[::-1] if request.early else []
            yield pb.WatchResponse(failovers=[one for each in told for one in news(*each)])


@pytest.fixture
def servers():
    both = [FakeServer(), FakeServer()]
    yield both
    for server in both:
        server.stop()


@pytest.fixture
def client(servers):
    with tenure.Client([server.address for server in servers]) as opened:
        yield opened


def news(kind, epoch, primary=None):
    return kind(0, epoch, {} if primary is None else {0: Value(primary)})


@pytest.mark.parametrize("primary", [None, P])
def test_the_highest_epoch_wins_in_whatever_order_and_however_often_it_is_told(primary):
    to_q, back_to_p = news(Failover, 8, Q), news(Failover, 9, P)
    for steps in set(itertools.permutations("qqppss")):
        table = OwnerTable(primary)
        table.apply(news(Settled, 7, P))
        seals = iter([news(Settled, 8, Q), news(Settled, 9, P)])
        told = 0
        for step in steps:
            changed = table.apply({"q": to_q, "p": back_to_p}.get(step) or next(seals))
            is_nine = table.owner(0) is not None and table.owner(0).since == 9
            told += len(changed) * is_nine
            assert is_nine == (told > 0), "it went back"
        assert (table.owner(0), told) == (Owner(P, 0, epoch=9, since=9), 1)


def test_a_failover_that_is_told_only_once_begins_a_tenure_for_the_server_that_held_the_shard():
    table = OwnerTable(P)
    table.apply(news(Settled, 7, P))
    assert table.apply(news(Failover, 9, P)) == [0]
    assert table.owner(0) == Owner(P, 0, epoch=9, since=9)


def test_a_tenure_ends_at_a_late_failover_to_the_same_server_and_at_missed_epochs():
    table = OwnerTable(P)
    table.apply(news(Settled, 7, P))
    table.apply(news(Settled, 8))
    assert table.apply(news(Settled, 9, P)) == []
    assert table.apply(news(Failover, 8, P)) == [0]
    assert table.owner(0) == Owner(P, 0, epoch=9, since=8)
    table.next_is_whole = True
    assert table.apply(news(Settled, 20, P)) == [0]
    table.next_is_whole = True
    assert table.apply(news(Settled, 21)) == [0]
    assert table.apply(news(Failover, 21, P)) == []
    assert table.owner(0) is None


def test_a_table_takes_failovers_by_default_also_from_its_next_server(servers, client):
    tenures = []
    early = tenure.Primaries(
        client,
        primary=P,
        on_tenure=lambda _, owner: tenures.append(owner),
        stale_after=3600,
        exclusive=False,
    )
    with early, tenure.Primaries(client, early=False, stale_after=3600) as at_ticks:
        early.wait_for(7)
        at_ticks.wait_for(7)
        servers[1].failovers = [(8, Q), (9, P)]
        servers[0].stop()
        eventually(lambda: len(tenures) > 1, "a new tenure begins")
        assert tenures == [Owner(P, 0, 7, 7), Owner(P, 0, 9, 9)]
        assert early.owner(0) == tenures[-1] and at_ticks.owner(0) == tenures[0]
    assert client.read([0], early=True)[0].epoch == 9 and client.read([0])[0].epoch == 7
    with client.watch(early=True) as watch:
        assert [type(next(watch)) for _ in range(2)] == [Settled, Failover]


def test_a_client_waits_out_no_silence_for_servers_that_have_exited(servers):
    for server in servers:
        server.timeout_ms = 3_600_000
    # So many that the other server is hardly ever in the first wave of a search.
    exited = [f"127.0.{host // 200}.{host % 200 + 1}:1" for host in range(400)]
    with tenure.Client([server.address for server in servers] + exited) as client:
        client.propose(99, {0: Value(P)})
        first, second = sorted(servers, key=lambda server: not server.proposed.is_set())
        first.stop()
        client.propose(99, {0: Value(P)})
        assert second.proposed.is_set()


def test_a_watch_says_that_no_server_has_room_and_goes_on_at_one_that_has(servers, client):
    def outcome():
        try:
            return next(watch).epoch
        except tenure.Stalled as stalled:
            return stalled.code

    for server in servers:
        server.has_room = False
    with client.watch(patience=0.1) as watch:
        eventually(lambda: outcome() == grpc.StatusCode.RESOURCE_EXHAUSTED, "it says so")
        client.propose(99, {0: Value(P)})
        min(servers, key=lambda server: server.proposed.is_set()).has_room = True
        eventually(lambda: outcome() == 7, "it has found the other server")


def test_a_table_that_is_far_behind_the_pods_time_is_not_current(servers, client):
    for server in servers:
        server.time_s = 7200
    with tenure.Primaries(client, stale_after=3600) as table:
        table.wait_for(7)
        eventually(lambda: (client.pod_time() or 0) >= 7200, "it knows the time")
        with pytest.raises(tenure.Stalled, match="after epoch 7"):
            table.owner(0)


def test_a_table_that_lags_behind_a_log_that_is_ahead_of_time_is_not_current(servers, client):
    for server in servers:
        server.ahead = {0: 1_000_000}
    with tenure.Primaries(client, stale_after=3600) as table:
        table.wait_for(7)
        with pytest.raises(tenure.Stalled, match="after epoch 7"):
            table.owner(0)


def test_late_pings_do_not_set_the_pods_time_back(servers):
    server = servers[0]
    server.genesis_s, server.pings_return_in_s, server.ahead = time.monotonic(), 0.2, {0: 1_000_000}
    with tenure.Client([server.address]) as client:
        for _ in range(3):
            client.ping()
            assert time.monotonic() - server.genesis_s <= client.pod_time()
        server.ahead = {0: 2_000_000}
        client.ping()
        assert client.epoch_ahead(0) >= 2_000_009, "the log has gone on since it was told of"


def test_a_log_is_ahead_until_a_ping_shows_that_its_tick_has_come():
    clock = PodClock()
    asked_at = time.monotonic() - 8
    pod = pb.PingResponse(
        epoch_ms=200, memories_time_unix_ns=10**9, uptime_ns=10**9, ahead={0: 20}
    )
    clock.note(pod, asked_at)
    assert clock.epoch_ahead(0) >= 59
    clock.note(
        pb.PingResponse(epoch_ms=200, memories_time_unix_ns=5 * 10**9, uptime_ns=5 * 10**9),
        asked_at + 4,
    )
    assert clock.epoch_ahead(0) == 0


def test_a_log_is_ahead_no_further_than_a_server_that_tells_no_time_says():
    def ping(age_s, is_in_use=True, **said):
        uptime_ns = (1000 - age_s) * 10**9
        clock.note(
            pb.PingResponse(epoch_ms=200, uptime_ns=uptime_ns, **said), now - age_s, is_in_use
        )

    clock, now = PodClock(), time.monotonic()
    ping(600, memories_time_unix_ns=10**9, ahead={0: 9000, 1: 9000})
    ping(500, is_in_use=False)
    assert clock.epoch_ahead(1) >= 11_999
    ping(8, ahead={0: 10_480})
    assert 10_519 <= clock.epoch_ahead(0) < 11_999
    assert clock.epoch_ahead(1) == 0


def test_late_pings_do_not_hide_a_leap_of_the_pods_time(servers):
    server = servers[0]
    server.genesis_s, server.pings_return_in_s = time.monotonic(), 0.2
    with tenure.Client([server.address]) as client:
        client.ping()
        server.genesis_s -= 3600

        def has_heard():
            client.ping()
            age_s, time_s = time.monotonic() - server.genesis_s, client.pod_time()
            assert time_s < 3600 or age_s <= time_s
            return time_s >= 3600

        eventually(has_heard, "it hears of the leap")


def test_a_renewal_begins_a_tenure_though_its_failover_never_came():
    table = OwnerTable(P)
    table.apply(news(Settled, 7, P))
    assert table.apply(Settled(0, 8, {0: Value(P)}, renewed=frozenset([0]))) == [0]
    assert table.owner(0).since == 8


def test_a_table_may_be_closed_by_its_own_callback(client):
    made, closed = threading.Event(), threading.Event()

    def on_tenure(*_):
        made.wait()
        table.close()
        closed.set()

    table = tenure.Primaries(client, on_tenure=on_tenure)
    made.set()
    with pytest.raises(tenure.Error, match="closed"):
        table.join()
    assert closed.is_set()


def test_a_client_keeps_to_the_pod_that_its_file_names(servers, tmp_path):
    servers[0].pod_id = "theirs"
    pod = {"pod_id": "ours", "token": None, "servers": [{"grpc": servers[0].address}]}
    (tmp_path / "pod.json").write_text(json.dumps(pod))
    with tenure.Client.for_dir(tmp_path, timeout=0.5) as client:
        with pytest.raises(tenure.Error):
            client.ping()
        with client.keep_alive(0) as alive:
            eventually(lambda: "another pod" in str(alive.error), "the daemon is told")


def test_a_refusal_does_not_speak_for_a_try_that_was_never_answered(servers, client):
    for server in servers:
        server.holds_proposals = True
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(client.propose, 99, {0: Value(P)})
        first = eventually(lambda: [s for s in servers if s.proposed.is_set()], "it is sent")[0]
        first.stop()
        for server in servers:
            server.holds_proposals = False
        assert call.result()[0].outcome == Outcome.UNAVAILABLE
    eventually(lambda: client.propose(99, {0: Value(P)})[0].outcome == Outcome.REFUSED, "it is new")
