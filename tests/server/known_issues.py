"""The scripts of tests/defects run these. Each ends in `xfail` while its bug is there."""

import time

import pytest
from local_pod import eventually
from test_clones import doctor
from test_old_machines import await_health, operate, power_off

# Many times what a restarted server needs to be seen.
SETTLING_S = 15


@pytest.fixture
def site(formatted):
    for machine in formatted:
        machine.start_both()
    await_health(formatted)
    return formatted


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
