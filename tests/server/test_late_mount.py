"""A reboot in which the memory hosts start before their disks are mounted costs no vote."""

import json
import os
import re
import shutil
import subprocess

import pytest
from local_pod import PATIENCE_S, eventually, tenure
from own_network import ran_in_own_network
from ram import give_own_ram
from test_alerts_of_machines import await_alert_of


@pytest.fixture
def site(request):
    """Three running machines whose `memory_dir` is a mount. None in the outer run of the test."""
    if ran_in_own_network(request):
        return None
    machines = request.getfixturevalue("formatted")
    for machine in machines:
        (machine.dir / "memory").rename(machine.dir / "disk")
        (machine.dir / "memory").mkdir()
        mount(machine)
        machine.start_both()
    machines.await_decisions()
    becomes_well(machines)
    return machines


def mount(machine, what="disk"):
    subprocess.run(["mount", "--bind", machine.dir / what, machine.dir / "memory"], check=True)


def shut_down(machines):
    for program in [one.process for one in machines] + [one.memory for one in machines]:
        program.terminate()
        assert program.wait(PATIENCE_S) == 0
    for machine in machines:
        subprocess.run(["umount", machine.dir / "memory"], check=True)
        give_own_ram(machine.dir / "server.toml")


def becomes_well(site):
    eventually(
        lambda: not tenure("doctor", "--dir", site.dir, check=False).returncode, "it is well"
    )


def origins(machine):
    return re.findall(r"found=(\w+)", (machine.dir / "memory.log").read_text())


def remedies_for(site, servers):
    wanted = [f"server {id}: the memory host waits for its disk to be mounted" for id in servers]

    def look():
        report = tenure("doctor", "--dir", site.dir, "--json", check=False).stdout
        remedies = {
            one["what"]: one["remedy"] for one in json.loads(report or "{}").get("findings", [])
        }
        return set(wanted) <= set(remedies) and [remedies[what] for what in wanted]

    return eventually(look, "doctor names the mounts")


def test_hosts_wait_for_their_disks_and_keep_their_votes(site):
    if not site:
        return
    old_copy = shutil.copytree(site[1].dir / "disk", site[1].dir / "copy")
    proposed = tenure("propose", 7, 1, "--tag", 42, "--json", "--dir", site.dir)
    (decided,) = json.loads(proposed.stdout)
    shut_down(site)
    # One mount point is empty. One has what a move to a larger disk leaves beneath it. One is bound
    # onto itself, as systemd does for ReadWritePaths=.
    shutil.copytree(old_copy, site[1].dir / "memory", dirs_exist_ok=True)
    mount(site[2], "memory")
    for machine in site:
        machine.start_both()
    for machine, remedy in zip(site, remedies_for(site, range(3))):
        assert f"disk on {machine.dir / 'memory'}," in remedy
        mount(machine)

    becomes_well(site)
    assert [origins(machine) for machine in site] == [["kept", "unwitnessed"]] * 3
    read = tenure("read", 7, "--epoch", decided["epoch"], "--json", "--dir", site.dir)
    assert json.loads(read.stdout) == [decided]


def test_each_step_that_doctor_names_for_a_lost_disk_leads_to_a_whole_pod(site):
    if not site:
        return
    for server, machine in enumerate(site[:2]):
        shut_down([machine])
        machine.start_both()
        (remedy,) = remedies_for(site, [server])
        await_alert_of(site, server, "TenureMemoryDown", ca_file=site.dir / "ca.pem")
        if server == 0:
            subprocess.run(["mount", "-t", "tmpfs", "new-disk", machine.dir / "memory"], check=True)
        else:
            os.unlink(re.search(r"delete (\S+)\. ", remedy)[1])
        becomes_well(site)
        assert origins(machine) == ["kept", "empty"]


def test_an_entry_of_fstab_may_lead_through_the_symbolic_link_that_memory_dir_does(site):
    if not site:
        return
    machine, link, fstab = site[0], site.dir / "link", site.dir / "fstab"
    link.symlink_to(machine.dir)
    fstab.write_text(f"{machine.dir}/disk {link}/memory none bind,nofail 0 0\n")
    subprocess.run(["mount", "--bind", fstab, "/etc/fstab"], check=True)
    shut_down([machine])
    (machine.dir / "memory-0.mount").unlink()
    machine.edit("server.toml", "memory_dir = .*", f'memory_dir = "{link}/memory"')
    machine.start_both()
    assert f"take {link / 'memory'} out of /etc/fstab" in remedies_for(site, [0])[0]
    mount(machine)
    becomes_well(site)
    assert origins(machine)[1] == "unwitnessed"


def test_a_host_without_a_note_waits_for_a_mount_that_fstab_lists(site):
    if not site:
        return
    fstab = site.dir / "fstab"
    lines = [f"{one.dir}/disk {one.dir}/memory/ none bind,nofail 0 0\n" for one in site[:2]]
    others = ["/dev/root / ext4 defaults 0 1\n", "/dev/sdz none swap sw 0 0\n"]
    # A folder that is bound onto itself is no disk, so the last host waits for nothing.
    others.append(f"{site[2].dir}/memory {site[2].dir}/memory none bind 0 0\n")
    fstab.write_text("".join(lines + others))
    subprocess.run(["mount", "--bind", fstab, "/etc/fstab"], check=True)
    for id, machine in enumerate(site):
        shut_down([machine])
        (machine.dir / f"memory-{id}.mount").unlink()
        machine.start_both()
        if id == 0:
            assert f"disk on {machine.dir / 'memory'}," in remedies_for(site, [id])[0]
            mount(machine)
        elif id == 1:
            assert f"take {machine.dir / 'memory'} out of /etc/fstab" in remedies_for(site, [id])[0]
            fstab.write_text("".join(lines[:1] + others))
        becomes_well(site)
    assert [origins(machine)[1] for machine in site] == ["unwitnessed", "empty", "empty"]
