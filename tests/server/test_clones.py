"""A second machine starts from a copy of a server's folder, beside the first."""

import contextlib
import json
import re
import shutil
import subprocess

import pytest
from local_pod import PATIENCE_S, eventually, tenure
from test_old_machines import power_off


def doctor(site, *flags):
    return tenure("doctor", "--dir", site.dir, *flags, check=False)


@pytest.fixture
def site(formatted):
    for machine in formatted:
        machine.start_both()
    eventually(lambda: doctor(formatted).returncode == 0, "all is well")
    return formatted


def clone_of(site, machine):
    clone = site.receive(shutil.copytree(machine.dir, machine.dir.with_name("copy")))
    clone.edit("server.toml", r"^(id = \d+)$", r'\1\nlisten = "127.0.0.9"')
    (clone.dir / "server.log").unlink()
    return clone


def test_a_clone_is_dismissed_and_both_machines_are_named(site):
    original = site[0]
    clone = clone_of(site, original)
    clone.start("memory")
    for _ in range(4):
        assert clone.start("server").wait(PATIENCE_S) == 3

    def names_both(text):
        return "on 127.0.0.9 " in text and "a clone of server 0" in text and "on 127.0.0.2 " in text

    assert names_both(clone.events("retired")[0])
    eventually(lambda: names_both(doctor(site).stdout), "doctor names both")
    assert names_both(json.loads(doctor(site, "--json").stdout)["dismissed"][0])
    logs = [log for machine in site[:3] for log in machine.dir.glob("*.log")]
    assert any("event=dismissed" in log.read_text() for log in logs)
    assert doctor(site).returncode == 0
    assert original.process.poll() is None
    assert "exited" not in tenure("history", "--dir", site.dir).stdout


def test_a_clone_does_not_stand_in_while_its_original_is_down(site):
    original = site[0]
    clone = clone_of(site, original)
    for program in original.process, original.memory:
        program.kill()
        program.wait()
    clone.start_both()
    is_refused = lambda: "is not admitted as server 0" in (site[1].dir / "memory.log").read_text()
    eventually(is_refused, "a memory host has turned it away")
    assert "server 0: the process is down" in doctor(site).stdout

    original.start_both()
    assert clone.process.wait(PATIENCE_S) == 3
    eventually(lambda: doctor(site).returncode == 0, "all is well")


def test_quick_restarts_are_no_clones(site):
    machine = site[0]
    for _ in range(5):
        for program in machine.process, machine.memory:
            assert program.poll() is None
            program.kill()
        shutil.rmtree(machine.dir / "process", ignore_errors=True)
        starts = len(machine.events("started"))
        machine.start_both()
        eventually(lambda: len(machine.events("started")) > starts, "it has started")
    eventually(lambda: doctor(site).returncode == 0, "all is well")
    assert json.loads(doctor(site, "--json").stdout)["dismissed"] == []


def test_a_clone_that_its_own_memory_host_dismisses_is_not_given_its_originals_address(site):
    clone = clone_of(site, site[0])
    clone.start("memory")
    eventually(lambda: (clone.dir / "memory.log").read_text().count("=started") == 2, "it serves")
    for machine in site[1], site[2]:
        for program in machine.process, machine.memory:
            program.kill()

    def is_dismissed():
        """The host admits the first start that it meets, and asks about the next."""
        process = clone.start("server")
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(2)
        process.kill()
        return process.wait() == 3

    eventually(is_dismissed, "its host has dismissed it")
    assert "the process on this machine (" in clone.events("retired")[-1]


def test_a_clone_whose_original_is_down_is_named_while_it_calls(site):
    clone = clone_of(site, site[0])
    power_off(site[0])
    clone.start_both()
    named = r"on 127\.0\.0\.9 .* is not admitted as server 0"
    eventually(lambda: re.search(named, doctor(site).stdout), "doctor names the clone")
    power_off(clone)
    site[0].start_both()
    eventually(lambda: doctor(site).returncode == 0, "all is well")
