"""Every kind of fault on real processes, for safety and progress. No test here is about time."""

import json
from pathlib import Path

import pytest
from local_pod import tenure

SCENARIOS = Path(__file__).parent / "scenarios"


@pytest.fixture(params=["auto", "tcp"])
def run(request, tmp_path):
    def run_scenario(name, *flags):
        out = tmp_path / "report.json"
        transport = f"--set=fabric.transport={request.param}"
        print(tenure("bench", SCENARIOS / f"{name}.toml", transport, *flags, "--json", out).stdout)
        report = json.loads(out.read_text())
        assert report["violations"] == 0 and not report["errors"]
        assert report["unfinished"] == 0, "an epoch, a failover or a repair never finished"
        assert all(fault["servers"] and fault["undone_ms"] for fault in report["faults"])
        assert report["moves_per_second"] > 0 and report["reads_answered"] > 0
        assert report["bench"]["copies_read_back"] > report["epochs"]
        assert report["timeout_ms"] > report["heartbeat_ms"] > 0
        assert 0 < report["max_remote_accessors"] <= 8
        return report

    return run_scenario


def only(report, kind):
    (fault,) = [fault for fault in report["faults"] if fault["do"] == kind]
    return fault


def may_have_written_nothing(report, hold, waited_ms):
    """Whether the pod was late, or took a server for dead, while the hold waited for a write.

    A leader that stalls is deposed, and then its successor's writes keep the epochs on time.
    """
    epoch_ms = report["epoch_ms"]
    until_ms = min(hold["at_ms"] + waited_ms, hold["undone_ms"])
    waited = slice(int(hold["at_ms"] // epoch_ms) + 1, int(until_ms // epoch_ms))
    was_late = all(settle_ms > epoch_ms for settle_ms in report["settle_ms_by_epoch"][waited])
    return was_late or any(report["shards_failed_over_by_epoch"][waited])


def test_daemons_hang_and_exit(run):
    report = run("daemons")
    assert all(fault["failover_ms"] > 0 for fault in report["faults"])
    assert sum(report["shards_failed_over_by_epoch"]) >= 600


def test_daemons_drop_the_dead_from_their_sets(run):
    report = run("daemons-keep-sets")
    assert report["writable_ms"]["max"] > 0


def test_a_whole_machine_dies_and_returns(run):
    report = run("machines")
    (fault,) = report["faults"]
    assert fault["phases_ms"]["writable"]["shards"]["max"] == fault["writable_ms"] > 0
    assert report["repair_ms"]["max"] > 0, "the memory lost nothing"
    assert fault["cpu_ms"] is None or fault["cpu_ms"]["daemons"]["running"] > 0


def test_processes_die_pause_and_are_held(run):
    report = run("processes")
    assert report["shards_left_out"] == 0
    assert report["failover_ms"]["max"] > 0
    assert sum(report["shards_failed_over_by_epoch"]) > 0
    hold = only(report, "hold")
    assert hold["caught_write"] or may_have_written_nothing(report, hold, waited_ms=450)
    assert report["stale_writes_refused"] > 0


def test_a_write_that_was_held_while_its_leader_was_replaced_is_refused(run):
    report = run("held")
    assert only(report, "hold")["caught_write"]
    assert report["stale_writes_refused"] > 0


def test_shards_are_added_and_given_other_candidates_while_processes_die(run):
    report = run("reshard")
    assert report["reshard_ms"] > 0
    assert sum(report["shards_failed_over_by_epoch"]) > 1000


def test_primaries_drop_candidates_while_processes_die_and_shards_go_home(run):
    report = run("in-sync")
    assert report["reshard_ms"] > 0
    assert report["shards_gone_home"] > 500


def test_primaries_drop_candidates_beside_storage_daemons(run):
    assert run("in-sync", "--set=pod.keepalive=true")["reshard_ms"] > 0


def test_memories_forget_tear_and_stop(run):
    report = run("memories")
    assert only(report, "tear")["caught_write"]
    assert report["repair_ms"]["max"] > 0
    assert 0 < report["shards_left_out"] < report["shards"]


def test_a_fault_that_waits_for_repairs_takes_no_second_copy(run):
    report = run("one-after-another")
    assert len(report["faults"]) == 2


def test_links_are_cut_servers_slow_and_clocks_wrong(run):
    report = run("links")
    assert report["shards_left_out"] == 0 and report["failover_ms"] is None
    assert report["ballots"] > 0, "a leader that was cut off from its memories kept its place"
    assert report["memory_op_us"]["max"] >= 40_000 * 0.98, "no operation was slowed"


def test_the_pod_resumes_after_a_power_cut_of_everything(run):
    report = run("power-cut")
    assert report["shards_left_out"] == report["shards"]
    assert report["shards_left_out_by_epoch"][-1] == 0


def test_every_server_watches_its_own_shards_through_a_mass_fault(run):
    report = run("server-watchers")
    assert sum(report["shards_failed_over_by_epoch"]) > report["shards"] / 3
    assert report["server_watch_settle_ms"]["max"] > 0
    assert report["failover_at_servers_ms"]["max"] > 0
    assert report["traffic"]["messages_per_second"] > 0 and report["traffic"]["connections"] > 0
