"""Shards are created and deleted one by one, through the commands and the API."""

import concurrent.futures
import json

import grpc
import pytest
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually, tenure

NOBODY = -1
Verdict = pb.ShardResponse


def ask(pod, name, via=0, **fields):
    """Repeats the call until it has a verdict."""

    def answer():
        told = pod.call(name, getattr(pb, name + "Request")(**fields), via=via)
        return told.verdict != Verdict.UNAVAILABLE and told

    return eventually(answer, f"{name} is answered")


def shard_command(pod, *arguments, code=0):
    done = tenure("shard", *arguments, "--dir", pod.dir, "--json", check=False)
    assert done.returncode == code, done.stderr
    return json.loads(done.stdout)


def primary_of(pod, shard, via=0, epoch=0):
    def read():
        told = pod.call("Read", pb.ReadRequest(shards=[shard], epoch=epoch, early=True), via=via)
        return told.outcomes[0] == pb.OUTCOME_DECIDED and told

    return eventually(read, "the shard is read").primaries[0]


def test_a_shard_is_created_shown_deleted_and_its_number_used_again(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.settles([0])
    made = shard_command(pod, "create", "--candidates", "3,1", "--request-id", "volume-a")
    number, born = made["shard"], made["born"]
    assert number >= 200 and (made["set"], made["version"]) == ([3, 1], 1)
    assert {primary_of(pod, number, via) for via in range(5)} <= {3, 1}
    shown = shard_command(pod, "show", number)
    assert shown["token"] >= born and shown["primary"] in (3, 1) and shown["set"] == [3, 1]
    assert shard_command(pod, "create", "--request-id", "volume-a")["shard"] == number
    assert shard_command(pod, "create", number, code=1)["verdict"] == "conflict"
    eventually(lambda: "201 shards" in pod.cli("status").stdout, "the status counts it")

    unasked = tenure("shard", "delete", number, "--dir", pod.dir, check=False)
    assert unasked.returncode == 1 and f"--born {born}" in unasked.stderr
    shard_command(pod, "delete", number, "--born", born)
    assert shard_command(pod, "show", number, code=1)["exists"] is False
    assert primary_of(pod, number) == NOBODY
    assert primary_of(pod, number, epoch=born) == made["primary"]
    assert sum(group.shards_without_primary for group in pod.status().groups) == 0

    heir = shard_command(pod, "create", number, "--candidates", "2,4")
    assert heir["born"] > shown["token"] and heir["version"] > made["version"]
    shard_command(pod, "delete", number, "--born", born)
    late = shard_command(pod, "create", "--request-id", "volume-a", code=1)
    assert (late["verdict"], late["born"]) == ("deleted", None)
    old = {"shard": number, "version": made["version"], "servers": [1]}
    forced = pod.call("SetCandidates", pb.SetCandidatesRequest(force=True, entries=[old]))
    assert forced.verdicts[0] != forced.DECIDED
    now = shard_command(pod, "show", number)
    assert (now["born"], now["set"]) == (heir["born"], [2, 4])


def test_one_rival_wins_and_every_verdict_outlasts_the_leaders(pod):
    pod.settles([0])

    def create(request_id):
        number = 777 if request_id <= 5 else None
        told = ask(pod, "CreateShard", request_id % 5, request_id=request_id, shard=number)
        return told.verdict, told.shard, told.born

    with concurrent.futures.ThreadPoolExecutor(10) as pool:
        first = list(pool.map(create, range(1, 41)))
    assert sorted(verdict for verdict, *_ in first[:5]) == [1] + [Verdict.CONFLICT] * 4
    assert len({shard for verdict, shard, _ in first if verdict == Verdict.DECIDED}) == 36
    pod.restart_processes()
    pod.settles([0])
    assert list(map(create, range(1, 41))) == first
    assert primary_of(pod, 772) == NOBODY and not ask(pod, "GetShard", shard=772).exists


def test_bad_calls_change_nothing(pod):
    pod.settles([0])
    for name, fields in [
        ("CreateShard", {}),
        ("CreateShard", {"request_id": 1, "servers": [1, 1]}),
        ("CreateShard", {"request_id": 1, "servers": [9999]}),
        ("CreateShard", {"request_id": 1, "shard": 2**32 - 1}),
        ("DeleteShard", {"born": 0}),
        ("DeleteShard", {"shard": 0}),
    ]:
        with pytest.raises(grpc.RpcError) as refusal:
            ask(pod, name, **fields)
        assert refusal.value.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert ask(pod, "CreateShard", request_id=1, shard=5_000_000).verdict == Verdict.REFUSED
    assert ask(pod, "DeleteShard", shard=0, born=5).verdict == Verdict.CONFLICT
    eventually(lambda: sum(g.shards for g in pod.status().groups) == 200, "all are counted")


def test_lists_and_growth_go_on_beside_created_and_deleted_shards(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.settles([0])
    made = shard_command(pod, "create", 230, "--candidates", "1")
    shard_command(pod, "create", 400, "--candidates", "1")
    shard_command(pod, "delete", shard_command(pod, "create", 220)["shard"], "--confirm")
    assert "has been deleted" in pod.cli("shards", "220=1", "--force", check=False).stderr
    assert "no shard 300" in pod.cli("shards", "300=1", check=False).stderr

    said = pod.cli("shards", "--total", 250, "225=3", "220=2", "230=2").stdout
    assert "has 250 shards" in said and "set for 1." in said and "stay as they were" in said
    assert shard_command(pod, "show", 230)["homes"] == [1]
    eventually(lambda: primary_of(pod, 225) == 3, "a skipped number follows its list")
    eventually(lambda: primary_of(pod, 215) != NOBODY, "another has a primary")
    assert [primary_of(pod, shard) for shard in (220, 300)] == [NOBODY] * 2
    assert shard_command(pod, "show", 230)["born"] == made["born"]
    pod.cli("shards", "230=4", "400=4")
    eventually(lambda: primary_of(pod, 230) == primary_of(pod, 400) == 4, "both move")


def test_a_restored_pod_gives_no_number_that_a_lost_shard_may_have(make_pod, restore, tmp_path):
    pod = make_pod(shards=5, **SLOW_TO_SUSPECT)
    pod.settles([0])
    kept = shard_command(pod, "create", 50, "--candidates", "1")
    for number in range(1, 5):  # So four groups have no shard to be in doubt.
        shard_command(pod, "delete", number, "--born", 0)
    pod.cli("backup", tmp_path / "backup")
    lost = shard_command(pod, "create", "--candidates", "2")["shard"]
    restored, _ = restore(pod)
    restored.settles(range(5))
    assert ask(restored, "GetShard", shard=50).born == kept["born"]
    assert not ask(restored, "GetShard", shard=3).exists
    assert "tenure resume" in shard_command(restored, "create", code=1)["reason"]
    loss = shard_command(restored, "create", lost, code=1)["lost_through"]
    shard_command(restored, "create", lost, "--candidates", "2", "--lost-through", loss)
    restored.cli("resume", "--confirm", "--force")
    eventually(lambda: primary_of(restored, 50) == 1, "the kept shard has its primary")
    assert primary_of(restored, 3) == NOBODY
    fresh = [ask(restored, "CreateShard", request_id=each) for each in range(1, 31)]
    assert {told.verdict for told in fresh} == {Verdict.DECIDED}
    assert len({told.shard for told in fresh} - {50, lost}) == 30


def test_a_restored_pod_resumes_unforced_if_no_created_set_has_changed(make_pod, restore, tmp_path):
    pod = make_pod(shards=5, **SLOW_TO_SUSPECT)
    pod.settles([0])
    shard_command(pod, "create", 50, "--candidates", "1")
    pod.cli("backup", tmp_path / "backup")
    restored, _ = restore(pod)
    restored.settles(range(5))
    restored.cli("resume", "--confirm")
    eventually(lambda: primary_of(restored, 50) == 1, "the created shard has its primary")
    assert ask(restored, "CreateShard", request_id=1).verdict == Verdict.DECIDED


def test_doctor_counts_the_created_shards_that_a_zone_would_stop(make_pod):
    pod = make_pod(shards=5, **SLOW_TO_SUSPECT)
    pod.settles(range(5))
    tenure("server", "zone", "4=1", "--dir", pod.dir)
    for number in (50, 51, 52):
        shard_command(pod, "create", number)
    shard_command(pod, "delete", 3, "--born", 0)

    def stopped():
        zones = json.loads(pod.cli("doctor", "--json", check=False).stdout)["zones"]
        return [zone["loss_stops_shards"] for zone in zones]

    eventually(lambda: stopped() == [7, 0], "doctor counts the shards that exist")


def test_a_request_id_makes_one_shard_whichever_numbers_its_tries_name(pod):
    pod.settles([0])

    def create(request_id, number):
        told = ask(pod, "CreateShard", (number or 0) % 5, request_id=request_id, shard=number)
        return (told.shard, told.born) if told.verdict == Verdict.DECIDED else told.reason

    def race(request_id):
        numbers = [*range(request_id * 100, request_id * 100 + 5), None]
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            return list(pool.map(create, [request_id] * 6, numbers))

    first = [race(request_id) for request_id in range(101, 106)]
    for *numbered, made in first:
        for told in numbered:
            assert told == made or f"is that of shard {made[0]}." in told
    pod.restart_processes()
    assert [race(request_id) for request_id in range(101, 106)] == first


def test_no_shard_is_created_on_drained_servers_alone(pod):
    pod.settles([0])
    tenure("server", "drain", "0-1", "--force", "--dir", pod.dir)
    refusal = shard_command(pod, "create", "--candidates", "0,1", code=1)
    assert "undrain server 0" in refusal["reason"]
    assert shard_command(pod, "create", "--candidates", "0,1,2")["set"] == [0, 1, 2]
    tenure("server", "undrain", 0, "--dir", pod.dir)
    shard_command(pod, "create", "--candidates", "0,1")


def test_a_shard_gets_all_its_copies_in_one_of_three_zones_only_on_request(make_pod):
    pod = make_pod(candidates=2)
    pod.settles([0])
    early = "create", "--candidates", "0,1", "--request-id", "early"
    number = shard_command(pod, *early)["shard"]
    tenure("server", "zone", "2-3=1", "4=2", "--dir", pod.dir)
    eventually(lambda: all(pod.status(id).servers[4].zone for id in pod.servers), "all know it")
    for request_id in range(1, 41):
        first, second = ask(pod, "CreateShard", request_id=request_id).set.servers
        assert first // 2 != second // 2
    assert "--one-zone" in shard_command(pod, "create", "--candidates", "0,1", code=1)["reason"]
    for way_on in ["0,1", "--one-zone"], ["0,1,2"], ["0"]:
        shard_command(pod, "create", "--candidates", *way_on)
    assert shard_command(pod, *early)["shard"] == number
