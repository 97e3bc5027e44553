"""Shards go home, and operators' commands respect the copies that are in sync."""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import tenure_pb2 as pb
from local_pod import PATIENCE_S, SLOW_TO_SUSPECT, eventually, values_of
from test_changes import server


def loads(pod):
    return Counter(primary for primary, _ in values_of(pod.read()))


def leave_one_survivor(pod):
    pod.decided(1)
    for process in pod.processes[1:]:
        process.kill()
    eventually(lambda: set(loads(pod)) == {0}, "one server holds everything")
    pod.restart_dead()
    eventually(lambda: all(one.process_up for one in pod.status().servers), "all are back")


def keep_in_sync(pod, shard, others):
    """As its primary, which it returns."""
    primary = pod.read(shards=[shard]).primaries[0]
    assert pod.set_as_primary(shard, [primary, *others]) == pb.SetCandidatesResponse.DECIDED
    return primary


def candidates(pod, shard):
    return pod.call("GetCandidates", pb.GetCandidatesRequest(shards=[shard])).candidates[0].servers


def test_shards_even_out_by_themselves_and_old_epochs_read_the_same(make_pod):
    pod = make_pod(failback_after_ms=300, **SLOW_TO_SUSPECT)
    leave_one_survivor(pod)
    eventually(lambda: set(loads(pod).values()) == {40}, "each server has its share")
    pod.restart_processes()
    pod.read_back()


def test_rebalance_shows_what_it_would_do_and_then_does_it(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    leave_one_survivor(pod)
    _, chosen = pod.move([3, 4], primary=0)

    def preview():
        return json.loads(pod.cli("rebalance", "--json").stdout)

    eventually(lambda: preview()["primaries_after"] == [40] * 5, "every leader sees all five")
    assert "160 shards would move" in pod.cli("rebalance", input="").stdout
    pod.settles()
    assert loads(pod) == {0: 200}

    assert "Moved 160 shards" in pod.cli("rebalance", "--confirm").stdout
    assert set(loads(pod).values()) == {40}
    assert values_of(pod.read(shards=[3, 4])) == [chosen] * 2
    assert "Nothing to move" in pod.cli("rebalance").stdout


def test_a_rebalance_ends_though_a_client_keeps_moving_shards(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.decided(1)

    def unbalance():
        """In each of the coming epochs, half of the shards go to another server."""
        now = pod.epoch_now()
        for epoch in range(now + 1, now + 60):
            pod.propose(epoch, dict.fromkeys(range(100), (epoch % 5, epoch)), at_once=True)
        pod.decided(now + 10)

    def others_rest():
        unbalance()
        return len({tuple(pod.settles(range(100, 200))) for _ in range(10)}) == 1

    unbalance()
    with ThreadPoolExecutor() as pool:
        command = pool.submit(pod.cli, "rebalance", "--confirm", "--wait", PATIENCE_S)
        while not command.done():
            unbalance()
    assert "Clients' own moves keep" in command.result().stdout
    eventually(others_rest, "the pod leaves the other shards alone")


def test_an_operator_overrules_a_primary_only_by_force(make_pod):
    pod = make_pod(servers=6, racks=6, **SLOW_TO_SUSPECT)
    pod.decided(1)
    primary = keep_in_sync(pod, 7, [])
    other = (primary + 1) % 6

    def is_refused():
        return "no copy in sync" in server(pod, "remove", primary, check=False).stderr

    eventually(is_refused, "the last copy's server may not go")
    pod.cli("shards", f"7={other}")
    assert candidates(pod, 7) == [primary]
    pod.cli("shards", f"7={other}", "--force", "--reset")
    assert pod.settles([7]) == [(other, 0)]


def test_doctor_names_the_way_on_for_shards_that_a_restore_left_in_doubt(
    make_pod, restore, tmp_path
):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.decided(1)
    primary = keep_in_sync(pod, 7, [])
    pod.cli("backup", tmp_path / "backup")
    restored, _ = restore(pod)

    def advice():
        return " ".join(restored.cli("doctor", check=False).stdout.split())

    eventually(lambda: "`tenure resume`" in advice(), "doctor names the command")
    restored.cli("resume", "0-6,8-199", "--confirm")
    eventually(lambda: "such as shard 7" in advice(), "doctor names it")
    assert "`tenure shards SHARD=SERVERS --force`" in advice()
    assert "`tenure resume SHARD --force`" in advice()
    assert "`tenure resume 7 --force`" in restored.cli("shards", f"7={primary}", "--force").stdout
    [shrunk] = restored.call("GetCandidates", pb.GetCandidatesRequest(shards=[7])).candidates
    assert shrunk.in_doubt and restored.settles([7]) == [(-1, 0)], "the member may be stale"
    restored.cli("resume", 7, "--force", "--confirm")
    assert restored.settles([7]) == [(primary, 0)]
    eventually(lambda: "no primary" not in advice(), "doctor is content")


def test_a_backup_has_the_sets(make_pod, restore, tmp_path):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.decided(1)
    primary = keep_in_sync(pod, 7, [])
    pod.cli("backup", tmp_path / "backup")
    restored, told = restore(pod)
    assert candidates(restored, 7) == [primary]
    [listed] = restored.call("GetCandidates", pb.GetCandidatesRequest(shards=[7])).candidates
    assert f"goes on at epoch {listed.lost_through + 1}." in told and "in doubt" in told

    def confirms(shard, **known):
        [holder] = restored.read(shards=[shard]).primaries
        return holder >= 0 and restored.set_as_primary(shard, [holder], **known)

    verdicts = pb.SetCandidatesResponse
    assert restored.decided(listed.lost_through + 3, [7])[0][0] == -1
    unaware = restored.cli("propose", 7, primary, check=False)
    assert unaware.returncode == 1 and f"--lost-through {listed.lost_through}" in unaware.stderr
    assert restored.read(shards=[7]).primaries == [-1]
    for shard in (7, 8):
        offer = ("propose", shard, primary, "--lost-through", listed.lost_through)
        eventually(lambda: restored.cli(*offer, check=False).returncode == 0, "it will compare")
        eventually(lambda s=shard: confirms(s) == verdicts.REFUSED, "the set is in doubt")
    known = {"lost_through": listed.lost_through}
    eventually(lambda: confirms(7, **known) == verdicts.DECIDED, "it knows of the loss")
    restored.cli("shards", f"8={primary}", "--force")
    restored.cli("resume", 8, "--force", "--confirm")
    eventually(lambda: confirms(8) == verdicts.DECIDED, "an operator has ended the doubt")
