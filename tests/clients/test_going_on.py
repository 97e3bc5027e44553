"""The Python client goes on when the pod does. The servers here are fakes, which say as they are told."""

import collections
import contextlib
import gc
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import tenure
from local_pod import eventually
from tenure import tenure_pb2 as pb
from tenure.hedges import hedge_for

GROUPS = 2


class Server(grpc.GenericRpcHandler):
    def __init__(self, id):
        self.id = id
        self.ready = True
        self.groups = GROUPS
        self.cut_off_from = set()
        self.near = []
        self.rescued = []
        self.turns_away_with = None
        self.refuses = False
        self.has_lost = False
        self.awake = threading.Event()
        self.awake.set()
        self.read_takes_s = (
            0  # Meanwhile its pings wait, as behind a large answer on a narrow link.
        )
        self.reads = set()
        self.watches = []
        self.listed = []
        self.map_version = 0
        self.grpc = grpc.server(ThreadPoolExecutor(32), [self])
        self.address = f"127.0.0.1:{self.grpc.add_insecure_port('127.0.0.1:0')}"
        self.grpc.start()

    def service(self, details):
        name = details.method.split("/")[-1]

        def serve(request, context):
            while context.is_active() and not self.awake.wait(0.01):
                pass
            code = self.turns_away_with
            if code and (name != "Ping" or code == grpc.StatusCode.UNAUTHENTICATED):
                context.abort(code, "as the test asked")
            return getattr(self, name)(request, context)

        streams = name == "Watch"
        make = (
            grpc.unary_stream_rpc_method_handler if streams else grpc.unary_unary_rpc_method_handler
        )
        return make(
            serve, getattr(pb, name + "Request").FromString, lambda m: m.SerializeToString()
        )

    def reaches(self, shard):
        return shard % self.groups not in self.cut_off_from

    def Ping(self, request, context):
        while self.reads and context.is_active():
            time.sleep(0.005)
        pod = {"pod_id": "ours", "timeout_ms": 200, "epoch_ms": 20, "groups": self.groups}
        pod |= {"rescued_groups": self.rescued, "map_version": self.map_version}
        return pb.PingResponse(
            server=self.id, ready=self.ready, near_groups=self.near, servers=self.listed, **pod
        )

    def Read(self, request, context):
        done_at = time.monotonic() + self.read_takes_s
        self.reads.add(context)
        while context.is_active() and time.monotonic() < done_at:
            time.sleep(0.005)
        self.reads.remove(context)
        reached = self.reaches(request.shards[0])
        outcome = pb.OUTCOME_DECIDED if reached else pb.OUTCOME_UNAVAILABLE
        return pb.Answers(outcomes=[outcome], epochs=[1], primaries=[0], tags=[0])

    def GetCandidates(self, request, context):
        sets = [
            {"version": s} if self.reaches(s) else {"unavailable": True} for s in request.shards
        ]
        if not request.partial and not all(map(self.reaches, request.shards)):
            context.abort(grpc.StatusCode.UNAVAILABLE, "cut off")
        return pb.GetCandidatesResponse(candidates=sets)

    def SetCandidates(self, request, context):
        reached = [self.reaches(entry.shard) for entry in request.entries]
        verdicts = ["DECIDED" if each else "UNAVAILABLE" for each in reached]
        return pb.SetCandidatesResponse(verdicts=verdicts, versions=map(int, reached))

    def Change(self, request, context):
        return pb.ChangeResponse(verdict="DECIDED" if self.reaches(0) else "UNAVAILABLE")

    def Recover(self, request, context):
        if not self.reaches(request.group):
            detail = "no process that reaches its memories answered in time; try again"
            return pb.RecoverResponse(detail=detail)
        if self.refuses:
            return pb.RecoverResponse(detail="it has a leader, and needs no recovery")
        return pb.RecoverResponse(possible=True, done=request.confirmed)

    def Watch(self, request, context):
        self.watches.append(request)
        if self.has_lost:
            context.abort(grpc.StatusCode.DATA_LOSS, "as the test asked")
        after = request.resume_after or [max(request.from_epoch - 1, 0)] * len(request.groups)
        epochs = {group: itertools.count(last + 1) for group, last in zip(request.groups, after)}
        while context.is_active():
            news = [{"group": g, "epoch": next(epochs[g])} for g in epochs if self.reaches(g)]
            yield pb.WatchResponse(settled=news)
            time.sleep(0.02)


@pytest.fixture
def fakes():
    made = []

    def make(count):
        made.extend(Server(id) for id in range(count))
        return made

    yield make
    for server in made:
        server.grpc.stop(0)


def client_at_first(servers, **options):
    """It begins at the first server, since the others do not answer until then."""
    for server in servers[1:]:
        server.awake.clear()
    client = tenure.Client([server.address for server in servers], **options)
    assert client.ping().server == 0
    for server in servers:
        server.awake.set()
    return client


CALLS = {
    "get": lambda client: {s: c.version for s, c in client.candidate_sets([5, 6]).items()}
    == {5: 5, 6: 6},
    "set": lambda client: set(
        client.set_candidates(0, {s: tenure.NewCandidates([0], 1, 0) for s in (5, 6)}).values()
    )
    == {(tenure.Verdict.DECIDED, 1)},
    "change": lambda client: client.change(pb.ChangeRequest()).verdict == pb.ChangeResponse.DECIDED,
    "recover": lambda client: client.recover(0).possible,
}


@pytest.mark.parametrize("call", CALLS)
def test_every_call_is_hedged(fakes, call):
    servers = fakes(2)
    servers[0].cut_off_from = {0}
    with client_at_first(servers) as client:
        eventually(lambda: CALLS[call](client), "the second server has answered")


def test_candidates_come_from_a_server_that_reaches_them(fakes):
    servers = fakes(3)
    servers[0].cut_off_from = servers[1].cut_off_from = {0}
    with client_at_first(servers, timeout=600) as client:
        assert client.candidates([0, 1]) == [[], []]


def test_waiting_for_the_candidates_of_a_dead_group_ends_no_other_call(fakes):
    (server,) = fakes(1)
    server.cut_off_from = {0}
    with client_at_first([server], timeout=1) as client:
        stay, _ = client._link.stay(600)
        with pytest.raises(tenure.Error) as failure:
            client.candidates([0])
        assert failure.value.code == grpc.StatusCode.DEADLINE_EXCEEDED
        assert not stay.over.is_set()


def test_a_watch_that_is_dropped_ends_at_once_and_waits_for_no_lock(fakes):
    """The collector may come to one anywhere, also while its own thread is starting a call."""
    with client_at_first(fakes(1)) as client:
        watches = [client.watch(patience=600)]
        next(watches[0])
        stay, _ = client._link.stay(600)
        gc.disable()
        try:
            with ThreadPoolExecutor(1) as other, stay._lock:
                other.submit(watches.clear).result(60)
                assert not stay._calls
        finally:
            gc.enable()


@pytest.mark.parametrize("takes_s", [0.7, 2])
def test_a_slow_hedged_request_is_waited_for(fakes, takes_s):
    servers = fakes(2)
    servers[0].cut_off_from, servers[1].read_takes_s = {0}, takes_s
    with client_at_first(servers) as client:
        eventually(lambda: client.read([0])[0].value, "the second server has answered")


def test_a_second_server_that_falls_silent_does_not_keep_a_call(fakes):
    servers = fakes(2)
    servers[0].cut_off_from, servers[1].read_takes_s = {0}, 86400
    with client_at_first(servers, timeout=86400) as client:
        eventually(lambda: client._link.spare(0), "it knows the second server")
        assert client.read([0])[0].outcome == tenure.Outcome.UNAVAILABLE


def test_a_recovery_is_hedged_only_if_it_had_no_answer():
    request = pb.RecoverRequest(confirmed=True)
    refusal = pb.RecoverResponse(detail="it has a leader, and needs no recovery")
    assert hedge_for(request, refusal) is None
    silence = pb.RecoverResponse(
        detail="no process that reaches its memories answered in time; try again"
    )
    assert hedge_for(request, silence).merge(refusal) == 0
    cut_off = pb.RecoverResponse(detail="too few of its cell's memories answer")
    assert hedge_for(request, cut_off) is None
    assert hedge_for(pb.RecoverRequest(), cut_off)


def test_a_hedged_proposal_repeats_its_losses():
    first = pb.Answers(outcomes=[pb.OUTCOME_DECIDED, pb.OUTCOME_UNAVAILABLE])
    request = pb.ProposeRequest(epoch=9, shards=[0, 1], primaries=[2, 2], tags=[0, 0])
    assert hedge_for(request, first).request.lost_through == []
    request.lost_through.extend([5, 7])
    assert hedge_for(request, first).request.lost_through == [7]


def test_a_hedged_request_goes_beyond_the_standbys(fakes, monkeypatch):
    monkeypatch.setattr(tenure.servers, "STANDBYS", 2)
    servers = fakes(6)
    for server in servers[:-1]:
        server.cut_off_from, server.listed = {1}, [each.address for each in servers]
    servers[-1].near = [1]
    with client_at_first(servers[:2]) as client:
        eventually(lambda: client.read([1])[0].value, "a server of that cell has answered")


@pytest.mark.parametrize("how", ["removed", "dead"])
def test_a_server_that_is_gone_is_offered_no_more(fakes, monkeypatch, how):
    monkeypatch.setattr(tenure.servers, "STANDBYS", 1)
    present, other = fakes(2)
    present.listed, other.near = [present.address, other.address], [1]
    with client_at_first([present]) as client:
        eventually(lambda: client._link.nearer([1]), "a survey has found the other")
        if how == "dead":
            other.grpc.stop(0)
        else:
            present.listed, present.map_version = [present.address], 1
        eventually(lambda: not client._link.any_other(), "it is forgotten")


def test_a_hedged_request_that_fails_goes_to_another_server(fakes, monkeypatch):
    present, failing, sound = fakes(3)
    present.cut_off_from, failing.turns_away_with = {0}, grpc.StatusCode.UNAVAILABLE
    with client_at_first([present, failing, sound]) as client:
        link = client._link
        eventually(lambda: len(link.servers.answering) == 3, "all have answered")
        spares = [(each.address, link.servers.visit(each.address)) for each in (failing, sound)]
        monkeypatch.setattr(link, "spare", lambda _: spares.pop(0))
        assert client.read([0])[0].value


def test_a_hedged_request_goes_to_a_rescuer_that_is_not_ready(fakes):
    servers = fakes(6)
    for server in servers[:-1]:
        server.cut_off_from = {1}
    servers[-1].ready, servers[-1].rescued = False, [1]
    with client_at_first(servers) as client:
        eventually(lambda: client.read([1])[0].value, "the rescuer has answered")


def test_it_leaves_a_server_that_is_not_ready(fakes):
    servers = fakes(2)
    with client_at_first(servers) as client:
        servers[0].ready = False
        eventually(lambda: client.ping().server == 1, "it has moved")


def test_it_starts_though_the_only_server_to_answer_lacks_its_token(fakes):
    odd, good = fakes(2)
    odd.turns_away_with = grpc.StatusCode.UNAUTHENTICATED
    good.awake.clear()
    with tenure.Client([odd.address, good.address]) as client, client.watch() as watch:
        with pytest.raises(tenure.Error) as failure:
            client.ping()
        assert failure.value.code == grpc.StatusCode.UNAUTHENTICATED
        good.awake.set()
        assert next(watch).epoch == 1
        assert client.ping().server == good.id


@pytest.mark.parametrize("code", ["UNAUTHENTICATED", "PERMISSION_DENIED"])
def test_a_call_outlives_one_servers_refusal(fakes, code):
    servers = fakes(2)
    with client_at_first(servers) as client:
        servers[0].turns_away_with = grpc.StatusCode[code]

        def works():
            try:
                return client.read([0])[0].value
            except tenure.Error:
                # On a busy machine the second try may go to the first server again.
                assert code == "PERMISSION_DENIED"

        eventually(works, "the other server has answered")


def test_a_denial_of_a_repeated_creation_leaves_its_outcome_open(fakes):
    [server] = fakes(1)

    def break_off(request, context):
        server.turns_away_with = grpc.StatusCode.PERMISSION_DENIED
        context.abort(grpc.StatusCode.UNAVAILABLE, "the keys were reloaded")

    server.CreateShard = break_off
    with client_at_first([server]) as client, pytest.raises(tenure.OutcomeUnknown):
        client.create_shard()


@pytest.mark.parametrize("code", ["PERMISSION_DENIED", "UNAUTHENTICATED"])
def test_so_does_one_that_follows_the_verdict_unavailable(fakes, code):
    [server] = fakes(1)

    def leave_open(request, context):
        server.turns_away_with = grpc.StatusCode[code]
        return pb.ShardResponse(verdict=pb.ShardResponse.UNAVAILABLE)

    server.CreateShard = leave_open
    with client_at_first([server]) as client, pytest.raises(tenure.OutcomeUnknown):
        client.create_shard()


def test_a_watch_that_has_been_let_in_outlives_a_denial(fakes):
    [server] = fakes(1)

    def deny_after_one_epoch(request, context):
        del server.Watch
        yield next(server.Watch(request, context))
        context.abort(grpc.StatusCode.PERMISSION_DENIED, "for a moment")

    server.Watch = deny_after_one_epoch
    with client_at_first([server]) as client, client.watch(groups=[0]) as watch:
        assert [settled.epoch for settled in itertools.islice(watch, 3)] == [1, 2, 3]


def test_a_read_ends_though_pings_wait_behind_its_answer(fakes):
    servers = fakes(2)
    for server in servers:
        server.read_takes_s = 1.2
    with client_at_first(servers, timeout=40) as client:
        assert client.read([0])[0].value


def test_a_watch_from_the_past_keeps_its_place_while_a_group_is_down(fakes, monkeypatch):
    monkeypatch.setattr(tenure.watch, "_STALL_S", 0.1)
    [server] = fakes(1)
    server.cut_off_from = {1}
    with client_at_first([server]) as client, client.watch(from_epoch=5, patience=600) as watch:
        epochs = itertools.count(5)
        assert next(watch)[:2] == (0, next(epochs))
        server.watches.clear()
        while len(server.watches) < 4:
            assert next(watch)[:2] == (0, next(epochs))
        assert not any(asked.from_epoch and 0 in asked.groups for asked in server.watches)
        server.cut_off_from = set()
        assert next(news for news in watch if news.group == 1).epoch == 5


@pytest.mark.parametrize("says_near", [True, False])
def test_a_watch_has_every_side_of_a_cut_at_once(fakes, monkeypatch, says_near):
    monkeypatch.setattr(tenure.watch, "_STALL_S", 0.5)
    monkeypatch.setattr(tenure.watch, "_MOST_STALLS", 1)
    servers = fakes(3)
    for server in servers:
        server.groups, server.cut_off_from = 3, {0, 1, 2} - {server.id}
        server.near = [server.id] * says_near
    with client_at_first(servers) as client, client.watch(patience=600) as watch:
        last, recent = [0, 0, 0], collections.deque(maxlen=12)

        def take():
            news = next(watch)
            assert news.epoch == last[news.group] + 1
            last[news.group] = news.epoch
            recent.append(news.group)
            assert sum(last) < 3000

        while len(set(recent)) < 3:
            take()
        for server in servers:
            server.cut_off_from = set()
        while watch._follower._detours:
            take()


def three_sides(fakes):
    servers = fakes(3)
    for server in servers:
        server.groups, server.cut_off_from, server.near = 3, {0, 1, 2} - {server.id}, [server.id]
    return servers


def test_a_watch_finds_a_stalled_group_however_often_its_client_moves(fakes, monkeypatch):
    monkeypatch.setattr(tenure.watch, "_STALL_S", 2.0)
    servers = three_sides(fakes)
    with client_at_first(servers) as client, client.watch(patience=600) as watch:
        moved_at, moves = time.monotonic(), 0
        while next(watch).group != 2:
            if time.monotonic() > moved_at + 1:
                moved_at, moves = time.monotonic(), moves + 1
                client._link.prefer(servers[moves % 2].address)
                assert moves < 30


def test_a_move_to_another_side_takes_no_group_from_a_watch(fakes, monkeypatch):
    monkeypatch.setattr(tenure.watch, "_STALL_S", 3600)
    # So that a busy machine causes no move of its own.
    monkeypatch.setattr(tenure.link.Link, "_silence_s", 60)
    monkeypatch.setattr(tenure.servers, "_PING_TIMEOUT_S", 60)
    servers = three_sides(fakes)[:2]
    with client_at_first(servers) as client, client.watch(patience=600) as watch:
        assert next(watch).group == 0

        def comes_from_the_other():
            if client.ping().server == 0:
                client._link.prefer(servers[1].address)
            return next(watch).group == 1

        eventually(comes_from_the_other, "it has moved")
        assert any(news.group == 0 for news in itertools.islice(watch, 500))


@pytest.mark.parametrize("groups", [2, 3])
def test_a_watch_does_not_go_to_and_fro_between_groups_that_are_down(fakes, monkeypatch, groups):
    """Each of two has a server near it. A third group, if there is one, goes on."""
    monkeypatch.setattr(tenure.watch, "_STALL_S", 0.1)
    servers = fakes(3)
    for server in servers:
        server.groups, server.cut_off_from = groups, {0, 1}
    servers[1].near, servers[2].near = [0], [1]
    choices, choose = [], tenure.watch._Follower._tries_another

    def note(follower, *arguments):
        follower._stalls = 10**6  # As after a long outage.
        choices.append(choose(follower, *arguments))
        return choices[-1]

    monkeypatch.setattr(tenure.watch._Follower, "_tries_another", note)
    with client_at_first(servers) as client, client.watch(patience=0.2) as watch:
        until = time.monotonic() + 4
        while time.monotonic() < until:
            with contextlib.suppress(tenure.Stalled):
                next(watch)
    assert sum(choices) <= 6


def test_a_loss_that_only_a_detour_tells_of_ends_the_watch(fakes, monkeypatch):
    monkeypatch.setattr(tenure.watch, "_STALL_S", 0.5)
    servers = fakes(2)
    servers[0].cut_off_from = {1}
    servers[1].near, servers[1].has_lost = [1], True
    with client_at_first(servers) as client, client.watch(patience=600) as watch:
        with pytest.raises(tenure.Error) as failure:
            for _ in watch:
                assert len(servers[1].watches) < 3
        assert failure.value.code == grpc.StatusCode.DATA_LOSS


def test_a_group_that_is_down_keeps_no_other_from_its_detour(fakes, monkeypatch):
    """Group 0 is down, and its detour happens to lead to the server that is near group 1."""
    monkeypatch.setattr(tenure.watch, "_STALL_S", 0.5)
    own, other = servers = fakes(2)
    for server in servers:
        server.groups, server.cut_off_from = 3, {0}
    other.near = [1]
    with client_at_first(servers) as client, client.watch(patience=600) as watch:
        while not watch._follower._detours:
            next(watch)
        watch._follower._stalls = 10**6  # As after a long outage.
        own.cut_off_from = {0, 1}

        def comes_from_other():
            # On a busy machine the whole client may have moved there.
            return next(watch).group == 1 and (
                1 in watch._follower._detours or client.ping().server == 1
            )

        eventually(comes_from_other, "group 1 goes on")
