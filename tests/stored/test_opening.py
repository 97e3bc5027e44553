"""What each earlier release has stored opens whole. See README.md."""

import json
import socket

import pytest
import tenure_pb2 as pb
from local_pod import eventually
from stored_pod import check_epochs, keep_ram, recorded, without

RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"]
SERVING, LEAVING, REMOVED = "STANDING_SERVING", "STANDING_LEAVING", "STANDING_REMOVED"


def check_history(pod, record):
    assert pod.status().shards == record["shards"]
    check_epochs(pod, record)


def check_candidates(pod, record):
    """A server that was leaving may be in the lists or not."""
    leaving = {id for id, standing in enumerate(record["standings"]) if standing == LEAVING}

    removed = pod.taken_out()
    now = pod.candidates(record["shards"])
    for shard, ((servers, version), stored) in enumerate(
        zip(now, record["candidates"], strict=True)
    ):
        wanted, least = without(removed, *stored)
        assert [id for id in servers if id not in leaving] == [
            id for id in wanted if id not in leaving
        ], shard
        assert least <= version <= least + len(removed & leaving - set(stored[0])), shard
    found = pod.call("GetCandidates", pb.GetCandidatesRequest(shards=range(record["shards"])))
    for shard, one in enumerate(found.candidates):
        if shard in record.get("homes", {}):
            assert one.homes == record["homes"][shard]
        elif "all_homes" in record and not (leaving | removed) & {*record["all_homes"][shard]}:
            assert one.homes == record["all_homes"][shard]
        elif one.version == 0:
            assert one.homes == one.servers
        else:
            assert set(one.servers) <= set(one.homes), "no daemon is to drop a copy that it has"


def check_standings(pod, record):
    wanted = [REMOVED if standing == LEAVING else standing for standing in record["standings"]]
    pod.settled()

    def knows_of_removals():
        pairs = zip(pod.standings(), wanted)
        return all(now in (LEAVING, REMOVED) for now, last in pairs if last == REMOVED)

    # A removal that only the map's log had kept is announced some seconds after the first seal.
    eventually(knows_of_removals, "the pod has its last map")
    if LEAVING in pod.standings():
        # No server goes while a recovery, even of an earlier release, leaves a set in doubt.
        pod.cli("resume", "--confirm", "--force")
    # A removal waits for new copies, and these pods have no daemon to fill them.
    for id in (id for id, standing in enumerate(pod.standings()) if standing == LEAVING):
        pod.cli("server", "remove", id, "--force")
    eventually(lambda: pod.standings() == wanted, f"the standings are {wanted}")


def check_primaries(pod, record):
    """Each is a candidate, and is drained only for want of another."""
    serving = {id for id, standing in enumerate(record["standings"]) if standing == SERVING}

    def is_placed(primary, servers):
        return primary in (serving.intersection(servers or serving) or {*servers, -1})

    def are_placed():
        primaries = pod.read(0, range(record["shards"])).primaries
        lists = pod.call("GetCandidates", pb.GetCandidatesRequest(shards=range(record["shards"])))
        return all(
            is_placed(primary, one.servers) or (primary == -1 and one.lost_through)
            for primary, one in zip(primaries, lists.candidates)
        )

    eventually(are_placed, "every shard has a primary among its candidates")


def check_lists_hold_from_the_start(pod, record):
    """The lists were in the map, and no leader may decide before its log has them."""
    listed = {
        shard: {*servers, -1} for shard, (servers, _) in enumerate(record["candidates"]) if servers
    }
    for shard in record["early"]["shards"]:
        listed.pop(shard, None)
    newest = pod.settled()
    for epoch in range(max(newest - 25, record["history"][-1][0]), newest + 1):
        holding = [shard for shard in listed if epoch > record.get("listed_in", {}).get(shard, 0)]
        answers = pod.read(epoch, holding)
        assert all(primary in listed[shard] for primary, shard in zip(answers.primaries, holding))


def check_early_values(pod, record):
    early = record["early"]
    answers = pod.read(early["epoch"], early["shards"])
    assert set(answers.outcomes) == {pb.OUTCOME_DECIDED} and set(answers.primaries) == {0}
    assert answers.tags == early["tags"]


def check_refusals(pod, record):
    """These releases refused every loser that was no candidate, and logged nothing of it."""
    lists = {shard: servers for shard, (servers, _) in enumerate(record["candidates"]) if servers}
    epoch = record["history"][-1][0]
    winners = dict(zip(lists, pod.read(epoch, lists).primaries))
    serving = {id for id, standing in enumerate(record["standings"]) if standing == SERVING}
    outsiders = {
        shard: id for shard in lists for id in serving.difference(lists[shard], [winners[shard]])
    }
    request = pb.ProposeRequest(
        epoch=epoch, shards=outsiders, primaries=outsiders.values(), tags=[7] * len(outsiders)
    )
    assert set(pod.call("Propose", request).outcomes) == {pb.OUTCOME_REFUSED}
    return outsiders


def check_pod(pod, record):
    pod.start()
    assert pod.settled() >= record["history"][-1][0]
    check_lists_hold_from_the_start(pod, record)
    check_standings(pod, record)
    check_history(pod, record)
    check_candidates(pod, record)
    check_early_values(pod, record)
    check_primaries(pod, record)
    pod.becomes_whole()


@pytest.mark.parametrize("rebooted", [False, True], ids=["stopped", "rebooted"])
@pytest.mark.parametrize("kind", ["local", "init"])
@pytest.mark.parametrize("release", RELEASES)
def test_a_stored_pod_gives_every_answer_that_it_gave(release, kind, rebooted, unpack, pod_in):
    top = unpack(f"{release}-{kind}")
    if not rebooted:
        keep_ram(top)
    pod, record = pod_in(top / "pod"), recorded(top, "pod")
    pod.needs_word = release >= "0.6.0"
    check_pod(pod, record)

    # A change rewrites the map, and a second start reads what this release has written.
    may_have_daemons = release < "0.5.0" and (release, kind) != ("0.1.0", "init")
    pod.cli("shards", "5=2,0")
    # Homes change no set that a storage daemon may have used.
    if not (may_have_daemons and record["candidates"][5][0]):
        record["listed_in"] = {5: pod.settled()}
        version = without(pod.taken_out(), *record["candidates"][5])[1]
        record["candidates"][5] = [[2, 0], version + 1 if version else int(may_have_daemons)]
    record["homes"] = {5: [2, 0]}
    pod.stop()
    check_pod(pod, record)


def test_an_old_pod_is_not_upgraded_by_a_restart_while_another_process_runs(unpack, pod_in):
    """Release 0.6.0 may be running it. A socket on its port stands for one of its processes."""
    top = unpack("0.5.0-init")
    keep_ram(top)
    pod = pod_in(top / "pod")
    host, port = json.loads((pod.dir / "pod.json").read_text())["servers"][2]["grpc"].split(":")
    log = top / "machine-0/tenure-server.log"
    with socket.create_server((host, int(port))):
        pod.start_machine(top / "machine-0")
        eventually(lambda: "event=awaiting_release" in log.read_text(), "the process waits")
        assert "event=upgrading_stopped_pod" not in log.read_text()
    eventually(lambda: "event=upgrading_stopped_pod" in log.read_text(), "the pod has stopped")


def test_what_a_release_without_records_of_refusals_refused_stays_refused(unpack, pod_in):
    top = unpack("0.4.0-local")
    pod, record = pod_in(top / "pod"), recorded(top, "pod")
    pod.start()
    check_standings(pod, record)
    outsiders = check_refusals(pod, record)

    sets = pod.candidates(record["shards"])
    resets = [
        dict(shard=s, version=sets[s][1], servers=[id], reset=True) for s, id in outsiders.items()
    ]
    request = pb.SetCandidatesRequest(force=True, entries=resets)
    eventually(
        lambda: pb.SetCandidatesResponse.DECIDED in pod.call("SetCandidates", request).verdicts,
        "an outsider is a candidate",
    )
    pod.stop()
    pod.start()
    check_history(pod, record)
    check_refusals(pod, record)


@pytest.mark.parametrize("release", RELEASES)
def test_so_does_a_pod_that_an_earlier_release_restored(release, unpack, pod_in):
    top = unpack(f"{release}-local")
    check_pod(pod_in(top / "restored"), recorded(top, "restored"))


def check_restore(pod, backup, record):
    pod.cli("restore", backup, "--after-epoch", 0)
    pod.start()
    pod.settled()
    check_standings(pod, record)
    check_history(pod, record)
    check_candidates(pod, record)
    assert set(pod.read(0, range(record["shards"])).primaries) == {-1}
    pod.cli("resume", "--confirm", "--force")
    eventually(lambda: max(pod.read(0, range(record["shards"])).primaries) >= 0, "they resume")


@pytest.mark.parametrize("kind, backup", [("local", "full"), ("local", "later"), ("init", "full")])
@pytest.mark.parametrize("release", RELEASES)
def test_a_stored_backup_restores_every_answer(release, kind, backup, unpack, pod_in):
    top = unpack(f"{release}-{kind}")
    name = f"{backup}.backup"
    check_restore(pod_in(top / "again"), top / name, recorded(top, name))


@pytest.mark.parametrize("release", RELEASES[1:])
def test_a_chain_of_backups_goes_on_across_the_upgrade(release, unpack, pod_in):
    top = unpack(f"{release}-local")
    pod, record = pod_in(top / "pod"), recorded(top, "pod")
    pod.start()
    check_standings(pod, record)
    pod.cli("backup", top / "new.backup", "--since", top / "later.backup")
    pod.stop()
    check_restore(pod_in(top / "again"), top / "new.backup", record)


@pytest.mark.parametrize("restored", [False, True], ids=["started", "restored"])
def test_two_cells_with_daemons_and_created_shards_give_every_answer(restored, unpack, pod_in):
    top = unpack("0.4.0-cells")
    pod, record = pod_in(top / ("again" if restored else "pod")), recorded(top, "pod")
    if restored:
        pod.cli("restore", top / "full.backup", "--after-epoch", 0)
    pod.start()
    shown = lambda shard: pod.call("GetShard", pb.GetShardRequest(shard=shard)).verdict
    for shard in range(236, 240):
        eventually(lambda: shown(shard) == pb.ShardResponse.DECIDED, "its group is led")
    check_epochs(pod, record)
    check_candidates(pod, record)
    assert pod.standings() == record["standings"]
    assert pod.births(record["shards"]) == record["births"]
    for shard in range(204, 240):
        again = pod.call("CreateShard", pb.CreateShardRequest(request_id=shard, shard=shard))
        is_deleted = shard in range(208, 240, 5)
        assert again.verdict == (again.DELETED if is_deleted else again.DECIDED), again
