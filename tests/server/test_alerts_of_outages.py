"""Outages and overload on real pods, whose scrapes go through the shipped rules."""

import re
from pathlib import Path

import pytest
import tenure_pb2 as pb
from grpc import StatusCode
from harness import ROOT, channel_to, code_of
from local_pod import SLOW_TO_SUSPECT, eventually
from scrapes import firing, scrape
from test_alerts import await_alerts
from test_alerts_of_machines import await_alert_of


def test_every_shipped_alert_has_a_test_that_stages_its_fault():
    rules = (ROOT / "deploy/prometheus/alerts.yml").read_text()
    tests = [path.read_text() for path in Path(__file__).parent.glob("test_*.py")]
    staged = "".join(text for text in tests if "from scrapes import" in text)
    assert [name for name in re.findall(r"alert: (\w+)", rules) if f'"{name}"' not in staged] == []


def test_each_further_death_raises_its_alert_until_the_pod_is_down(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.cli("shards", "0-29=4")
    pod.processes[4].kill()
    await_alert_of(pod, 4, "TenureProcessDown")
    await_alerts(pod, "TenureShardsWithoutPrimary")
    pod.memories[3].kill()
    await_alert_of(pod, 3, "TenureMemoryDown")
    pod.memories[2].kill()
    await_alerts(pod, "TenureGroupCannotTakeAFault")
    pod.memories[1].kill()
    await_alerts(pod, "TenureEpochsNotSettling")
    for memory in pod.memories[1:4]:
        memory.wipe()
        memory.start()
    await_alerts(pod, "TenureGroupNeedsRecovery")
    for process in pod.processes[:4]:
        process.kill()
    await_alerts(pod, "TenurePodDown")


def test_a_cell_that_is_gone_leaves_its_groups_without_a_leader(make_pod):
    pod = make_pod(servers=10, **SLOW_TO_SUSPECT)
    pod.decided(1)
    for gone in (server.id for server in pod.shape.servers if server.cell == 1):
        pod.processes[gone].kill()
        pod.memories[gone].kill()
    await_alerts(pod, "TenureGroupWithoutLeader")


def test_leaders_that_keep_dying(make_pod):
    pod = make_pod(**SLOW_TO_SUSPECT)
    pod.becomes_whole()
    calm, minutes = scrape(pod), []
    for _ in range(8):
        leader = pod.status().groups[0].leader
        pod.processes[leader].kill()
        pod.settles(via=(leader + 1) % 5)
        minutes.append(scrape(pod))
        pod.processes[leader].start()
        pod.settles(via=leader)
    alert = "TenureLeadersChurning", ""
    assert alert in firing([calm] * 10 + minutes + [scrape(pod)] * 5)
    assert alert not in firing([calm] * 10 + minutes[:1] * 10)


@pytest.mark.parametrize("how", ["late", "left"])
def test_a_storage_daemon_that_stops_calling(make_pod, how):
    pod = make_pod(keepalive="true", **SLOW_TO_SUSPECT)

    def call(server, **fields):
        request = pb.KeepAliveRequest(server=server, life=1, **{"ttl_ms": 60_000} | fields)
        list(pod.call("KeepAlive", iter([request]), via=server))

    for server in pod.servers:
        call(server)
    eventually(lambda: "TenureDaemonDown" not in dict(firing([scrape(pod)] * 7)), "all call")
    call(3, **({"ttl_ms": 10} if how == "late" else {"leaving": True}))
    await_alert_of(pod, 3, "TenureDaemonDown")


def test_calls_beyond_a_limit(pod):
    channel, minutes = channel_to(pod.json["servers"][1]["grpc"]), []
    too_large = b"\x7a\x00" * 40_000
    for _ in range(9):
        for _ in range(80):
            code = code_of(channel, "Ping", too_large, pod.json["token"], wait_for_ready=True)
            assert code == StatusCode.RESOURCE_EXHAUSTED
        minutes.append(scrape(pod))
    assert ("TenureOverloaded", "s1") in firing(minutes)
