"""The page while an operator changes, stops and cuts the pod. It says what the commands say."""

import json
import re

import pytest
import tenure_pb2 as pb
from local_pod import SLOW_TO_SUSPECT, eventually, tenure
from test_changes import follow_programs, server
from test_maintenance import keep
from test_real_pod import open_page
from test_true_to_the_pod import shows


def agrees_with_doctor(page, pod, pattern):
    """Each finding on the page is one of doctor's, word for word, and one of them matches."""

    def agrees():
        report = json.loads(pod.cli("doctor", "--json", check=False).stdout)
        # Times and ballots change from one look to the next.
        told = {
            re.sub(r"\d{3,}", "N", each["what"] + each["remedy"]) for each in report["findings"]
        }
        told = {text.replace("`", "") for text in told}
        shown = {re.sub(r"\d{3,}", "N", text) for text in page.texts("#troubles li")}
        return shown <= told and any(re.search(pattern, text) for text in shown)

    eventually(agrees, f"the page and doctor both say {pattern}")
    assert page.each("#verdict", "e.className") != ["good"]


def shards_in_timeline(page):
    return sum(map(int, re.findall(r"(\d+) shards? failed over", page.text("#timeline b"))))


def test_a_server_joins_and_is_removed_and_never_dies(page, make_pod, start_machine):
    pod = make_pod(servers=6, **SLOW_TO_SUSPECT)
    pod.becomes_whole()
    open_page(page, pod)
    port = pod.json["servers"][0]["grpc"].rsplit(":", 1)[1]
    folders = "--like", pod.dir / "servers/0/server.toml", "--out", pod.dir / "servers"
    server(pod, "add", f"127.0.0.2:{port}@0", *folders)
    shows(page, "#server-6 .primaries", "^joining$")
    assert page.texts("#server-6 .absent") == ["not started"] * 2
    shows(page, "#verdict", "^Every group is settling, with 1 server joining$")
    pod.await_tick(pod.epoch_now() + 40)  # Long enough to be taken for dead.
    assert not page.texts(".server .down")
    start_machine(pod.dir / "servers/server-6")
    shows(page, "#timeline", r"1 server added \(server 6\)")

    server(pod, "drain", 5)
    shows(page, "#timeline", r"1 server drained \(server 5\)")
    server(pod, "remove", 5)
    follow_programs(pod)
    shows(page, "#timeline", r"1 server removed \(server 5\)")
    pod.await_tick(pod.epoch_now() + 40)
    assert not page.texts("#server-5") and not page.texts("#deaths li")
    assert " down" not in page.text("#timeline")
    assert json.loads(pod.cli("history", "--json").stdout) == []


def test_it_leaves_a_server_that_is_cut_off(page, make_pod):
    pod = make_pod(servers=10, **SLOW_TO_SUSPECT)
    pod.becomes_whole()
    open_page(page, pod)
    pod.cli("fault", "cut", "--pick", "ids:0")
    try:
        shows(page, "#source a", "server [1-9]")
        shows(page, "#verdict", "^Every group is settling, with 1 of 10 processes down")
        assert set(re.findall(r"down \((.*?)\)", page.text("#timeline"))) == {"server 0"}
        assert [text.split(":")[0] for text in page.texts("#deaths b")] == ["Server 0"]

        # Whoever can reach no other is told how little that server knows.
        page.driver.execute_cdp_cmd("Network.enable", {})
        others = [f"*{listed['http']}*" for listed in pod.json["servers"][1:]]
        page.driver.execute_cdp_cmd("Network.setBlockedURLs", {"urls": others})
        shows(page, "#verdict", "^Server 0 may be cut off")
        assert set(re.findall(r"down \((.*?)\)", page.text("#timeline"))) == {"server 0"}
    finally:
        pod.cli("fault", "undo")


@pytest.mark.parametrize("how", ["tick", "restart"])
def test_it_counts_shards_that_fail_over_at_a_tick(page, make_pod, how):
    pod = make_pod(failover="tick" if how == "tick" else None, **SLOW_TO_SUSPECT)
    pod.becomes_whole()
    victim = max(set(pod.servers) - {group.leader for group in pod.status().groups} - {0})
    held = list(pod.read().primaries).count(victim)
    open_page(page, pod)
    if how == "restart":
        tenure("restart", "begin", "--for", "4s", "--dir", pod.dir)
    pod.processes[victim].kill()
    eventually(lambda: shards_in_timeline(page) == held, "all count")
    if how == "restart":
        shows(page, "#timeline", "Restart ran out")


def test_groups_resume_after_the_pod_was_stopped(page, make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    open_page(page, pod)
    pod.down()
    shows(page, "#verdict", "^No server answers")
    pod.up()
    shows(page, "#timeline", "groups? resumed")
    assert not re.search(r"Server (\d) took over .* from server \1", page.text("#timeline"))


def test_older_epochs_of_a_deleted_shard_are_no_outage(page, make_pod):
    pod = make_pod(epoch_ms=20, **SLOW_TO_SUSPECT)
    made = pod.call("CreateShard", pb.CreateShardRequest(request_id=1, servers=[3], one_zone=True))
    tenure("shard", "delete", made.shard, "--born", made.born, "--dir", pod.dir)
    pod.decided(pod.epoch_now() + 200)
    page.open(pod.json["servers"][0]["http"], pod.json["read_token"])
    shows(page, "#tenures", "server")
    page.element("#older").click()
    page.type("#shard", made.shard)
    shows(page, "#shard-now", "No shard has this number")
    shows(page, "#tenures", "no shard")
    assert not page.texts("#tenures .bad")


def test_it_shows_homes_and_short_sets(page, make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    pod.cli("shards", "7=0,1,3")
    keep(pod, 7, [0, 1, 3])
    open_page(page, pod)
    page.type("#shard", 7)
    shows(page, "#copies", r"^Homes: 0, 1, 3\. Set: 0, 1, 3\.$")
    keep(pod, 7, [0, 1])
    shows(page, "#copies", r"^Homes: 0, 1, 3\. Set: 0, 1\. It lacks 3\.$")
    shows(page, "#short-sets.warn b", "^1$")
    agrees_with_doctor(page, pod, "short of copies in sync, as that of shard 7")
    page.element("#server-3").click()
    shows(page, "#server", "It is missing from 1 short set")
    pod.processes[1].kill()
    shows(page, "#copies", r"1 \(down\)")
    shows(page, "#short-sets.bad", "1 with one copy")


def test_slow_disks_and_lost_memories_are_told_as_by_doctor_and_can_be_read(page, make_pod):
    pod = make_pod(durability="disk", **SLOW_TO_SUSPECT)
    page.resize(1280, 800)
    page.open(pod.json["servers"][0]["http"], pod.json["read_token"])
    pod.cli("fault", "slow-disk", "--pick", "ids:4", "--by-ms", 300)
    agrees_with_doctor(page, pod, "server.* the disk is slow")
    pod.cli("fault", "undo")

    for memory in pod.memories[2:]:
        memory.kill()
        memory.wipe()
    for memory in pod.memories[2:]:
        memory.start()
    agrees_with_doctor(page, pod, "the pod map's log")
    agrees_with_doctor(page, pod, "tenure recover")
    assert page.text("#troubles").count("tenure recover") == 1
    [(shown, whole, bottom)] = page.each(
        "#troubles", "[e.clientHeight, e.scrollHeight, e.getBoundingClientRect().bottom]"
    )
    assert shown == whole and bottom <= 800
