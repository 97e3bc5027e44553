"""Storage daemons on the Serve stream, with the libraries for Python and for C, on real pods."""

import contextlib
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import c_link
import grpc
import pytest
import tenure
import tenure_pb2 as pb
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, LocalPod, eventually
from local_pod import tenure as run_tenure
from relay import Relay
from tenure import ServeEvent

LONG_TTL_S = 60  # So that only the tests that mean to make a daemon late do.


class Daemon:
    def __init__(self, link):
        self.link, self.held, self.dead, self.events = link, {}, set(), []

    def read(self):
        while event := self.link.next_event(0):
            self.events.append(event)
            if event.kind == ServeEvent.LOST_ALL:
                self.held.clear()
            elif event.kind == ServeEvent.LOST:
                assert self.held.pop(event.shard).token == event.token
            elif event.kind in (ServeEvent.DEAD, ServeEvent.ALIVE):
                (self.dead.add if event.kind == ServeEvent.DEAD else self.dead.discard)(
                    event.server
                )
            else:
                self.held[event.shard] = event
        return self

    def told(self, kind):
        return [event for event in self.read().events if event.kind == kind]

    def answer(self, id):
        return eventually(lambda: [e for e in self.read().events if e.id == id], "it has one")[0]

    def await_end(self, why):
        with pytest.raises(tenure.Error, match=why):
            eventually(lambda: not self.read(), "its run has ended")


@pytest.fixture(params=["python", "c"])
def start(request):
    links = []

    def start(pod, server, ttl=LONG_TTL_S, address=None, token="write_token", keeps_sets=False):
        address, token = address or pod.json["servers"][server]["grpc"], pod.json[token]
        if request.param == "c":
            library = request.getfixturevalue("c_library")
            links.append(
                c_link.CLink(library, server, ttl, keeps_sets, address=address, token=token)
            )
        else:
            with tenure.Client([pod.json["servers"][0]["grpc"]], token=token) as client:
                links.append(client.serve(server, ttl=ttl, address=address, keeps_sets=keeps_sets))
        return Daemon(links[-1])

    yield start
    for link in links:
        link.leave()


@pytest.fixture
def pod(make_pod):
    return make_pod(candidates=3, **SLOW_TO_SUSPECT)


def await_tenures(pod, daemon, server):
    """Until it holds just what the pod says, and that is something."""

    def holds_them():
        held, primaries = set(daemon.read().held), pod.read(via=server).primaries
        return held and held == {shard for shard in pod.shards if primaries[shard] == server}

    eventually(holds_them, f"the daemon of server {server} holds its shards")
    return daemon


def test_events_carry_the_homes(pod, client, start):
    def has_the_pods_homes(daemon):
        held = daemon.read().held
        return [event.homes for event in held.values()] == client.homes(held)

    daemon = await_tenures(pod, start(pod, 1), 1)
    assert all(len(event.homes) == 3 for event in daemon.held.values())
    assert has_the_pods_homes(daemon)

    # In one group, so that a column has homes that are the set between others that are not.
    shards = sorted(daemon.held, key=lambda shard: shard % len(pod.groups))[1:7:2]
    before = {shard: daemon.held[shard] for shard in shards}
    pod.cli("shards", *(f"{s}={homes}" for s, homes in zip(shards, ("4,0", "any", "0-4"))))
    eventually(lambda: has_the_pods_homes(daemon), "it has heard of the new homes")
    assert [daemon.held[shard].homes for shard in shards] == [[4, 0], [], [0, 1, 2, 3, 4]]
    for shard, old in before.items():
        new = daemon.held[shard]
        assert new.kind == ServeEvent.CHANGED
        assert (new.token, new.version, new.servers) == (old.token, old.version, old.servers)
    assert has_the_pods_homes(await_tenures(pod, start(pod, 1), 1))
    assert client.shard(shards[0]).homes == [4, 0]


def test_a_daemon_gains_shards_with_their_sets_and_changes_those(pod, client, start):
    await_tenures(pod, start(pod, 1), 1)  # A server's first run would need no takeovers.
    daemon = await_tenures(pod, start(pod, 1), 1)

    def sets():
        return {shard: (list(e.servers), e.version, 0) for shard, e in daemon.read().held.items()}

    def sets_in_pod():
        return {shard: tuple(one)[:3] for shard, one in client.candidate_sets(sets()).items()}

    assert sets() == sets_in_pod()
    first = min(daemon.held.values(), key=lambda event: event.shard)
    backup = first.servers[-1]
    change = daemon.link.change_set
    assert (
        daemon.answer(change(first.shard, first.token, 0, [1, backup])).kind == ServeEvent.DECIDED
    )
    for version, servers, why in (0, [1], "another version"), (1, [1, 99], "does not know"):
        refusal = daemon.answer(change(first.shard, first.token, version, servers))
        assert refusal.kind == ServeEvent.REFUSED and why in refusal.reason
        assert (refusal.version, refusal.servers) == (1, [1, backup])

    others = {shard: one for shard, one in sets().items() if shard != first.shard}
    daemon.link.out_of_sync(backup)
    for held in daemon.held.values():
        daemon.link.taken_over(held.shard, held.token)
    eventually(lambda: backup not in sets()[first.shard][0], "it has left one set")
    pod.decided(pod.epoch_now() + 1)
    assert sets_in_pod() == others | {first.shard: sets()[first.shard]}

    daemon.link.out_of_sync(backup)
    eventually(lambda: all(backup not in one[0] for one in sets().values()), "it has left the sets")
    assert sets() == sets_in_pod()

    change(first.shard, first.token, 2, [1, 1])
    daemon.await_end("name server 1 twice")


def test_a_copy_that_has_rejoined_stays_while_the_pod_refuses_to_drop_it_elsewhere(
    pod, client, start
):
    shard, promised = 0, len(pod.groups)
    pod.cli("shards", f"{shard}=1,2,3", f"{promised}=1,2,3")
    pod.move([shard, promised], 1)
    daemon = await_tenures(pod, start(pod, 1), 1)

    def rejoin():
        held = daemon.held[shard]
        return daemon.link.change_set(shard, held.token, held.version, [1, 2])

    for each in shard, promised:
        daemon.link.taken_over(each, daemon.held[each].token)
    pod.move([promised], 2, at_once=True)
    daemon.link.out_of_sync(2)
    eventually(lambda: daemon.read().held[shard].servers == [1, 3], "it is dropped")
    rejoin()
    daemon.link.out_of_sync(2)
    eventually(lambda: daemon.read().held[shard].servers == [1], "it is dropped again")
    daemon.link.out_of_sync(2)
    assert daemon.answer(rejoin()).kind == ServeEvent.DECIDED
    pod.decided(pod.epoch_now() + 4)
    assert client.candidates([shard]) == [[1, 2]]


def test_a_second_daemon_ends_the_first_even_across_a_restart_of_the_process(pod, start):
    with Relay(pod.json["servers"][1]["grpc"]) as relay:
        first = await_tenures(pod, start(pod, 1), 1)
        second = await_tenures(pod, start(pod, 1, address=relay.address), 1)
        first.await_end("a newer run")
        with relay.cut():
            third = await_tenures(pod, start(pod, 1), 1)
            pod.processes[1].kill()
            pod.processes[1].start()
            pod.status(1)
        second.await_end("a newer run")
    eventually(lambda: third.told(ServeEvent.LOST_ALL), "it has begun again")
    pod.move([min(first.held)], 1)
    await_tenures(pod, third, 1)
    tokens = [
        (e.shard, e.token)
        for d in (first, second, third)
        for e in d.events
        if e.kind == ServeEvent.GAINED
    ]
    assert len(set(tokens)) == len(tokens)


@pytest.mark.parametrize("start", ["c"], indirect=True)
@pytest.mark.parametrize("first_back", ["old", "new"])
def test_after_a_reboot_an_old_daemon_gives_way_to_its_successors_table(pod, start, first_back):
    address = pod.json["servers"][1]["grpc"]
    with Relay(address) as to_old, Relay(address) as to_new, contextlib.ExitStack() as stack:
        old = await_tenures(pod, start(pod, 1, address=to_old.address), 1)
        cuts = {run: stack.enter_context(contextlib.ExitStack()) for run in ("old", "new")}
        cuts["old"].enter_context(to_old.cut())
        client = tenure.Client([to_new.address], token=pod.json["token"], learn_servers=False)
        table = stack.enter_context(tenure.Primaries(stack.enter_context(client), primary=1))
        table.wait_for(timeout=PATIENCE_S)
        alive = client.keep_alive(1, ttl=1, address=to_new.address)
        stack.callback(alive.leave)
        eventually(lambda: not alive.error, "it is heard")
        cuts["new"].enter_context(to_new.cut())
        pod.processes[1].kill()
        (pod.ram_dir() / "process-1.runs").unlink()
        pod.processes[1].start()

        cuts.pop(first_back).close()
        if first_back == "old":
            eventually(lambda: old.told(ServeEvent.LOST_ALL), "it has begun again")
        else:
            table.wait_for(pod.epoch_now() + 2, PATIENCE_S)
        cuts.popitem()[1].close()
        old.await_end("a newer run")
        table.wait_for(pod.epoch_now() + 2, PATIENCE_S)
        eventually(lambda: not alive.error, "it is heard again")


@pytest.mark.parametrize("start", ["python"], indirect=True)
def test_a_signals_handler_may_leave_in_the_midst_of_a_request(pod, start):
    link = await_tenures(pod, start(pod, 1), 1).link

    def interrupt(frame, event, _):
        if event == "call" and frame.f_code.co_name == "_send_unsent":
            sys.setprofile(None)
            link.leave()

    def ask():
        sys.setprofile(interrupt)
        link.out_of_sync(2)

    asker = threading.Thread(target=ask, daemon=True)
    asker.start()
    asker.join(PATIENCE_S)
    link.leave = lambda: None  # Or the fixture would hang too.
    assert not asker.is_alive()
    with pytest.raises(tenure.Error, match="has left"):
        link.next_event(0)


@pytest.mark.parametrize("start", ["c"], indirect=True)
def test_an_operator_adds_no_copy_while_the_primary_cannot_hear(pod, start):
    def force(timeout):
        entry = {"shard": held.shard, "version": held.version, "servers": pod.servers}
        request = pb.SetCandidatesRequest(force=True, entries=[entry])
        with contextlib.suppress(grpc.RpcError):
            return pod.call("SetCandidates", request, timeout=timeout).verdicts[0]

    daemon = await_tenures(pod, start(pod, 1), 1)
    held = next(iter(daemon.held.values()))
    run_tenure("restart", "begin", "--dir", pod.dir)
    pod.processes[1].kill()
    eventually(lambda: not pod.status().servers[1].process_up, "it is found dead")
    assert force(2) != pb.SetCandidatesResponse.DECIDED
    found = pod.call("GetCandidates", pb.GetCandidatesRequest(shards=[held.shard]))
    assert list(found.candidates[0].servers) == list(held.servers)
    pod.processes[1].start()
    eventually(lambda: force(5) == pb.SetCandidatesResponse.REFUSED, "nor once it can")


@pytest.mark.parametrize("start", ["c"], indirect=True)
def test_after_a_reboot_a_run_that_never_had_a_token_gives_way(make_pod, start):
    pod = make_pod(candidates=3, epoch_ms=1000, **SLOW_TO_SUSPECT)
    address = pod.json["servers"][1]["grpc"]
    with Relay(address) as to_old, Relay(address) as to_new, contextlib.ExitStack() as old_cut:
        old = start(pod, 1, address=to_old.address)
        eventually(lambda: not old.read().link.error, "it is answered")
        old_cut.enter_context(to_old.cut())
        new = await_tenures(pod, start(pod, 1, address=to_new.address), 1)
        with to_new.cut():
            pod.processes[1].kill()
            (pod.ram_dir() / "process-1.runs").unlink()
            pod.processes[1].start()
            eventually(lambda: old.read().link.error, "it has noticed")
            old_cut.close()
            eventually(lambda: not old.read().link.error, "it is back")
        eventually(lambda: new.told(ServeEvent.LOST_ALL), "its successor has begun again")
        old.await_end("a newer run")


def test_a_drop_that_the_pod_refuses_is_reported(pod, start):
    daemon = await_tenures(pod, start(pod, 1), 1)
    held = next(iter(daemon.held.values()))
    other = next(server for server in held.servers if server != 1)
    with tenure.Client.for_dir(pod.dir) as client:
        epoch = client.coming_epoch(held.shard) + 50
        client.propose(epoch, {held.shard: tenure.Value(other, 1)}, at_once=True)
    # On a slow machine the pod may not know this for the server's first run, and would skip the rest.
    for each in daemon.held.values():
        daemon.link.taken_over(each.shard, each.token)
    daemon.link.out_of_sync(other)
    (skipped,) = eventually(lambda: daemon.told(ServeEvent.SKIPPED), "it is told")
    assert skipped.shard == held.shard and "decided at once" in skipped.reason


@pytest.mark.parametrize("start", ["c"], indirect=True)  # gRPC sends no call to a silent server.
def test_a_first_hello_that_is_repeated_ends_no_newer_run(pod, start):
    earlier = await_tenures(pod, start(pod, 1), 1)
    with Relay(pod.json["servers"][1]["grpc"]) as relay:
        relay.passes_answers = False
        unanswered = start(pod, 1, address=relay.address)
        with pytest.raises(tenure.Error, match="a newer run"):
            eventually(lambda: unanswered.read() and not earlier.read(), "its hello has been taken")
        with relay.cut():
            newer = await_tenures(pod, start(pod, 1), 1)
            relay.passes_answers = True
        unanswered.await_end("a newer run")
    await_tenures(pod, newer, 1)


def test_a_stream_that_breaks_goes_on_with_its_tokens_and_its_requests(pod, start):
    with Relay(pod.json["servers"][1]["grpc"]) as relay:
        daemon = await_tenures(pod, start(pod, 1, address=relay.address), 1)
        kept, moved, *_ = daemon.held.values()
        with relay.cut():
            eventually(lambda: daemon.read().link.error, "it has noticed")
            id = daemon.link.change_set(kept.shard, kept.token, 0, [1])
            pod.move([moved.shard], moved.servers[-1], via=1)
        assert daemon.answer(id).kind == ServeEvent.DECIDED
        assert moved.shard not in await_tenures(pod, daemon, 1).held
        assert not daemon.told(ServeEvent.LOST_ALL)


def test_a_daemon_that_stops_asking_or_leaves_is_dead_to_the_others(make_pod, start):
    pod = make_pod(servers=3, racks=3, replicas=3, keepalive="true", **SLOW_TO_SUSPECT)
    stays, hangs, leaves = daemons = [start(pod, 0), start(pod, 1, ttl=1.5), start(pod, 2)]

    def states():
        return [server.daemon for server in pod.status().servers]

    eventually(
        lambda: all(map(Daemon.read, daemons)) and states() == [pb.DAEMON_ON_TIME] * 3, "all call"
    )
    leaves.link.leave()
    eventually(
        lambda: stays.read().dead == {1, 2} and len(stays.held) == len(pod.shards), "one has all"
    )
    eventually(lambda: states()[1:] == [pb.DAEMON_LATE, pb.DAEMON_LEFT], "the status says why")
    eventually(lambda: hangs.read() and stays.read().dead == {2}, "the one that hung is back")
    eventually(lambda: not hangs.read().held, "it has heard what it lost")


def state_of(pod, server):
    return pod.status(server).servers[server].daemon


def test_a_daemon_leaves_though_its_stream_has_just_broken(make_pod, start):
    pod = make_pod(keepalive="true", **SLOW_TO_SUSPECT)

    def leaves():
        """A library gives that only a second, which a crowded machine may miss."""
        with Relay(pod.json["servers"][1]["grpc"]) as relay:
            daemon = start(pod, 1, address=relay.address)
            eventually(lambda: not daemon.read().link.error, "it is answered")
            with relay.cut():
                time.sleep(0.1)
            daemon.link.leave()
        pod.await_tick(pod.epoch_now() + 2)
        return state_of(pod, 1) == pb.DAEMON_LEFT

    eventually(leaves, "a daemon has left")


@pytest.mark.parametrize("start", ["python"], indirect=True)
def test_neither_requests_nor_new_streams_keep_a_hung_daemon_alive(make_pod, start):
    pod = make_pod(keepalive="true", **SLOW_TO_SUSPECT)
    with Relay(pod.json["servers"][1]["grpc"]) as relay:
        daemon = start(pod, 1, ttl=2, address=relay.address)
        eventually(lambda: daemon.read() and state_of(pod, 1) == pb.DAEMON_ON_TIME, "it calls")

        def asks_in_vain():
            daemon.link.out_of_sync(2)
            return state_of(pod, 1) == pb.DAEMON_LATE

        eventually(asks_in_vain, "it is late")
        with relay.cut():
            pass
        time.sleep(0.5)
        assert state_of(pod, 1) == pb.DAEMON_LATE
        eventually(lambda: daemon.read() and state_of(pod, 1) == pb.DAEMON_ON_TIME, "it is back")


def test_python_sends_the_word_of_a_slow_daemon_that_takes_no_more_events(pod, client):
    with client.serve(1, ttl=20) as link:
        daemon = await_tenures(pod, Daemon(link), 1)
        held = next(iter(daemon.held.values()))
        daemon.answer(link.change_set(held.shard, held.token, held.version, [1, 2]))
        time.sleep(6)
        link.out_of_sync(1)
        eventually(lambda: list(client.candidates([held.shard])[0]) == [2], "its copy is dropped")


def test_changes_of_one_turn_have_ids_of_their_own(pod, start):
    daemon = await_tenures(pod, start(pod, 1), 1)
    good, stale, *_ = daemon.held.values()
    replaced, made, refused = [
        daemon.link.change_set(held.shard, held.token, version, [1])
        for held, version in ((good, 99), (good, good.version), (stale, 99))
    ]
    assert len({replaced, made, refused}) == 3
    assert daemon.answer(made).kind == ServeEvent.DECIDED
    assert daemon.answer(refused).kind == ServeEvent.REFUSED


def test_a_drain_asks_the_daemon_to_release_its_shards(pod, client, start):
    daemon = await_tenures(pod, start(pod, 1), 1)
    released = set()

    def has_released_all():
        for event in daemon.told(ServeEvent.RELEASE):
            assert event.server in set(event.servers) - {1}
            if event.shard not in released:
                daemon.link.release(event.shard, event.token)
                released.add(event.shard)
        return not daemon.held

    client.change(tenure.ChangeRequest(drain={"servers": [1]}))
    eventually(has_released_all, "its shards have moved")
    assert released


@pytest.mark.parametrize(
    "start, leader_dies", [("python", False), ("c", False), ("c", True)], indirect=["start"]
)
def test_a_rebalance_waits_for_a_daemon_that_is_slow_to_release(make_pod, start, leader_dies):
    pod = make_pod(servers=3, replicas=3, shards=1, groups_per_cell=1, **SLOW_TO_SUSPECT)
    pod.cli("shards", "0=1")
    pod.cli("shards", "0=1,2")
    daemon = start(pod, 1)
    eventually(lambda: daemon.read().held, "it holds the shard")
    pod.cli("shards", "0=2,1")
    with ThreadPoolExecutor() as pool:
        command = pool.submit(pod.cli, "rebalance", "--confirm")
        eventually(lambda: daemon.told(ServeEvent.RELEASE), "it is asked to release the shard")
        if leader_dies:  # The next leader begins the wait anew.
            time.sleep(4)
            pod.processes[0].kill()
    assert "Moved 1 shards" in command.result().stdout


def test_a_daemon_that_can_never_serve_is_told_why(pod, start):
    start(pod, 1, token="read_token").await_end("needs the pod's write token")
    start(pod, 1, address=pod.json["servers"][2]["grpc"]).await_end("process of server 2")


@pytest.mark.parametrize(
    "options, why",
    [
        ({"address": "127.0.0.1"}, "host:port"),
        ({"address": "127.0.0.1:1", "token": "a\nb"}, "not ASCII"),
        ({"address": "127.0.0.1:1", "ca_file": "/nowhere"}, "ca_file: No such file"),
        ({"address": "127.0.0.1:1", "key_file": "key"}, "go together"),
    ],
)
def test_the_c_library_names_a_bad_option(c_library, options, why):
    link = c_link.CLink(c_library, 0, 1, **options)
    Daemon(link).await_end(why)
    link.leave()


def test_a_malformed_stream_is_ended_with_the_reason(pod):
    hello = pb.ServeRequest(hello={"ttl_ms": 1000})
    for why, requests in {
        "needs a hello": [pb.ServeRequest()],
        "only that": [hello, hello],
        "ttl_ms": [pb.ServeRequest(hello={"ttl_ms": 1})],
        "`resume`": [pb.ServeRequest(hello={"ttl_ms": 1000, "resume": b"\xff"})],
        "`id`": [hello, pb.ServeRequest(releases=[{}] * 10_000)],
    }.items():
        with pytest.raises(grpc.RpcError) as ended:
            list(pod.call("Serve", iter(requests)))
        assert ended.value.code() == grpc.StatusCode.INVALID_ARGUMENT
        assert why in ended.value.details()


def test_after_a_restore_added_shards_drop_copies_once_they_are_taken_over(pod, tmp_path):
    added, restored = len(pod.shards), LocalPod(tmp_path / "restored")
    pod.cli("backup", tmp_path / "backup")
    restored.cli("restore", tmp_path / "backup", "--after-epoch", 0)
    try:
        restored.up()
        restored.cli("resume", "--confirm")
        restored.cli("shards", "--total", added + 1, f"{added}=0,1,2")
        restored.move([added], primary=0)
        with tenure.Client.for_dir(restored.dir) as client, client.serve(0, ttl=LONG_TTL_S) as run:
            daemon = Daemon(run)
            eventually(lambda: added in daemon.read().held, "it has the new shard")
            run.out_of_sync(2)
            eventually(
                lambda: added in [event.shard for event in daemon.told(ServeEvent.SKIPPED)],
                "it hears that the backup cannot show it to be the first run",
            )
            assert client.candidates([added]) == [[0, 1, 2]]
            run.taken_over(added, daemon.held[added].token)
            run.out_of_sync(2)
            eventually(lambda: daemon.read().held[added].servers == [0, 1], "the copy is dropped")
    finally:
        restored.destroy()


def test_the_pod_takes_a_dead_server_out_of_the_sets_of_daemons_that_keep_them(pod, client, start):
    victim, unaware = 1, 2
    servers = range(len(pod.json["servers"]))
    daemons = [start(pod, server, keeps_sets=server != unaware) for server in servers]
    for server in servers:
        await_tenures(pod, daemons[server], server)
    pod.decided(pod.epoch_now() + 5)  # Every leader has then heard what each daemon has said.
    before = client.candidate_sets(pod.shards)
    pod.processes[victim].kill()

    def expected(one):
        stays = victim not in one.servers or unaware in one.servers
        return ([s for s in one.servers if stays or s != victim], 0 if stays else 1, not stays)

    def told():
        held = [daemon.read().held for daemon in daemons if daemon is not daemons[victim]]
        return {s: (list(e.servers), e.version, e.is_new) for own in held for s, e in own.items()}

    wanted = {shard: expected(one) for shard, one in before.items()}
    assert {version for _, version, _ in wanted.values()} == {0, 1}
    eventually(lambda: told() == wanted, "every daemon knows what is left of its sets")
