"""Addresses and paths that cannot work are refused, or named by `doctor` before a fault needs them."""

import json
import subprocess
from pathlib import Path

import grpc
import pytest
import tenure_pb2 as pb
from local_pod import PATIENCE_S, eventually, tenure
from machines import Machine, plan_for
from own_network import ip, ran_in_own_network

HOSTS = [f"127.0.0.{n}" for n in (2, 3, 4)]


@pytest.fixture
def site(tmp_path, spawn):
    """Formats a pod at these addresses. Its ports are the usual ones, in the test's own network."""

    def format_at(addresses):
        (tmp_path / "plan.toml").write_text(plan_for(addresses, "timeout_ms = 1500"))
        tenure("init", tmp_path / "plan.toml", "--out", tmp_path / "pod")
        return [
            Machine(tmp_path / f"pod/server-{i}", tmp_path / f"machine{i}", spawn) for i in range(3)
        ]

    return format_at


@pytest.fixture
def await_findings(tmp_path):
    """Waits until `doctor` finds each of these texts, or with none until all is well."""

    def are_found(texts):
        said = tenure("doctor", "--dir", tmp_path / "pod", "--json", check=False).stdout
        found = [one["what"] for one in json.loads(said)["findings"]] if said else ["no answer"]
        print(found)
        if texts:
            found = [what for what in found if " path" in what]
        return len(found) == len(texts) and all(map(str.__contains__, found, texts))

    return lambda *texts: eventually(lambda: are_found(texts), f"doctor finds {texts}")


def start(machines):
    for machine in machines:
        machine.start_both()


def test_a_blocked_port_is_named_whatever_its_protocol(request, site, await_findings):
    if ran_in_own_network(request):
        return
    ip("rule add pref 100 lookup local")
    ip("rule del pref 0")
    start(site(HOSTS))
    await_findings()
    for protocol, port, words in (
        ("udp", 7102, "4 paths fail for UDP"),
        ("tcp", 7102, "2 paths fail for TCP to the process"),
        ("tcp", 7103, "2 paths fail for TCP to the memory host"),
    ):
        ip(f"rule add pref 1 to {HOSTS[1]} ipproto {protocol} dport {port} prohibit")
        await_findings(f"server 1: {words}, such as from server 0 to 1 ({HOSTS[1]}:{port}")
        ip("rule del pref 1")
    await_findings()


def test_a_network_that_drops_large_packets_is_named(request, site, await_findings):
    if ran_in_own_network(request):
        return
    # The two ends of this link disagree about its MTU, and only datagrams for server 2 take it.
    ip("link add near mtu 9000 type veth peer name far mtu 1500")
    for host in 1, 2, 3:
        ip(f"address add 10.9.0.{host}/32 dev lo")
    for end in "near", "far":
        ip(f"link set {end} address 02:00:00:00:00:01 arp off up")
    for setting, value in {
        "far/accept_local": "1",
        "far/rp_filter": "0",
        "all/rp_filter": "0",
    }.items():
        Path("/proc/sys/net/ipv4/conf", setting).write_text(value)
    ip("route add 10.9.0.3 dev near table 7")
    ip("rule add pref 100 lookup local")
    ip("rule del pref 0")
    ip("rule add pref 1 iif lo ipproto udp lookup 7")
    start(site([f"10.9.0.{host}" for host in (1, 2, 3)]))
    await_findings("server 2: 2 paths fail for large UDP datagrams")
    ip("link set near mtu 1500")
    await_findings()


def test_a_pod_of_both_families_is_told_what_it_needs(request, site, await_findings):
    if ran_in_own_network(request):
        return
    if subprocess.run("ip address add fd09::3/128 dev lo nodad".split()).returncode != 0:
        pytest.skip("it needs IPv6")
    ip("address add 10.9.0.1/24 dev lo")
    machines = site(["10.9.0.1:7100", "10.9.0.2:7200", "[fd09::3]:7300"])
    start(machines)
    await_findings('needs listen = "::"')

    for machine in machines:
        for daemon in machine.process, machine.memory:
            daemon.kill()
            daemon.wait()
        machine.edit("server.toml", "^cell", 'listen = "0.0.0.0"\ncell')
    assert 'set listen = "::"' in machines[2].check().stderr
    for machine in machines:
        machine.edit("server.toml", '"0.0.0.0"', '"::"')
    start(machines)
    await_findings()


def test_a_daemon_whose_own_name_is_on_loopback_says_what_to_do(
    request, site, await_findings, tmp_path
):
    if ran_in_own_network(request):
        return
    ip("address add 10.9.0.1/24 dev lo")
    (tmp_path / "hosts").write_text("127.0.1.1 store-0\n10.9.0.2 store-1\n10.9.0.3 store-2\n")
    subprocess.run(["mount", "--bind", tmp_path / "hosts", "/etc/hosts"], check=True)
    machines = site([f"store-{i}:7{i}00" for i in range(3)])
    for half in "memory", "server":
        assert machines[0].start(half).wait(PATIENCE_S) == 2
        said = (machines[0].dir / f"{half}.log").read_text()
        assert "store-0 is 127.0.1.1" in said and 'listen = "0.0.0.0"' in said
    assert [machine.check().returncode for machine in machines] == [2, 0, 0]

    machines[0].edit("server.toml", "^cell", 'listen = "0.0.0.0"\ncell')
    start(machines)
    await_findings()


def test_a_server_is_not_added_at_an_address_that_cannot_work(pod):
    for address, words in {"127.0.0.010": "leading zeros", "0.0.0.0": "no one machine"}.items():
        with pytest.raises(grpc.RpcError) as refusal:
            pod.call("Change", pb.ChangeRequest(add={"newcomers": [{"address": address}]}))
        assert words in refusal.value.details()
