"""A pod with zones, through the commands."""

import json

import pytest
from local_pod import SLOW_TO_SUSPECT, eventually, tenure
from traffic import traffic

FEEDS = {"servers": 8, "zones": 3, "tie_breakers": 1, **SLOW_TO_SUSPECT}


def init(folder, places, **options):
    lines = [f'{{ address = "10.0.0.{id + 1}", {place} }},' for id, place in enumerate(places)]
    text = "servers = [\n{}\n]\n[pod]\nshards = 100\ntls = false\nallow_plaintext = true\n"
    (folder / "plan.toml").write_text(text.format("\n".join(lines)))
    return tenure("init", folder / "plan.toml", "--out", folder / "out", **options)


def in_zones(*sizes):
    return [f"rack = {zone}, zone = {zone}" for zone, size in enumerate(sizes) for _ in range(size)]


def doctor(pod):
    return json.loads(pod.cli("doctor", "--json", check=False).stdout)


def test_init_gives_each_cell_a_tie_breaker(tmp_path):
    assert "loss of any one of its 3 zones" in init(tmp_path, in_zones(7, 7, 2)).stdout
    cell = (tmp_path / "out/server-14/server.toml").read_text().split("\ncell = ")[1].split("\n")[0]
    assert 15 not in json.loads(cell)


@pytest.mark.parametrize(
    "places, complaint",
    [
        (in_zones(7, 7, 1), "Add 1 server to zone 2"),
        (in_zones(2, 2, 1) + ["rack = 4"], "zone"),
        (in_zones(2, 2, 1) + ["rack = 4, zone = 2, weight = 0"], "weight"),
    ],
)
def test_init_refuses_a_plan_that_would_not_do_what_it_seems_to(tmp_path, places, complaint):
    done = init(tmp_path, places, check=False)
    assert done.returncode == 2 and complaint in done.stderr
    assert not (tmp_path / "out").exists()


def test_init_says_what_two_zones_lack(tmp_path):
    assert "add 1 server to zone 2" in init(tmp_path, in_zones(3, 3)).stdout


def test_a_feed_dies_under_traffic_and_doctor_says_what_a_second_loss_would_stop(make_pod):
    pod = make_pod(candidates=3, **FEEDS)
    pod.becomes_whole()
    assert [server.zone for server in pod.status().servers] == [0, 1, 0, 1, 0, 1, 0, 2]
    eventually(lambda: not any(z["loss_stops_groups"] for z in doctor(pod)["zones"]), "it is safe")
    with traffic(pod):
        for id in 1, 3, 5:
            pod.processes[id].kill()
            pod.memories[id].kill()
        eventually(lambda: not {p for p, _ in pod.settles()} & {-1, 1, 3, 5}, "all fail over")
    all_shards = [pod.shape.shards, 0, pod.shape.shards]
    eventually(
        lambda: [zone["loss_stops_shards"] for zone in doctor(pod)["zones"]] == all_shards,
        "doctor counts the zone as lost",
    )
    assert "The loss of a whole zone would now stop" in pod.cli("doctor", check=False).stdout
    pod.read_back()


def test_a_newcomer_needs_a_zone_and_a_restore_keeps_it(make_pod, restore, tmp_path):
    pod = make_pod(candidates=3, **FEEDS | {"servers": 5})
    like = ["--like", pod.dir / "servers/0/server.toml", "--out", tmp_path / "new"]

    def add(place, **options):
        return tenure("server", "add", "--dir", pod.dir, place, *like, **options)

    assert "name that of" in add("127.0.0.9:7100@1", check=False).stderr
    assert "ADDRESS@RACK" in add("127.0.0.9:7100@1,feed=2", check=False).stderr
    tenure("server", "add", "--dir", pod.dir, "--count", 2)
    assert "ZONE" in tenure("server", "list", "--dir", pod.dir).stdout
    zones = [server.zone for server in pod.status().servers]
    assert zones == [0, 1, 0, 1, 2, 0, 1]

    pod.cli("backup", tmp_path / "backup")
    restored, _ = restore(pod)
    assert [server.zone for server in restored.status().servers] == zones


def test_a_running_pod_is_given_zones_and_weights(make_pod):
    pod = make_pod(shards=900, failback_after_ms=100, **SLOW_TO_SUSPECT)

    def label(part, *words, **options):
        return tenure("server", part, "--dir", pod.dir, *words, **options)

    for wrong in ["3"], ["3=x"], ["9=1"], ["3=1", "3=2"], ["3=0"], ["3=1001"]:
        assert label("weight", *wrong, check=False).returncode != 0
    json.loads(label("weight", "3=5", "--json").stdout)
    eventually(lambda: [p for p, _ in pod.settles()].count(3) == 500, "server 3 has its share")

    def is_warned():
        return any("zone 0 has most" in found["what"] for found in doctor(pod)["findings"])

    label("zone", "3=1", "4=2")
    eventually(is_warned, "doctor names the zone")
    label("zone", "2=1")
    eventually(lambda: not is_warned(), "doctor is content")


def test_only_a_forced_relabelling_takes_the_third_zone_away(make_pod):
    pod = make_pod(**FEEDS)
    pod.settles([0])
    zone = "server", "zone", "--dir", pod.dir
    slip = tenure(*zone, "7=0", check=False)
    assert slip.returncode == 1 and "--force" in slip.stderr
    assert pod.status().servers[7].zone == 2
    tenure(*zone, "7=0", "6=2")
    tenure(*zone, "6=0", "--force")
    eventually(lambda: len(doctor(pod)["zones"]) == 2, "two zones are left")
