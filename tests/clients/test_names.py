"""Servers that are called by name: the C library follows the name, and all agree on certificates."""

import shutil
import signal
import socket
import subprocess
from multiprocessing.connection import wait as readable

import c_link
import pytest
import tenure
from local_pod import PATIENCE_S, TENURE, eventually
from local_pod import tenure as run_tenure
from own_network import ran_in_own_network
from ram import give_own_ram

NAME = "store.example"


def own_hosts_file(tmp_path):
    """Only in a test's own namespaces, which reach no name server."""
    hosts = tmp_path / "hosts"
    hosts.touch()
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    return hosts


def test_the_c_link_waits_for_its_name_and_follows_it(request, tmp_path):
    if ran_in_own_network(request):
        return
    library, hosts = c_link.load(tmp_path), own_hosts_file(tmp_path)
    link = c_link.CLink(library, 0, 1, address=f"{NAME}:7100")
    assert link.next_event(0) is None and "cannot look it up" in link.error
    # The last address stands while the name is unknown.
    for line, address in ("127.0.0.2", "127.0.0.2"), ("127.0.0.3", "127.0.0.3"), ("#", "127.0.0.3"):
        hosts.write_text(f"{line} {NAME}\n")
        if line == "#":
            link.next_event(2.5)
        with socket.create_server((address, 7100)) as listener:
            eventually(lambda: link.next_event(0) or readable([listener], 0), f"it dials {address}")
    link.leave()


@pytest.mark.parametrize("dot", ["", "."], ids=["relative", "absolute"])
def test_a_certificate_that_a_reload_takes_is_good_for_every_client(request, tmp_path, dot):
    if ran_in_own_network(request):
        return
    own_hosts_file(tmp_path).write_text(f"127.0.0.2 {NAME} {NAME}.\n")
    library, out, plan = c_link.load(tmp_path), tmp_path / "pod", tmp_path / "plan.toml"
    addresses = [f"{NAME}{dot}:{7100 + 10 * id}" for id in range(3)]
    servers = ", ".join(f'{{ address = "{one}", rack = {id} }}' for id, one in enumerate(addresses))
    plan.write_text(f"servers = [{servers}]\n[pod]\nreplicas = 3\nshards = 30\ntimeout_ms = 1500\n")
    run_tenure("init", plan, "--out", out)
    daemons = {}
    for id in range(3):
        config = out / f"server-{id}/server.toml"
        give_own_ram(config)
        with open(tmp_path / f"{id}.log", "a") as log:
            for half in "memory", "server":
                command = [TENURE.with_name(f"tenure-{half}"), "--config", config]
                daemons[id, half] = subprocess.Popen(command, stderr=log)
                request.addfinalizer(daemons[id, half].kill)
    read = "read", 7, "--dir", out
    eventually(lambda: run_tenure(*read, check=False).returncode == 0, "it decides")
    token = (out / "admin.token").read_text().strip()

    for count, name in enumerate([f"{NAME}.", NAME], 1):
        run_tenure("certificate", "server", name, "--dir", out, "--out", tmp_path / "new")
        for id in range(3):
            shutil.copytree(tmp_path / "new", out / f"server-{id}", dirs_exist_ok=True)
            daemons[id, "server"].send_signal(signal.SIGHUP)
            log = tmp_path / f"{id}.log"
            eventually(lambda: log.read_text().count("event=reloaded") == count, "it is taken")
        run_tenure(*read, "--timeout", PATIENCE_S)
        with tenure.Client.for_dir(out) as client:
            client.read([7])
        link = c_link.CLink(
            library, 0, 60, address=addresses[0], token=token, ca_file=out / "ca.pem"
        )
        eventually(lambda: link.next_event(0) or not link.error, "the C link is answered")
        link.leave()
