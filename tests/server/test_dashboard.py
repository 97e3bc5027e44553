"""The dashboard's queries and the alerts' rules, in a real Prometheus that scrapes a real pod."""

import json
import math
import re
import socket
import ssl
import subprocess
from urllib.parse import urlencode

import pytest
from harness import ROOT, get
from local_pod import eventually
from traffic import traffic

DASHBOARD = json.loads((ROOT / "deploy/grafana/tenure.json").read_text())
JOB = "tenure-test"


class Prometheus:
    def __init__(self, address):
        self.address = address

    def ask(self, path, **query):
        try:
            status, body = get(self.address, f"/api/v1/{path}?{urlencode(query)}")
        except OSError:
            return None
        assert status in (200, 503), body  # The latter while it starts.
        return json.loads(body)["data"] if status == 200 else None

    def values(self, target):
        query = target["expr"].replace("$job", JOB).replace("$__rate_interval", "5s")
        return [float(each["value"][1]) for each in self.ask("query", query=query)["result"]]

    def panel(self, title):
        (panel,) = [each for each in DASHBOARD["panels"] if each["title"].startswith(title)]
        return [value for target in panel["targets"] for value in self.values(target)]

    def rules(self):
        return [rule for group in self.ask("rules")["groups"] for rule in group["rules"]]

    def alarms(self):
        return {rule["name"] for rule in self.rules() if rule["state"] != "inactive"}


@pytest.fixture
def prometheus(pod, tmp_path):
    targets = [server["http"] for server in pod.json["servers"]]
    config = {
        "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
        "rule_files": [str(ROOT / "deploy/prometheus/alerts.yml")],
        "scrape_configs": [{"job_name": JOB, "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    with socket.create_server(("127.0.0.1", 0)) as free:
        server = Prometheus(f"127.0.0.1:{free.getsockname()[1]}")
    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    flags.append(f"--web.listen-address={server.address}")
    with subprocess.Popen(["prometheus", *flags], cwd=tmp_path, stderr=subprocess.DEVNULL) as child:
        try:
            series = {"match[]": "tenure_server_info"}
            eventually(lambda: server.ask("label/job/values", **series), "it scrapes")
            yield server
        finally:
            child.kill()


def test_every_panel_has_figures_and_they_follow_faults_as_the_alerts_do(pod, prometheus):
    with traffic(pod):
        for panel in DASHBOARD["panels"]:
            for target in panel["targets"]:
                eventually(
                    lambda: any(map(math.isfinite, prometheus.values(target))), target["expr"]
                )
    eventually(lambda: prometheus.panel("Processes ready") == [5, 5], "all processes show")
    eventually(lambda: prometheus.panel("Groups led") == [5, 5], "all groups show")
    eventually(lambda: prometheus.panel("Memory faults") == [2], "two memories are to spare")
    # A stalled program rightly spoils a scrape, so each figure is awaited.
    newest = eventually(lambda: prometheus.panel("Newest epoch"), "an epoch shows")
    assert newest[0] in range(1, pod.epoch_now() + 1)
    eventually(lambda: prometheus.panel("Remote accessors") == [4], "every accessor shows")
    assert {rule["health"] for rule in prometheus.rules()} == {"ok"}
    eventually(lambda: "TenureGroupCannotTakeAFault" not in prometheus.alarms(), "it is quiet")

    for program in pod.processes[:2] + pod.memories[:2]:
        program.kill()
    eventually(lambda: prometheus.panel("Processes ready") == [3, 5], "the dead are missed")
    eventually(
        lambda: prometheus.panel("Memories of the weakest") == [3, 3], "their votes are missed"
    )
    eventually(lambda: prometheus.panel("Memory faults") == [0], "none is to spare")
    expected = {"TenureProcessDown", "TenureGroupCannotTakeAFault"}
    eventually(lambda: expected <= prometheus.alarms(), "the alerts are on their way")

    pod.memories[2].kill()
    eventually(lambda: prometheus.panel("Groups led") == [0, 5], "no group shows as led")
    eventually(lambda: "TenureEpochsNotSettling" in prometheus.alarms(), "the stall is noticed")
    assert "TenureGroupNeedsRecovery" not in prometheus.alarms()

    for memory in pod.memories[:3]:
        memory.wipe()
        memory.start()
    eventually(lambda: "TenureGroupNeedsRecovery" in prometheus.alarms(), "an operator is called")


def test_the_outages_that_matter_raise_alerts(pod, prometheus):
    def values(expr):
        return prometheus.values({"expr": expr})

    eventually(lambda: values("sum(tenure_server_primaries)") == [200], "every shard is held")
    pod.cli("shards", "0-29=4")
    assert not prometheus.alarms() & {"TenurePodDown", "TenureMemoryDown"}
    pod.processes[4].kill()
    pod.memories[3].kill()
    expected = {"TenureShardsWithoutPrimary", "TenureMemoryDown"}
    eventually(lambda: expected <= prometheus.alarms(), "the alerts are on their way")
    eventually(lambda: values("sum(tenure_server_primaries)") == [170], "thirty are not held")
    eventually(lambda: len(values("tenure_memory_history_bytes")) == 3, "stale gauges are gone")
    assert "TenurePodDown" not in prometheus.alarms()

    for process in pod.processes[:4]:
        process.kill()
    eventually(lambda: "TenurePodDown" in prometheus.alarms(), "the dead pod is noticed")


def test_a_certificates_end_is_exported(machines):
    end = subprocess.check_output(
        ["openssl", "x509", "-noout", "-enddate", "-in", machines.dir / "ca.pem"], text=True
    )
    address = machines.json["servers"][0]["http"]
    _, page = get(address, "/metrics", ca_file=machines.dir / "ca.pem")
    [expiry] = re.findall(r"^tenure_certificate_expiry_timestamp_seconds (.*)", page, re.M)
    # The server's own was issued in the same minute, for as long.
    assert abs(float(expiry) - ssl.cert_time_to_seconds(end.strip().split("=")[1])) < 60
