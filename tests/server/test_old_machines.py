"""A machine that was replaced or removed comes back, and knows nothing of that."""

import json
import shutil
import signal

import pytest
from local_pod import PATIENCE_S, eventually, tenure
from ram import give_own_ram

BOOTS = 8


def operate(machines, *command, **options):
    return tenure(*command, "--dir", machines.dir, **options)


def await_health(machines):
    eventually(lambda: operate(machines, "doctor", check=False).returncode == 0, "all is well")


def with_folder(machines, *change):
    out = machines.dir.parent / f"new{len(machines)}"
    operate(machines, "server", *change, "--like", machines[0].dir / "server.toml", "--out", out)
    return machines.receive(next(out.glob("server-*")))


def replace(machines, address):
    return with_folder(machines, "replace", 2, "--address", address, "--force")


def go_back_to(old, machines, *address):
    """Another replacement, whose number goes to the old machine."""
    unused = with_folder(machines, "replace", 2, *address, "--force")
    for name in "server.toml", "map":
        shutil.copy(unused.dir / name, old.dir)
    old.start_both()
    await_health(machines)
    assert old.process.poll() is None


def power_off(machine):
    for program in machine.process, machine.memory:
        program.kill()
        program.wait()


def exits(machines):
    return operate(machines, "history").stdout.count("exited")


@pytest.fixture
def site(formatted):
    for machine in formatted:
        machine.start_both()
    await_health(formatted)
    return formatted


@pytest.fixture
def elsewhere(site):
    return f"127.0.0.9:{site.ports[3]}"


def values(machines):
    return json.loads(operate(machines, "read", "0-9", "--json").stdout)


def expect_to_stay_away(site, old, fate):
    await_health(site)
    operate(site, "propose", "0-9", 2, "--tag", 77)
    tags = lambda: [answer.get("tag") for answer in values(site)]
    eventually(lambda: tags() == [77] * 10, "the values are in force")
    before = exits(site)

    if fate == "hangs":
        old.process.send_signal(signal.SIGCONT)
        assert old.process.wait(PATIENCE_S) == 0
    else:
        old.start("memory")
    for _ in range(BOOTS):
        assert old.start("server").wait(PATIENCE_S) == 0
    assert len(old.events("retired")) >= BOOTS
    await_health(site)
    assert (exits(site), tags()) == (before, [77] * 10)


@pytest.mark.parametrize("fate", ["dies", "hangs"])
def test_a_replaced_machine_is_not_taken_for_its_successor(site, elsewhere, fate):
    old = site[2]
    old.process.send_signal(signal.SIGSTOP) if fate == "hangs" else power_off(old)
    replace(site, elsewhere).start_both()
    expect_to_stay_away(site, old, fate)


@pytest.mark.parametrize("fate", ["dies", "hangs"])
def test_a_replaced_machine_is_not_taken_for_a_successor_of_the_same_name(site, fate):
    old = site[2]
    power_off(old)
    # It still calls itself by that name, which leads elsewhere now.
    old.edit("server.toml", "^id = 2$", 'id = 2\nlisten = "127.0.0.9"')
    if fate == "hangs":
        old.start_both()
        eventually(lambda: len(old.events("started")) == 2, "it runs")
        old.process.send_signal(signal.SIGSTOP)
    successor = with_folder(site, "replace", 2, "--force")
    successor.start_both()
    expect_to_stay_away(site, old, fate)
    assert successor.process.poll() is None


def test_nor_while_that_successor_is_down_and_all_others_have_restarted(site):
    old = site[2]
    power_off(old)
    successor = with_folder(site, "replace", 2, "--force")
    successor.start_both()
    awaits_swap = lambda: "awaits its blank" in operate(site, "server", "list").stdout
    await_health(site)
    eventually(lambda: not awaits_swap(), "the map has noted the swap")
    for machine in site[0], site[1], successor:
        power_off(machine)
    for machine in site[0], site[1]:
        machine.start_both()
    old.edit("server.toml", "^id = 2$", 'id = 2\nlisten = "127.0.0.9"')
    assert old.start("server").wait(PATIENCE_S) == 0
    assert old.events("retired")

    successor.start_both()
    await_health(site)


def test_a_removed_machine_shows_no_life(site, elsewhere):
    old = with_folder(site, "add", f"{elsewhere}@3")
    old.start_both()
    await_health(site)
    power_off(old)
    operate(site, "server", "remove", 3)
    await_health(site)
    before = exits(site)

    old.start("memory")
    for _ in range(BOOTS):
        assert old.start("server").wait(PATIENCE_S) == 0
    await_health(site)
    assert exits(site) == before


def test_an_old_machine_is_dismissed_at_its_own_address_though_no_successor_has_run(site):
    old = site[2]
    with_folder(site, "replace", 2)
    assert [old.process.wait(PATIENCE_S), old.memory.wait(PATIENCE_S)] == [0, 0]
    operate(site, "server", "undrain", 2)
    for machine in site[0], site[1]:
        power_off(machine)
    for machine in site[0], site[1], old:
        machine.start_both()
    assert [old.process.wait(PATIENCE_S), old.memory.wait(PATIENCE_S)] == [0, 0]
    report = lambda: operate(site, "doctor", check=False).stdout
    eventually(lambda: "is not server 2, which is now machine" in report(), "doctor names both")
    assert "awaits its blank" in operate(site, "server", "list").stdout
    go_back_to(old, site)


def test_a_machine_is_given_its_place_back_by_another_replacement(site, elsewhere):
    old = site[2]
    power_off(old)
    successor = replace(site, elsewhere)
    successor.start_both()
    await_health(site)
    assert old.start("server").wait(PATIENCE_S) == 0
    power_off(successor)
    go_back_to(old, site, "--address", f"127.0.0.4:{site.ports[2]}")


def test_pod_json_follows_a_replacement_and_an_addition(site, elsewhere):
    expected = [server["grpc"] for server in site.json["servers"]] + [f"127.0.0.10:{site.ports[4]}"]
    with_folder(site, "add", f"{expected[3]}@3").start_both()
    await_health(site)
    expected[2] = elsewhere
    replace(site, elsewhere)
    listed = json.loads((site.dir / "pod.json").read_text())["servers"]
    assert [server["grpc"] for server in listed] == expected


def test_a_replacement_at_another_address_can_be_taken_back(site, elsewhere):
    old = site[2]
    own = json.loads(operate(site, "server", "list", "--json").stdout)[2]["grpc"]
    with_folder(site, "replace", 2, "--address", elsewhere)
    assert old.process.wait(PATIENCE_S) == 0
    eventually(lambda: "is down" in operate(site, "doctor", check=False).stdout, "it is missed")
    assert "replace 2 --address OLD" in operate(site, "server", "undrain", 2).stdout

    power_off(old)
    go_back_to(old, site, "--address", own)


def test_a_successor_is_not_dismissed_while_its_address_is_edited_one_server_at_a_time(site):
    with_folder(site, "replace", 2)
    assert site[2].process.wait(PATIENCE_S) == 0
    power_off(site[2])
    successor = site[-1]
    # It has both addresses, as a machine does while its network is renumbered.
    hosts = "127.0.0.4", "127.0.0.9"
    successor.edit("server.toml", r"^(id = 2)$", r'\1\nlisten = "0.0.0.0"')
    tenure("certificate", "server", *hosts, "--dir", site.dir, "--out", successor.dir)
    successor.start_both()
    await_health(site)

    machines = site[0], site[1], successor
    for machine in machines:
        machine.edit("pod.toml", *hosts)
    for id, machine in enumerate(machines):
        operate(site, "server", "drain", id)
        assert all(other.process.poll() is None for other in machines)
        power_off(machine)
        machine.start_both()
        operate(site, "server", "undrain", id)
    await_health(site)
    assert not any(machine.events("retired") for machine in machines)


def test_an_earlier_folder_over_a_successor_dismisses_nobody(formatted, tmp_path):
    site = formatted
    for machine in site:
        machine.start_both()
    await_health(site)
    added = with_folder(site, "add", f"127.0.0.9:{site.ports[3]}@3")
    earlier = shutil.copytree(added.dir, tmp_path / "earlier")
    added.start_both()
    await_health(site)
    successor = with_folder(site, "replace", 3)
    assert added.process.wait(PATIENCE_S) == 0
    power_off(added)
    successor.start_both()
    await_health(site)
    power_off(successor)
    shutil.copytree(earlier, successor.dir, dirs_exist_ok=True)
    give_own_ram(successor.dir / "server.toml")
    successor.start_both()
    eventually(lambda: len(successor.events("started")) == 2, "it runs again")
    await_health(site)
    assert not successor.events("retired") and successor.process.poll() is None


def test_a_successor_has_the_daemon_hosts_of_its_own_server_only(formatted, tmp_path):
    for machine in formatted:
        machine.edit("server.toml", "memory_dir =", 'daemon_hosts = ["127.0.0.99"]\nmemory_dir =')
        machine.start_both()
    await_health(formatted)
    for like in 0, 2:
        out = tmp_path / f"like-{like}"
        files = "--like", formatted[like].dir / "server.toml", "--out", out
        said = operate(formatted, "server", "replace", 2, "--force", *files).stdout
        assert ("127.0.0.99" in (out / "server-2/server.toml").read_text()) == (like == 2)
        assert ("daemon_hosts" in said) == (like != 2)
