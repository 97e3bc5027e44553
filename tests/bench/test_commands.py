"""`tenure bench` and `tenure fault` as commands: bad input, endings, and pods of others."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, TENURE, eventually, tenure

SMALL = """
seconds = {seconds}
pod = {{ servers = 5, racks = 5, shards = 200, epoch_ms = 100 }}
load = {{ moves_per_epoch = 20, reads_per_second = 1000 }}
fault = [{{ at_ms = 0, do = "power", what = "server", pick = "random:2" }}]
"""

# For LD_PRELOAD: the wall clock is a second ahead once the file $STEPPED exists.
STEPPED_CLOCK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && access(getenv("STEPPED"), F_OK) == 0) ++time->tv_sec;
  return result;
}
"""


def scenario(folder, seconds):
    path = folder / "small.toml"
    path.write_text(SMALL.format(seconds=seconds))
    return path


def start_bench(*arguments, **options):
    """Returns once the measured time has begun."""
    command = [TENURE, "bench", *arguments]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, **options)
    assert any(b"worst settle" in line for line in bench.stderr)
    return bench


def state_of(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0].replace("Z", "")
    except OSError:
        return ""


def pids_in(pod_json, half):
    return [server[half]["pid"] for server in json.loads(pod_json.read_text())["servers"]]


def test_a_bad_scenario_is_named_and_changes_nothing(tmp_path):
    (tmp_path / "bad.toml").write_text("[pod]\nservres = 5\n")
    done = tenure("bench", tmp_path / "bad.toml", "--json", tmp_path / "out.json", check=False)
    assert done.returncode == 2 and "bad.toml:2: pod.servres" in done.stderr
    assert not (tmp_path / "out.json").exists()


def test_a_seed_fixes_the_picks(tmp_path):
    def picks(seed):
        out = tmp_path / "out.json"
        tenure("bench", scenario(tmp_path, 0.3), "--seed", seed, "--json", out)
        report = json.loads(out.read_text())
        assert (report["seed"], report["epochs"]) == (seed, 3)
        return report["faults"][0]["servers"]

    assert picks(1) == picks(1) != picks(2)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_no_program_outlives_the_bench(tmp_path, ending):
    bench = start_bench(scenario(tmp_path, 60), env=os.environ | {"TMPDIR": str(tmp_path)})
    (pod_json,) = tmp_path.glob("*/pod.json")
    pids = pids_in(pod_json, "process") + pids_in(pod_json, "memory")
    assert [state_of(pid) for pid in pids].count("T") == 4
    bench.send_signal(ending)
    assert bench.wait() != 0
    eventually(lambda: not any(map(state_of, pids)), "every program is gone")
    assert ending == signal.SIGKILL or not pod_json.parent.exists()


def test_a_program_that_crashes_fails_the_run(tmp_path):
    bench = start_bench(scenario(tmp_path, 5), "--set=fault=[]", "--dir", tmp_path / "pod")
    os.kill(pids_in(tmp_path / "pod" / "pod.json", "memory")[3], signal.SIGKILL)
    assert b"memory host of server 3 ended" in bench.communicate()[0]
    assert bench.returncode == 1


def test_a_step_of_the_machines_clock_is_named_beside_the_violations_that_it_causes(tmp_path):
    library, stepped = tmp_path / "clock.so", tmp_path / "stepped"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(build, input=STEPPED_CLOCK, text=True, check=True)
    env = os.environ | {"LD_PRELOAD": str(library), "STEPPED": str(stepped)}
    env["ASAN_OPTIONS"] = env.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    bench = start_bench(scenario(tmp_path, 5), "--set=fault=[]", env=env)
    stepped.touch()
    said = bench.communicate()[0]
    assert b"ERROR: this machine's clock was stepped by +1000 ms" in said
    assert b"VIOLATION of tick" in said and bench.returncode == 1


def test_it_checks_a_pod_that_it_did_not_start_through_faults_by_hand(make_pod, tmp_path):
    pod = make_pod(candidates=2)
    pod.move([0], pod.settles([0])[0][0])
    out = tmp_path / "out.json"
    bench = start_bench(scenario(tmp_path, 4), "--pod", pod.dir / "pod.json", "--json", out)
    pod.cli("fault", "pause", "--pick=all-but:1", "--for-ms=1000")
    assert bench.communicate() and bench.returncode == 0
    report = json.loads(out.read_text())
    assert report["moves_per_second"] > 0 and report["unfinished"] == 0
    assert report["faults"] == [] and report["needless_failovers"] is None
    assert sum(report["shards_failed_over_by_epoch"]) > 0


def test_a_record_of_the_faults_tells_needed_failovers_from_needless_ones(make_pod, tmp_path):
    pod = make_pod()
    out, record = tmp_path / "out.json", tmp_path / "faults.txt"
    os.mkfifo(record)  # So the bench waits for it, however slow this test is.
    flags = "--pod", pod.dir / "pod.json", "--faults", record, "--json", out
    bench = start_bench(scenario(tmp_path, 6), *flags)
    began = time.time()
    pod.processes[0].kill(), pod.processes[1].kill()
    record.write_text(f"{began} - 0 kill\n")  # It does not own up to server 1.
    assert bench.communicate() and bench.returncode == 0
    report = json.loads(out.read_text())
    assert [fault["servers"] for fault in report["faults"]] == [[0]]
    assert report["failover_ms"]["max"] > 0
    assert 0 < report["failover_by_watch_ms"]["max"] <= report["failover_at_tick_ms"]["max"]
    assert 0 < report["needless_failovers"] < report["shards_failed_over"]
    assert report["timeout_ms"] > report["heartbeat_ms"] > 0


def test_after_a_power_cut_neither_new_tokens_nor_going_home_are_needless(make_pod, tmp_path):
    pod = make_pod(candidates=2, durability="disk", failback_after_ms=2000, **SLOW_TO_SUSPECT)
    out, record = tmp_path / "out.json", tmp_path / "faults.txt"
    os.mkfifo(record)
    flags = "--pod", pod.dir / "pod.json", "--faults", record, "--json", out
    bench = start_bench(scenario(tmp_path, 12), *flags, "--set=pod.durability=disk")
    began = time.time()
    pod.cut_power()
    pod.restart_dead()
    record.write_text(f"{began} {time.time()} 0,1,2,3,4 power server\n")
    assert bench.communicate() and bench.returncode == 0
    report = json.loads(out.read_text())
    assert report["shards_failed_over"] > 0 and report["shards_gone_home"] > 0
    assert report["needless_failovers"] == 0


def test_a_pod_that_stops_for_good_with_no_fault_on_record_is_a_violation(pod, tmp_path):
    bench = start_bench(scenario(tmp_path, 6), "--pod", pod.dir / "pod.json")
    pod.cli("fault", "pause", "--what=memory", "--pick=all")
    assert b"VIOLATION of progress" in bench.communicate()[0]
    assert bench.returncode == 1
    pod.cli("fault", "undo")


def test_a_fault_needs_no_gauges_of_a_server_that_has_yet_to_start(pod):
    pod.processes[4].kill()
    [gauges] = Path("/dev/shm").glob(f"tenure-*/{pod.json['pod_id']}/process-4.gauges")
    gauges.unlink()
    pod.cli("fault", "slow-disk", "--what=memory", "--pick=ids:0", "--by-ms=50", "--for-ms=100")


def test_a_slow_process_answers_its_clients_late(pod):
    pod.cli("fault", "slow", "--pick=ids:1", "--by-ms=400")
    began = time.monotonic()
    pod.call("Ping", pb.PingRequest(), via=1)
    assert time.monotonic() - began >= 0.4  # A floor, which no busy machine can break.
    pod.cli("fault", "undo")


def test_it_checks_a_pod_while_servers_are_added_replaced_and_removed(make_pod, tmp_path):
    pod = make_pod(servers=8, candidates=3)
    out = tmp_path / "out.json"
    bench = start_bench(scenario(tmp_path, 8), "--pod", pod.dir / "pod.json", "--json", out)
    said = [
        tenure("server", verb, "--dir", pod.dir, *words).stdout
        for verb, *words in [("add", "--count=8"), ("replace", 3), ("remove", "8-15")]
    ]
    pod.processes[3].release(), pod.memories[3].release()
    assert bench.communicate() and bench.returncode == 0
    assert "Moved groups" in said[0] and "Moved groups" in said[2]
    report = json.loads(out.read_text())
    assert report["moves_per_second"] > 0 and report["unfinished"] == 0


def test_a_value_that_the_bench_never_proposed_is_a_violation(pod, tmp_path):
    bench = start_bench(scenario(tmp_path, 6), "--pod", pod.dir / "pod.json")
    pod.move([7], primary=2, at_once=True)
    assert b"VIOLATION of validity: shard 7" in bench.communicate()[0]
    assert bench.returncode == 1


def test_a_tear_that_is_undone_before_any_write_leaves_no_host_doomed(make_pod):
    pod = make_pod(epoch_ms=1000)
    doomed = pids_in(pod.dir / "pod.json", "memory")
    pod.cli("fault", "tear", "--pick=ids:0,1,2")
    pod.cli("fault", "undo")
    pod.up()
    pod.move([0], primary=1, via=0)
    pod.becomes_whole()
    hosts = pids_in(pod.dir / "pod.json", "memory")
    assert [old != new for old, new in zip(doomed, hosts)] == [True] * 3 + [False] * 2
    assert all(state_of(pid) not in ("", "T", "Z") for pid in hosts)


def test_faults_by_hand_stay_until_they_are_undone(pod):
    def primaries():
        return {primary for primary, _ in pod.settles(via=4)}

    pod.cli("fault", "kill", "--pick=ids:0,1")
    pod.cli("fault", "pause", "--pick=ids:2")
    eventually(lambda: primaries() <= {3, 4}, "the shards have failed over")
    # A stall may have cost one of the two its shards, but no fault has touched either.
    for untouched in 3, 4:
        pod.move([0], primary=untouched, via=4)
    assert pod.cli("fault", "kill", "--pick=ids:5", check=False).returncode == 2

    pod.cli("fault", "undo")
    pod.cli("fault", "power", "--pick=ids:3", "--what=server", "--for-ms=300", "--back=empty")
    pids = pids_in(pod.dir / "pod.json", "process") + pids_in(pod.dir / "pod.json", "memory")
    assert all(state_of(pid) not in ("", "T") for pid in pids)
    pod.up()
    pod.move([0], primary=1, via=0)
    pod.becomes_whole()
