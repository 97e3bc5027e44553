"""Racks are retired and filled, on real pods whose storage daemons move the copies."""

import contextlib
import json
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
import tenure
import test_replica
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually
from test_changes import follow_programs
from test_changes import server as server_cli
from test_homes import stand_ins
from test_listing import shard_cli
from test_replica import Lists

installed = test_replica.installed

# A stand-in adds copies only when it wakes, as it does to renew this. These pods need no renewals.
STAND_IN_TTL_MS = 400


def listed(pod):
    return [json.loads(line) for line in shard_cli(pod, "list", "--json").stdout.splitlines()]


def homes_by_server(pod):
    return Counter(home for shard in listed(pod) for home in shard["homes"])


def are_at_home(pod):
    return all(sorted(shard["set"]) == sorted(shard["homes"]) for shard in listed(pod))


def plan_of(pod):
    return json.loads(pod.cli("rebalance", "--copies", "--json").stdout)


def test_a_removal_waits_for_new_copies_and_says_so_until_a_daemon_fills_them(make_pod):
    pod = make_pod(servers=8, racks=4, groups=2, candidates=3, max_fills=4, **SLOW_TO_SUSPECT)
    before = listed(pod)
    waiting = server_cli(pod, "remove", 7, "--wait", 12, check=False)
    count = sum(7 in shard["homes"] for shard in before)
    said = f"the removal waits for new copies of {count} shards"
    assert waiting.returncode == 1 and said in waiting.stderr
    assert "has yet to fill server" in waiting.stderr and "remove 7 --force" in waiting.stderr
    assert said in server_cli(pod, "list").stdout and said in pod.cli("doctor", check=False).stdout
    now = listed(pod)
    assert [shard["set"] for shard in now] == [shard["set"] for shard in before]
    fills = Counter(home for shard in now for home in set(shard["homes"]) - set(shard["set"]))
    assert 0 < max(fills.values()) <= 4
    refusal = pod.cli("rebalance", "--copies", "--confirm", check=False)
    assert refusal.returncode == 1 and "server 7 is leaving" in refusal.stderr

    with stand_ins(pod, STAND_IN_TTL_MS):
        assert "lack copies" not in server_cli(pod, "remove", 7).stdout
        follow_programs(pod)
        pod.cli("shards", "--total", 400)
        shards = listed(pod)
    assert len(shards) == 400
    for shard in shards:
        assert sorted(shard["set"]) == sorted(shard["homes"]) and 7 not in shard["set"]
        assert len({home % 4 for home in shard["homes"]}) == 3


def test_a_forced_removal_takes_the_server_out_of_every_set_at_once(make_pod):
    pod = make_pod(servers=8, shards=64, candidates=3, **SLOW_TO_SUSPECT)
    before = [shard["set"] for shard in listed(pod)]
    assert server_cli(pod, "remove", 7, "--wait", 0, check=False).returncode == 1
    assert "lack copies" in server_cli(pod, "remove", 7, "--force").stdout
    follow_programs(pod)
    assert [shard["set"] for shard in listed(pod)] == [[id for id in s if id != 7] for s in before]
    pod.cli("shards", "--total", 128)
    assert all(len(set(shard["set"]) - {7}) == 3 for shard in listed(pod)[64:])


def test_a_rebalance_keeps_to_the_limit_and_mends_the_shards_of_a_server_that_is_gone(make_pod):
    pod = make_pod(servers=8, racks=4, candidates=3, max_fills=3, **SLOW_TO_SUSPECT)
    for server in pod.servers:
        pod.begin_run(server)
    pod.processes[7].kill()
    pod.memories[7].kill()
    eventually(lambda: plan_of(pod)["dead_servers"] == [7], "it is missed")
    before = listed(pod)
    preview = pod.cli("rebalance", "--copies").stdout
    assert "takes server 7 for gone" in preview and "Nothing has changed" in preview
    assert [shard["homes"] for shard in listed(pod)] == [shard["homes"] for shard in before]

    for _ in range(2):
        waiting = pod.cli("rebalance", "--copies", "--confirm", "--wait", 2, check=False)
        assert waiting.returncode == 1 and "has yet to fill server" in waiting.stderr
        fills = Counter(id for one in listed(pod) for id in set(one["homes"]) - set(one["set"]))
        assert 0 < max(fills.values()) <= 3

    pod.servers = range(7)
    with stand_ins(pod, STAND_IN_TTL_MS):
        pod.cli("rebalance", "--copies", "--confirm")
        eventually(lambda: are_at_home(pod), "every copy is at home")
    assert 7 not in homes_by_server(pod) and plan_of(pod)["copies_to_move"] == 0


class Store:
    """The replica library on every server. It gives up on a copy only once the pod calls it dead."""

    def __init__(self, pod, library):
        self.pod, self.library = pod, library
        self.disks, self.running = {}, {}
        self.expected = {shard: [] for shard in pod.shards}
        self.post = ThreadPoolExecutor(1)

    def start(self, server):
        def deliver(to, message):
            if receiver := self.running.get(to):
                receiver[0].receive(server, message)

        replica = tenure.Replica.for_dir(
            self.pod.dir,
            server,
            Lists(self.disks.setdefault(server, {})),
            lambda to, message: self.post.submit(deliver, to, message),
            library=self.library,
            ttl=PATIENCE_S / 3,
            patience=PATIENCE_S / 6,
        )
        self.running[server] = replica, threading.Thread(target=replica.run)
        self.running[server][1].start()

    def stop(self, server):
        replica, thread = self.running.pop(server)
        replica.close()
        thread.join(PATIENCE_S)

    def use_every_shard(self):
        for shard, expected in self.expected.items():
            assert self.call("read", shard, b"") == expected
            expected.append(f"write {len(expected)}")
            assert self.call("write", shard, expected[-1].encode()) == expected

    def call(self, name, shard, data):
        def try_each():
            for replica, *_ in list(self.running.values()):
                with contextlib.suppress(tenure.Error):
                    return [json.loads(getattr(replica, name)(shard, data).result(PATIENCE_S))]

        return eventually(try_each, f"shard {shard} takes a {name}")[0]

    def kill(self, server):
        self.killed.add(server)
        self.pod.processes[server].kill()
        self.stop(server)

    def revive(self, server):
        self.pod.processes[server].start()
        self.start(server)

    def look_at_sets(self, client):
        """Only a server that has died may be missing from a shard's three copies."""
        for shard, one in client.candidate_sets(self.pod.shards).items():
            self.seen[shard] |= set(one.servers)
            assert len(one.servers) >= 3 - len(self.seen[shard] & self.killed), (shard, one)

    @contextlib.contextmanager
    def under_load(self):
        self.seen = {one["shard"]: set(one["set"]) for one in listed(self.pod)}
        self.killed = set()
        is_over = threading.Event()

        def repeat(step, pause_s):
            while not is_over.wait(pause_s):
                step()

        with ThreadPoolExecutor() as pool, tenure.Client.for_dir(self.pod.dir) as client:
            steps = (self.use_every_shard, 0), (lambda: self.look_at_sets(client), 0.02)
            loops = [pool.submit(repeat, *step) for step in steps]
            try:
                yield pool
            finally:
                is_over.set()
            for loop in loops:
                loop.result()


@pytest.fixture
def store(make_pod, installed):
    flags = {"servers": 12, "racks": 4, "shards": 24, "groups": 2, "candidates": 3, "max_fills": 2}
    pod = make_pod(**flags, timeout_ms=3000, heartbeat_ms=50)
    store = Store(pod, installed / "lib/libtenure-replica.so")
    for server in pod.servers:
        store.start(server)
    try:
        store.use_every_shard()
        yield store
    finally:
        for server in list(store.running):
            store.stop(server)


def test_a_rack_is_retired_and_another_filled_under_writes_while_servers_die(store):
    pod, rack = store.pod, {3, 7, 11}

    def outlast_a_death(command, victim):
        drawn = homes_by_server(pod)
        with store.under_load() as pool:
            running = pool.submit(command)
            eventually(lambda: homes_by_server(pod) != drawn, "the first homes have moved")
            store.kill(victim)
            eventually(lambda: not pod.status().servers[victim].process_up, "it is missed")
            store.revive(victim)
            running.result()
            eventually(lambda: are_at_home(pod), "every copy is at home")

    outlast_a_death(lambda: server_cli(pod, "remove", "3,7,11"), victim=1)
    follow_programs(pod)
    assert not rack & set(homes_by_server(pod))
    for server in rack:
        store.stop(server)
        del store.disks[server]

    server_cli(pod, "add", "--count", 3)
    follow_programs(pod)
    assert {pod.status().servers[id].rack for id in (12, 13, 14)} == {3}
    for server in 12, 13, 14:
        store.start(server)
    outlast_a_death(lambda: pod.cli("rebalance", "--copies", "--confirm"), victim=2)
    assert homes_by_server(pod) == dict.fromkeys(store.disks, 6)
    assert all(len({pod.status().servers[id].rack for id in s["set"]}) == 3 for s in listed(pod))

    store.use_every_shard()
    for shard in listed(pod):
        for server in shard["set"]:
            assert store.disks[server][shard["shard"]]["list"] == store.expected[shard["shard"]]
