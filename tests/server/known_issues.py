"""The scripts of tests/defects run these. Each ends in `xfail` while its bug is there."""

import shutil
import time

import pytest
from local_pod import PATIENCE_S, eventually
from ram import give_own_ram
from test_clones import doctor
from test_old_machines import await_health, operate, power_off, with_folder

# Many times what a restarted server needs to be seen.
SETTLING_S = 15


@pytest.fixture
def site(formatted):
    for machine in formatted:
        machine.start_both()
    await_health(formatted)
    return formatted


def comes_true(condition):
    give_up = time.monotonic() + SETTLING_S
    while not (holds := condition()) and time.monotonic() < give_up:
        time.sleep(0.2)
    return holds


def test_an_earlier_folder_over_a_successor(site, tmp_path):
    added = with_folder(site, "add", f"127.0.0.9:{site.ports[3]}@3")
    earlier = shutil.copytree(added.dir, tmp_path / "earlier")
    added.start_both()
    await_health(site)
    successor = with_folder(site, "replace", 3)
    later = shutil.copytree(successor.dir, tmp_path / "later")
    assert added.process.wait(PATIENCE_S) == 0
    power_off(added)
    successor.start_both()
    await_health(site)

    def deploy(folder):
        power_off(successor)
        shutil.copytree(folder, successor.dir, dirs_exist_ok=True)
        give_own_ram(successor.dir / "server.toml")
        successor.start_both()

    deploy(earlier)
    was_dismissed = comes_true(lambda: successor.events("retired"))
    deploy(later)
    await_health(site)
    if was_dismissed:
        pytest.xfail(f"the successor was dismissed: {was_dismissed[0]}")


def test_an_edited_address(site):
    hosts = "127.0.0.4", "127.0.0.9"
    operate(site, "certificate", "server", *hosts, "--out", site[2].dir)
    for machine in site:
        machine.edit("pod.toml", *hosts)

    def restart(machine):
        power_off(machine)
        machine.start_both()

    restart(site[2])
    eventually(lambda: len(site[2].events("started")) == 2, "it runs at its new address")
    time.sleep(SETTLING_S)
    report = doctor(site).stdout
    for machine in site[0], site[1]:
        restart(machine)
    await_health(site)
    if "server 2" in report and "down" in report:
        pytest.xfail(f"until its peers restarted, doctor said: {report.splitlines()[0]}")
