"""`tenure shard move` on real pods, which have no failback."""

import json
from concurrent.futures import ThreadPoolExecutor

import tenure
from local_pod import SLOW_TO_SUSPECT, eventually
from tenure import ServeEvent
from test_changes import server as server_cli
from test_listing import shard_cli
from test_serve import LONG_TTL_S, Daemon

SHARD = 0


def shown(pod):
    return json.loads(shard_cli(pod, "show", SHARD, "--json").stdout)


def held_by_server_0(make_pod, **flags):
    pod = make_pod(**SLOW_TO_SUSPECT, **flags)
    pod.cli("shards", f"{SHARD}=0,1,2")
    pod.move([SHARD], primary=0)  # A failback would leave a client's value alone.
    return pod


def test_a_shard_moves_once_its_primary_has_added_the_server_and_released_it(make_pod):
    pod = held_by_server_0(make_pod, servers=6, racks=3)
    racks = [server.rack for server in pod.status().servers]
    (rack_mate,) = [id for id in (3, 4, 5) if racks[id] == racks[1]]
    with tenure.Client.for_dir(pod.dir) as client, client.serve(0, ttl=LONG_TTL_S) as link:
        daemon = Daemon(link)
        eventually(lambda: SHARD in daemon.read().held, "it holds the shard")
        early = shard_cli(pod, "move", SHARD, rack_mate, "--wait", 0, check=False)
        assert early.returncode == 1 and "has yet to fill" in early.stderr
        homes = [rack_mate, 0, 2]
        eventually(lambda: daemon.read().held[SHARD].homes == homes, "it hears of the homes")
        assert shown(pod)["set"] == [0, 1, 2] and not daemon.told(ServeEvent.RELEASE)

        with ThreadPoolExecutor() as pool:
            repeated = pool.submit(shard_cli, pod, "move", SHARD, rack_mate)
            held = daemon.held[SHARD]
            link.change_set(SHARD, held.token, held.version, [0, 1, 2, rack_mate])
            (asked, *_) = eventually(lambda: daemon.told(ServeEvent.RELEASE), "it is asked")
            assert (asked.shard, asked.server) == (SHARD, rack_mate)
            link.release(SHARD, asked.token)
            assert f"Server {rack_mate} holds shard {SHARD}." in repeated.result().stdout
        assert {event.shard for event in daemon.told(ServeEvent.RELEASE)} == {SHARD}
    assert (shown(pod)["primary"], shown(pod)["homes"]) == (rack_mate, homes)


def test_a_move_overrides_a_resignation_and_drains_and_rebalances_follow_the_homes(make_pod):
    pod = held_by_server_0(make_pod)
    with tenure.Client.for_dir(pod.dir) as client, client.serve(0, ttl=LONG_TTL_S) as link:
        daemon = Daemon(link)
        eventually(lambda: SHARD in daemon.read().held, "it holds the shard")
        link.resign(SHARD, daemon.held[SHARD].token)
        eventually(lambda: shown(pod)["primary"] == 1, "the next member has it")
        shard_cli(pod, "move", SHARD, 0)
        assert shown(pod)["primary"] == 0
    for server in 2, 1:
        shard_cli(pod, "move", SHARD, server)
    assert [shown(pod)[name] for name in ("primary", "homes", "set")] == [1, [1, 2, 0], [0, 1, 2]]
    server_cli(pod, "drain", 1, "--force")  # Server 0 has lost its daemon, and is no copy.
    assert shown(pod)["primary"] == 2

    refused = shard_cli(pod, "move", SHARD, 1, check=False)
    assert refused.returncode == 1 and "or undrain it" in refused.stderr
    server_cli(pod, "undrain", 1)
    pod.cli("rebalance", "--confirm")
    assert shown(pod)["primary"] == 1


def test_a_move_that_cannot_be_made_changes_nothing(make_pod):
    pod = held_by_server_0(make_pod)
    for shard, server, code, why in [
        (SHARD, 5, 2, "there is no server 5"),
        (len(pod.shards), 1, 2, "there is no shard"),
        (1, 3, 1, "shard 1 has no homes. Give it some, as in `tenure shards 1=3,...`"),
    ]:
        refused = shard_cli(pod, "move", shard, server, check=False)
        assert refused.returncode == code and why in refused.stderr
    assert shown(pod)["homes"] == [0, 1, 2]
    pod.cli("shards", "1=2,3")
    assert "Server 3 holds shard 1. Its homes are 3,2." in shard_cli(pod, "move", 1, 3).stdout
