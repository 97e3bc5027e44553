"""A pod that is made with no word on durability or `rollbacks` takes no risk."""

import json
import re
import resource
import shutil
import time
import tomllib
from pathlib import Path

import pytest
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually, outcomes_of, tenure
from test_power_cut import cut_power_under_load, map_goes_on, start_all_but

REPLACE_AFTER_MS = 500


def test_a_pod_with_a_folder_keeps_its_decisions_through_a_power_cut(make_pod):
    pod = make_pod(durability=None)
    cut_power_under_load(pod)
    pod.restart_dead()
    pod.read_back()
    pod.move(pod.shards, primary=1)


@pytest.mark.parametrize("line, durability", [("", "disk"), ('durability = "memory"', "memory")])
def test_only_a_scenario_that_says_so_makes_it_go_without(make_pod, tmp_path, line, durability):
    scenario = tmp_path / "scenario.toml"
    shape = "[pod]\nservers = 5\nshards = 200\nepoch_ms = 100\n"
    scenario.write_text(shape + line)
    pod = make_pod(durability=None, scenario=scenario)
    assert tomllib.loads((pod.dir / "pod.toml").read_text())["pod"]["durability"] == durability
    scenario.write_text(shape)
    pod.cli("up", "--detach", "--scenario", scenario)


def test_a_pod_resumes_with_the_settings_that_it_was_made_with(make_pod):
    pod = make_pod(durability="memory", rollbacks=1)
    pod.down()
    pod.up()
    settings = tomllib.loads((pod.dir / "pod.toml").read_text())["pod"]
    assert (settings["durability"], settings["rollbacks"]) == ("memory", 1)


def refuses_beyond_the_wait(pod, via, heirs):
    def all_wait():
        return all(group.awaiting_vouch == heirs for group in pod.status(via).groups)

    eventually(all_wait, "every group asks for a vouch")
    time.sleep(4 * REPLACE_AFTER_MS / 1000)
    assert outcomes_of(pod.read(via=via)) == {pb.OUTCOME_UNAVAILABLE}


def test_one_server_that_stays_dead_after_a_power_cut_costs_a_vouch(make_pod):
    pod = make_pod(durability=None, replace_after_ms=REPLACE_AFTER_MS)
    dead, *heirs = cut_power_under_load(pod)
    via = start_all_but(pod, [dead])
    refuses_beyond_the_wait(pod, via, sorted(heirs))
    eventually(lambda: "tenure vouch" in pod.cli("doctor", check=False).stdout, "doctor says so")
    vouch = "vouch", ",".join(map(str, heirs)), "--confirm"
    eventually(lambda: pod.cli(*vouch, check=False).returncode == 0, "every group resumes")
    pod.read_back(via)
    pod.move(pod.shards, primary=via, via=via)
    map_goes_on(pod, via)


def vouch_in(remedy):
    """The servers for which it advises one."""
    ids = "".join(re.findall(r"`tenure vouch ([-,\d]+)`", remedy))
    spans = re.findall(r"(\d+)(?:-(\d+))?", ids)
    return {id for first, last in spans for id in range(int(first), int(last or first) + 1)}


@pytest.mark.parametrize("disk", ["full", "hung"])
def test_so_does_one_bad_disk_and_doctor_gives_the_command(make_pod, disk):
    pod = make_pod(durability=None, replace_after_ms=REPLACE_AFTER_MS)
    bad, *heirs = cut_power_under_load(pod)
    for memory in pod.memories:
        memory.start()
    log = pod.dir / "restarted.log"
    eventually(lambda: log.read_text().count("event=started") == len(pod.memories), "hosts serve")
    if disk == "full":
        resource.prlimit(pod.memories[bad].pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
    else:
        pod.cli("fault", "slow-disk", "--pick", f"ids:{bad}", "--by-ms", 600_000)
    pod.restart_dead()
    refuses_beyond_the_wait(pod, heirs[0], sorted(heirs))
    eventually(lambda: pod.status().map_log.awaiting_vouch, "the pod map asks for one too")
    done = pod.cli("doctor", check=False)
    assert done.returncode == 1
    [advised] = re.findall(r"`tenure vouch ([-,\d]+)`", done.stdout)
    # On a full disk a try ends twice a second, so some of these runs fall between two.
    for _ in range(40 * (disk == "full")):
        findings = json.loads(pod.cli("doctor", "--json", check=False).stdout)["findings"]
        of_groups = [one["remedy"] for one in findings if one["what"].startswith("group")]
        # A process that takes over also names the bad disk, and a stalled memory is left out.
        named = [vouch_in(remedy) & {*heirs} for remedy in of_groups]
        assert named and all(len(sound) > len(pod.memories) // 2 for sound in named), findings
    # Server 0 reports on the pod map's log, and must see that another has resumed it.
    last = "--server", pod.json["servers"][-1]["grpc"], "--token", pod.json["token"]
    tenure("vouch", advised, "--confirm", *last)
    pod.read_back(heirs[0])
    pod.move(pod.shards, primary=heirs[0], via=heirs[0])
    map_goes_on(pod, heirs[0])


def test_two_old_copies_and_two_that_lagged_do_not_decide_again(make_pod, tmp_path):
    pod = make_pod(durability=None, replace_after_ms=REPLACE_AFTER_MS, **SLOW_TO_SUSPECT)
    pod.becomes_whole()
    copied, only_witness, lagging = pod.memories[:2], 2, pod.memories[3:]
    for number, memory in enumerate(copied):
        memory.stop()
        shutil.copytree(memory.dir, tmp_path / f"copy-{number}")
        memory.start()
    pod.becomes_whole()
    for memory in lagging:
        memory.pause()
    pod.move(pod.shards, primary=3)
    pod.cut_power()
    for number, memory in enumerate(copied):
        shutil.rmtree(memory.dir)
        shutil.copytree(tmp_path / f"copy-{number}", memory.dir)
    via = start_all_but(pod, [only_witness])
    refuses_beyond_the_wait(pod, via, [0, 1, 3, 4])
    pod.restart_dead()
    pod.read_back()


@pytest.mark.parametrize(
    "line, words",
    [("", ["rollbacks = 2", "`tenure vouch`", "Lower"]), ("rollbacks = 1", ["twice if 2"])],
)
def test_init_says_what_rollbacks_cost(tmp_path, line, words):
    plan = tmp_path / "plan.toml"
    plan.write_text((Path(__file__).parents[2] / "deploy/plan.toml").read_text() + line)
    said = tenure("init", plan, "--out", tmp_path / "pod").stdout
    assert all(word in said for word in words), said
