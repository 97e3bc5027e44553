"""Tables and watches on real pods: each carries on, or says why it cannot."""

import contextlib
import itertools
import json
import subprocess
import time

import grpc
import pytest
import tenure
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, TENURE, eventually
from tenure.pod_clock import PodClock
from test_changes import server
from test_operator import port_of


@pytest.fixture
def client(pod):
    with tenure.Client([pod.json["servers"][0]["grpc"]], token=pod.json["read_token"]) as opened:
        yield opened


@pytest.fixture
def watch_command(pod, tmp_path):
    """The C++ client, which is given only the first server. Returns what it prints."""
    out, address = tmp_path / "watch", pod.json["servers"][0]["grpc"]
    command = [TENURE, "watch", "--json", "--server", address, "--token", pod.json["read_token"]]
    with out.open("w") as file, subprocess.Popen(command, stdout=file, stderr=file) as running:
        try:
            eventually(lambda: newest_in(out), "it has begun")
            yield out
        finally:
            running.kill()


def newest_in(out):
    lines = [line for line in out.read_text().split("\n")[:-1] if line.startswith("{")]
    return json.loads(lines[-1])["epoch"] if lines else 0


def complaint_of(table):
    try:
        table.owner(0)
    except tenure.Error as error:
        return error.code
    return None


def test_a_table_carries_on_after_a_recovery(pod, client):
    with tenure.Primaries(client, stale_after=0.3) as table:
        table.wait_for()
        for step in "kill", "wipe", "start":
            for memory in pod.memories[:3]:
                getattr(memory, step)()
        eventually(lambda: complaint_of(table) == grpc.StatusCode.UNAVAILABLE, "it says so")
        before = table.last_known(0)

        def recovered():
            needy = [group.id for group in pod.status().groups if group.needs_recovery]
            for group in needy:
                request = pb.RecoverRequest(
                    group=group, confirmed=True, servers_in_newest_map=len(pod.servers)
                )
                # So young a pod may have nothing yet that shows either.
                request.clocks_were_never_ahead = request.none_may_begin = True
                pod.call("Recover", request)
            return set(pod.read().outcomes) == {pb.OUTCOME_DECIDED}

        eventually(recovered, "every group is recovered")
        table.wait_for(pod.epoch_now() + 1, timeout=60)
        eventually(lambda: complaint_of(table) is None, "it is current")
        owner = table.last_known(0)
        assert pod.decided(owner.epoch, [0]) == [(owner.primary, owner.tag)]
        assert owner.since > before.epoch


def test_a_retired_token_is_named(pod, client, watch_command):
    with tenure.Primaries(client, stale_after=0.3) as table:
        table.wait_for()
        secrets = pod.dir / "secrets.toml"
        secrets.write_text(
            secrets.read_text().replace(pod.json["read_token"], "a-new-token-to-read")
        )
        pod.restart_processes()
        eventually(lambda: complaint_of(table) == grpc.StatusCode.UNAUTHENTICATED, "it says so")
    eventually(lambda: "token" in watch_command.read_text(), "the command says so")


def test_a_table_is_not_current_while_every_process_is_silent(pod, client):
    with tenure.Primaries(client, stale_after=0.3) as table, client.watch(patience=0.3) as watch:
        table.wait_for()
        for process in pod.processes:
            process.pause()
        eventually(lambda: complaint_of(table), "it says so")
        with pytest.raises(tenure.Stalled):
            list(watch)
        for process in pod.processes:
            process.resume()
        eventually(lambda: complaint_of(table) is None, "it is current")
    assert complaint_of(table) == grpc.StatusCode.CANCELLED


def test_a_table_finds_the_pod_again_after_every_process_has_refused_it(pod, client):
    # Nothing else here may use gRPC meanwhile, for that would carry the client's connections on.
    with tenure.Primaries(client, stale_after=0.3) as table:
        for _ in range(4):
            table.wait_for(pod.epoch_now() + 1, timeout=60)
            for process in pod.processes:
                if process.running():
                    process.kill()
            eventually(lambda: complaint_of(table), "it says so")
            pod.processes[0].start()
        table.wait_for(pod.epoch_now() + 1, timeout=60)


def test_clients_go_on_when_only_a_server_that_was_added_is_alive(pod, client, watch_command):
    with tenure.Primaries(client) as table:
        table.wait_for()
        subprocess.run([TENURE, "server", "add", "--dir", pod.dir, "--count", "1"], check=True)
        # A client asks four times a second, and nothing shows from outside that it has.
        table.wait_for(pod.epoch_now() + 30, timeout=60)
        for process in pod.processes:
            process.kill()
        epoch = pod.epoch_now() + 2
        table.wait_for(epoch, timeout=60)
        eventually(lambda: newest_in(watch_command) >= epoch, "the command has it too")
        assert client.ping().server == len(pod.processes)


def test_clients_go_on_when_only_a_server_at_a_new_address_is_alive(
    pod, client, watch_command, start_machine
):
    with tenure.Primaries(client) as table:
        table.wait_for()
        pod.processes[4].kill()
        pod.memories[4].kill()
        eventually(lambda: not pod.status().servers[4].memory_up, "it is missed")
        out = pod.dir / "servers"
        like = "--like", pod.memories[0].command[-1], "--out", out
        server(pod, "replace", 4, "--address", f"127.0.0.2:{port_of(pod, 4)}", *like)
        start_machine(out / "server-4")
        pod.becomes_whole()
        table.wait_for(pod.epoch_now() + 30, timeout=60)
        for process in pod.processes[:4]:
            process.kill()
        epoch = pod.epoch_now() + 2
        table.wait_for(epoch, timeout=60)
        eventually(lambda: newest_in(watch_command) >= epoch, "the command has it too")


def test_a_client_finds_the_coming_epoch_of_a_log_that_is_ahead_of_time(pod):
    hour_ms = 3_600_000
    pod.cli("fault", "skew", "--what", "memory", "--pick", "all", "--by-ms", hour_ms)
    far = pod.epoch_now() + hour_ms // pod.shape.epoch_ms
    eventually(lambda: min(pod.read().epochs) >= far, "the hour has been sealed")
    pod.cli("fault", "undo")
    eventually(lambda: all(group.ahead_ms for group in pod.status().groups), "it is ahead")

    value = tenure.Value(primary=2, tag=42)
    with tenure.Client.for_dir(pod.dir) as client, tenure.Primaries(client) as table:
        eventually(
            lambda: client.propose(client.coming_epoch(), {3: value})[0].value == value, "it moves"
        )
        table.wait_for(client.coming_epoch())
        assert table.last_known(3).epoch > far
        eventually(lambda: complaint_of(table) is None, "the table counts as current")


@pytest.mark.parametrize("by_ms", [3_600_000, -3_600_000])
def test_a_server_whose_cell_has_wrong_clocks_gives_the_coming_epoch_of_others(make_pod, by_ms):
    pod = make_pod(servers=24, racks=8, shards=48, **SLOW_TO_SUSPECT)
    status = pod.status()
    wrong = [server.id for server in status.servers if server.cell == 2]
    shard = next(group.id for group in status.groups if group.cell == 0)
    pick = "ids:" + ",".join(map(str, wrong))
    pod.cli("fault", "skew", "--what=memory", "--pick", pick, f"--by-ms={by_ms}")
    tags = itertools.count(1)

    def is_misled():
        return abs(client.ping().memories_time_unix_ns - status.now_unix_ns) > abs(by_ms) * 500_000

    def moves(epoch):
        value = tenure.Value(primary=2, tag=next(tags))
        return client.propose(epoch, {shard: value})[0].value == value

    def answers(table):
        with contextlib.suppress(tenure.Stalled):
            return table.owner(shard)

    address = pod.json["servers"][wrong[-1]]["grpc"]
    with tenure.Client([address], token=pod.json["token"], learn_servers=False) as client:
        eventually(is_misled, "the server goes by its cell")
        eventually(lambda: moves(client.coming_epoch(shard)), "a move for the shard's epoch wins")
        eventually(lambda: moves(client.coming_epoch()), "so does one for the pod's")
        with tenure.Primaries(client) as table:
            eventually(lambda: answers(table), "a table answers")


def test_a_standby_whose_clocks_are_ahead_changes_neither_the_time_nor_what_is_late():
    clock, true_ns = PodClock(), 10**18
    clock.note(pb.PingResponse(memories_time_unix_ns=true_ns, uptime_ns=1), time.monotonic())
    ahead = {"server": 1, "uptime_ns": 1, "memories_time_unix_ns": true_ns + 3600 * 10**9}
    for _ in range(2):
        clock.note(pb.PingResponse(behind_ms={0: 3_600_000}, **ahead), time.monotonic(), False)
    assert clock.now() < true_ns / 1e9 + 1800 and clock.lag_of(0) < 1800


def test_a_guess_excuses_no_lag_by_the_right_time_and_does_not_set_that_back():
    clock, true_ns, hour_ns = PodClock(), 10**18, 3600 * 10**9
    clock.note(pb.PingResponse(memories_time_unix_ns=true_ns, uptime_ns=1), time.monotonic())
    standby = pb.PingResponse(server=1, guessed_time_unix_ns=true_ns + hour_ns, uptime_ns=1)
    standby.behind_ms[0] = 3_600_000
    for _ in range(2):
        clock.note(standby, time.monotonic(), False)
    assert clock.now() < true_ns / 1e9 + 1800 and clock.lag_of(0) < 1800
    clock.note(
        pb.PingResponse(guessed_time_unix_ns=true_ns - hour_ns, uptime_ns=1), time.monotonic()
    )
    assert clock.now() >= true_ns / 1e9


def test_a_client_that_is_opened_at_a_server_that_is_not_ready_has_a_time(pod, client):
    for memory in pod.memories:
        memory.kill()
    address, token = pod.json["servers"][0]["grpc"], pod.json["read_token"]
    eventually(lambda: not client.ping().ready, "it is not ready")
    with tenure.Client([address], token=token, learn_servers=False) as late:
        eventually(lambda: not late.ping().ready, "nor for a new client")
        assert late.pod_time() == pytest.approx(time.time(), abs=60)


def test_each_shard_has_a_coming_epoch_while_one_cell_is_ahead(make_pod):
    pod, hour_ms = make_pod(servers=16, racks=8, shards=32, **SLOW_TO_SUSPECT), 3_600_000
    pod.cli("fault", "skew", "--what=memory", "--pick=ids:0,1,2,3,4,5,6,7", "--by-ms", hour_ms)
    far = min(group.settled_epoch for group in pod.status().groups) + hour_ms // pod.shape.epoch_ms
    eventually(lambda: pod.status().groups[0].settled_epoch >= far, "the hour has been sealed")
    pod.cli("fault", "undo")
    eventually(lambda: pod.status().groups[0].ahead_ms, "it is ahead")

    tags = itertools.count(1)

    def command_moves_both():
        return pod.cli("propose", "0,8", 9, "--tag", next(tags), check=False).returncode == 0

    def library_moves(shard):
        value = tenure.Value(primary=2, tag=next(tags))
        return client.propose(client.coming_epoch(shard), {shard: value})[0].value == value

    eventually(command_moves_both, "the command moves a shard in each cell")
    with tenure.Client.for_dir(pod.dir) as client:
        eventually(lambda: library_moves(0) and library_moves(8), "so does the library")
        assert client.coming_epoch(8) < far < client.coming_epoch(0)


@pytest.mark.parametrize("shard", [None, 0])
def test_the_coming_epoch_waits_for_a_takeover_and_not_for_a_group_that_is_down(
    client, monkeypatch, shard
):
    times = {"epoch_ms": 200, "memories_time_unix_ns": 10**10}
    unled = pb.StatusResponse(
        groups=[{}], pod_time_unix_ns=10**10, timeout_us=30_000_000, **times
    )
    ahead = {"led": True, "settled_epoch": 3000, "ahead_ms": 590_000}
    statuses = [
        unled,
        unled,
        pb.StatusResponse(groups=[ahead], pod_time_unix_ns=6 * 10**11, **times),
    ]
    monkeypatch.setattr(client, "status", lambda: statuses.pop(0))
    assert client.coming_epoch(shard) == 3002

    unled.timeout_us = 0
    monkeypatch.setattr(client, "status", lambda: unled)
    assert client.coming_epoch(shard) == 51


def test_the_coming_epoch_is_near_enough_however_short_epochs_are(client, monkeypatch):
    now = {"pod_time_unix_ns": 10**10, "memories_time_unix_ns": 10**10}
    monkeypatch.setattr(client, "status", lambda: pb.StatusResponse(epoch_ms=1, **now))
    assert 10_000 < client.coming_epoch() <= 10_000 + 64


def test_the_coming_epoch_is_beyond_those_given_up_and_in_reach(client, monkeypatch):
    def status():
        now = dict.fromkeys(["pod_time_unix_ns", "memories_time_unix_ns"], ticks.pop(0) * 10**9)
        groups = [{"led": True, "sealed": True}, {"led": True, "settled_epoch": 78}]
        return pb.StatusResponse(epoch_ms=1000, groups=groups, **now)

    monkeypatch.setattr(client, "status", status)
    for shard, epoch, last_tick in (0, 11, 10), (1, 79, 15), (None, 79, 15):
        ticks = list(range(10, 20))
        assert client.coming_epoch(shard) == epoch
        assert ticks[0] == last_tick + 1


def test_a_running_table_hears_of_a_failover_after_a_leap_of_the_clocks(pod, client):
    with tenure.Primaries(client) as table:
        table.wait_for()
        shard = next(shard for shard in range(5) if table.last_known(shard).primary > 0)
        before = table.last_known(shard)
        for _ in range(100):
            pod.cli("fault", "skew", "--what", "memory", "--pick", "all", "--by-ms", 86_400_000)
        pod.cli("fault", "undo")
        table.wait_for(min(pod.read().epochs), timeout=60)
        pod.processes[before.primary].kill()
        eventually(lambda: table.last_known(shard).primary != before.primary, "it hears")


def test_moves_and_tables_go_by_the_time_of_groups_that_a_slow_clock_holds_back(pod):
    for process in pod.processes:
        process.kill()
    for memory in pod.memories[3:]:
        memory.kill()
    pod.cli("fault", "skew", "--what", "memory", "--pick", "ids:2", "--by-ms", -3_600_000)
    outage_ends = pod.epoch_now() + 4000 // pod.shape.epoch_ms
    eventually(lambda: pod.epoch_now() > outage_ends, "the log is behind")
    for process in pod.processes:
        process.start()

    value = tenure.Value(primary=2, tag=42)
    with tenure.Client.for_dir(pod.dir) as client, tenure.Primaries(client) as table:
        eventually(lambda: all(group.behind_ms for group in pod.status().groups), "status says so")
        assert client.coming_epoch() < pod.epoch_now()
        eventually(
            lambda: client.propose(client.coming_epoch(), {3: value})[0].value == value, "it moves"
        )
        eventually(lambda: complaint_of(table) is None, "the table counts as current")
        eventually(lambda: "s late" in pod.cli("doctor", check=False).stdout, "doctor says why")
    pod.cli("fault", "undo")
    eventually(lambda: not any(group.behind_ms for group in pod.status().groups), "it catches up")
