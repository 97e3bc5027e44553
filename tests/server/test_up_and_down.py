"""`tenure up` and `tenure down`."""

import json
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import tomllib
from pathlib import Path

import pytest
from harness import TINY, daemons_under, pod_json, snapshot, split_address
from local_pod import PATIENCE_S, TENURE, eventually, tenure

pytestmark = pytest.mark.usefixtures("spawn")


def ram_dir_of(directory):
    return Path(tomllib.loads((directory / "servers/0/server.toml").read_text())["ram_dir"])


def in_foreground(spawn, tmp_path, *flags):
    """Returns `up` and its introduction, once it has shown a settled epoch."""
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    up = spawn([TENURE, "up", *TINY, *flags], stdout=subprocess.PIPE, env=environment)
    shown = ""
    while not re.search(r"\d+ +[\d.]+ ms +3/3 +3/3 +all 30 settled", shown):
        line = up.stdout.readline()
        assert line, shown
        shown += line
    return up, shown


def test_pod_json_describes_what_runs(pod):
    assert (pod.dir / "pod.json").stat().st_mode & 0o777 == 0o600
    assert (pod.dir / "secrets.toml").stat().st_mode & 0o777 == 0o600
    assert all(group.settled_epoch >= 1 for group in pod.shape.groups)
    ephemeral = Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()
    for number, server in enumerate(pod.json["servers"]):
        assert (server["id"], server["rack"]) == (number, number % 5)
        host, port = split_address(server["grpc"])
        assert host == "127.0.0.1"
        assert int(ephemeral[0]) < 12000 or not int(ephemeral[0]) <= port <= int(ephemeral[1])
        for program in server["process"], server["memory"]:
            running = Path(f"/proc/{program['pid']}/cmdline").read_text().split("\0")[:-1]
            assert running == program["command"]
            assert Path(program["dir"]).is_dir() and Path(program["dir"]).is_relative_to(pod.dir)
            assert not Path(program["command"][-1]).is_relative_to(program["dir"])


def test_a_process_keeps_only_its_watermarks_on_disk_while_the_map_is_the_first(pod):
    pod.move([0], 2)
    for server in pod.json["servers"]:
        assert {file.name for file in Path(server["process"]["dir"]).iterdir()} <= {"watermarks"}
        assert list(Path(server["memory"]["dir"]).iterdir())


def test_flags_override_the_scenario(tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text("[pod]\nservers = 4\nreplicas = 3\nshards = 9\n[fabric]\nattach_us = 7\n")
    tenure("up", "--dir", tmp_path / "p", "--detach", "--scenario", scenario, "--shards", 11)
    made = tomllib.loads((tmp_path / "p/pod.toml").read_text())
    assert (len(made["servers"]), made["pod"]["shards"], made["fabric"]["attach_us"]) == (4, 11, 7)


def test_up_again_starts_only_what_is_dead(pod):
    pod.memories[2].kill()
    tenure("up", "--dir", pod.dir, "--detach")
    servers = pod_json(pod.dir)["servers"]
    assert [s["process"]["pid"] for s in servers] == [p.pid for p in pod.processes]
    same = [s["memory"]["pid"] == m.pid for s, m in zip(servers, pod.memories)]
    assert same == [True, True, False, True, True]


def test_pods_made_at_once_share_no_port_even_with_one_that_is_down(pod, spawn, tmp_path):
    pod.down()
    places = [tmp_path / f"p{i}" for i in range(4)]
    ups = [spawn([TENURE, "up", "--dir", place, "--detach", *TINY]) for place in places]
    assert [up.wait(PATIENCE_S) for up in ups] == [0] * 4
    addresses = [s["grpc"] for place in [pod.dir, *places] for s in pod_json(place)["servers"]]
    assert len(set(addresses)) == len(addresses) == 17
    tenure("down", "--dir", places[0])
    assert [len(daemons_under(place)) for place in places] == [0, 6, 6, 6]


@pytest.mark.parametrize(
    "flags, words",
    [
        (["--servers", "many"], "--servers"),
        (["--servers", "-3"], "servers"),
        (["--servers", "4000000000"], "3 to 4096"),
        (["--racks", "0"], "racks must be 1"),
        (["--epoch-ms", "0"], "epoch_ms must be 1"),
        (["--durability", "tape"], "memory,disk"),
        (["--heartbeat-ms", "50", "--timeout-ms", "20"], "longer than heartbeat_ms"),
        (["--port", "65500"], "needs 192"),
        (["--scenario", "absent.toml"], "absent.toml"),
        (["--colour"], "--colour"),
    ],
)
def test_bad_flags_change_nothing(tmp_path, flags, words):
    done = tenure("up", "--dir", tmp_path / "a/b", "--detach", *flags, check=False)
    assert (done.returncode, list(tmp_path.iterdir())) == (2, [])
    assert words in done.stderr


def test_a_directory_that_holds_something_else_is_left_alone(tmp_path):
    (tmp_path / "pod.json").write_text("mine")
    before = snapshot(tmp_path)
    for place in tmp_path, tmp_path / "pod.json":
        assert tenure("up", "--dir", place, "--detach", *TINY, check=False).returncode == 2
        assert tenure("down", "--dir", place, "--destroy", check=False).returncode == 2
    assert snapshot(tmp_path) == before


def test_other_settings_neither_stop_nor_change_a_pod(pod):
    done = tenure("up", "--dir", pod.dir, "--shards", 7, check=False)
    assert done.returncode == 2 and "shards = 200, not 7" in done.stderr
    assert not pod.crashed()
    pod.down()
    before = snapshot(pod.dir)
    assert tenure("up", "--dir", pod.dir, "--detach", "--servers", 6, check=False).returncode == 2
    assert (snapshot(pod.dir), daemons_under(pod.dir)) == (before, [])


def test_a_port_in_use_changes_nothing(pod, tmp_path):
    pod.down()
    before = snapshot(pod.dir)
    address = split_address(pod.json["servers"][3]["http"])
    with socket.create_server(address):
        for flags in [pod.dir], [tmp_path / "new", "--port", address[1], *TINY]:
            done = tenure("up", "--detach", "--dir", *flags, check=False)
            assert done.returncode == 2 and f"port {address[1]} " in done.stderr
    assert (snapshot(pod.dir), daemons_under(tmp_path)) == (before, [])
    assert not (tmp_path / "new").exists()


def test_the_memory_of_another_pod_is_refused_and_kept(make_pod):
    ours, theirs = make_pod(), make_pod()
    ours.down()
    theirs.down()
    shutil.rmtree(ours.memories[1].dir)
    shutil.copytree(theirs.memories[1].dir, ours.memories[1].dir)
    done = tenure("up", "--dir", ours.dir, "--detach", check=False)
    assert done.returncode == 2 and "pod" in done.stderr.split("tenure-memory: ")[1]
    assert daemons_under(ours.dir) == []
    assert [*snapshot(ours.memories[1].dir).values()] == [
        *snapshot(theirs.memories[1].dir).values()
    ]


def test_ctrl_c_leaves_nothing_behind(spawn, tmp_path):
    up, shown = in_foreground(spawn, tmp_path)
    (directory,) = tmp_path.iterdir()
    ram_dir = ram_dir_of(directory)
    # The command that it offers works as printed.
    fault = spawn(re.search(r"Kill most +(.*)", shown)[1].split())
    while " 1/3 " not in (line := up.stdout.readline()):
        assert line
    assert fault.wait(PATIENCE_S) == 0
    up.send_signal(signal.SIGINT)
    assert up.wait(PATIENCE_S) == 0
    assert (list(tmp_path.iterdir()), daemons_under(tmp_path), ram_dir.exists()) == ([], [], False)


def test_ctrl_c_keeps_a_directory_that_was_named_and_down_ends_up(spawn, tmp_path):
    up, _ = in_foreground(spawn, tmp_path, "--dir", tmp_path / "p")
    first = pod_json(tmp_path / "p")["pod_id"]
    up.send_signal(signal.SIGINT)
    assert (up.wait(PATIENCE_S), daemons_under(tmp_path)) == (0, [])
    up, shown = in_foreground(spawn, tmp_path, "--dir", tmp_path / "p")
    assert first in shown
    tenure("down", "--dir", tmp_path / "p")
    assert up.wait(PATIENCE_S) == 0


def test_programs_die_with_a_killed_up_and_the_next_pod_sweeps_up(spawn, tmp_path, make_pod):
    removed = make_pod()
    removed.down()
    ram_dirs = [ram_dir_of(removed.dir)]
    assert len(list(ram_dirs[0].glob("*.witness"))) == 5
    shutil.rmtree(removed.dir)

    up, _ = in_foreground(spawn, tmp_path)
    (directory,) = tmp_path.iterdir()
    ram_dirs.append(ram_dir_of(directory))
    os.kill(daemons_under(directory)[0], signal.SIGSTOP)
    up.kill()
    up.wait()
    eventually(lambda: not daemons_under(directory), "its programs are gone")
    make_pod()
    assert not any(path.exists() for path in [directory, *ram_dirs])


def test_witnesses_outlast_a_copy_that_is_destroyed_and_a_move(pod, make_pod, tmp_path):
    ram_dir, copy, moved = ram_dir_of(pod.dir), tmp_path / "copy", tmp_path / "moved"
    pod.down()
    shutil.copytree(pod.dir, copy)
    tenure("down", "--dir", copy, "--destroy")
    assert len(list(ram_dir.glob("*.witness"))) == 5

    pod.up()
    pod.dir.rename(moved)
    try:
        make_pod()
        assert len(list(ram_dir.glob("*.witness"))) == 5
    finally:
        moved.rename(pod.dir)


def test_a_process_makes_its_own_folder_again_but_not_that_of_a_pod_that_moved(pod, tmp_path):
    moved, kept = tmp_path / "moved", pod.dir / "servers/0/process/watermarks"
    eventually(kept.exists, "the watermarks are kept")
    kept.parent.rename(tmp_path / "process")
    eventually(kept.exists, "the watermarks are kept")
    # They are written again only if they have risen, and a pod that has moved may decide no more.
    pod.decided(pod.epoch_now() + 2)

    def complaints(folder):
        return (folder / "servers/0/process.log").read_text().count("event=file_not_kept")

    before = complaints(pod.dir)
    pod.dir.rename(moved)
    try:
        eventually(lambda: pod.dir.exists() or complaints(moved) > before, "they are written again")
        assert not pod.dir.exists()
    finally:
        shutil.rmtree(pod.dir, ignore_errors=True)
        moved.rename(pod.dir)


def test_witnesses_of_killed_hosts_outlast_a_move_for_a_day(pod, make_pod, tmp_path):
    ram_dir, moved = ram_dir_of(pod.dir), tmp_path / "moved"
    if shutil.disk_usage(ram_dir).free < 0.75 * shutil.disk_usage(ram_dir).total:
        pytest.skip("RAM is too short to keep them")
    pod.decided(1)
    for program in pod.programs():
        program.kill()
    pod.dir.rename(moved)
    try:
        make_pod()
        assert len(list(ram_dir.glob("*.witness"))) == 5
        os.utime(ram_dir / "missed", (0, 0))
        make_pod()
        assert not ram_dir.exists()
    finally:
        moved.rename(pod.dir)


def test_destroying_a_pod_leaves_what_others_have_put_in_its_folder(pod):
    pod.cli("backup", pod.dir / "pod.backup")
    for program in pod.programs():
        program.release()
    assert "are left" in tenure("down", "--dir", pod.dir, "--destroy").stdout
    assert {file.suffix for file in pod.dir.iterdir()} == {".backup"}


def test_a_destroyed_pod_with_stand_ins_and_tls_leaves_no_folder(tmp_path):
    pod = tmp_path / "pod"
    try:
        tenure(
            "up", "--dir", pod, "--detach", "--servers", 5, "--keepalive", "--stand-ins", "--tls"
        )
    finally:
        tenure("down", "--dir", pod, "--destroy")
    assert not pod.exists()


def test_down_tells_of_a_stop_that_was_not_clean(pod):
    pod.move(pod.shards, primary=1)
    resource.prlimit(pod.memories[0].pid, resource.RLIMIT_FSIZE, (4096, resource.RLIM_INFINITY))
    eventually(lambda: pod.status().servers[0].disk_failing, "its disk fails")
    # If it were only deleted, the host could make a reserve of one page, which may be enough.
    (pod.dir / "broken").symlink_to(pod.dir / "absent/reserve")
    (pod.dir / "broken").replace(pod.memories[0].dir / "reserve")
    stopped = pod.cli("down", check=False)
    for program in pod.programs():
        program.release()
    assert stopped.returncode == 1 and "not clean" in stopped.stderr


def test_a_pod_resumes_in_another_place_after_a_reboot(pod, tmp_path):
    first = pod.decided(1)
    pod.down()
    shutil.rmtree(ram_dir_of(pod.dir))
    pod.dir = pod.dir.rename(tmp_path / "it's moved")
    pod.up()
    assert pod.decided(1) == first


def test_servers_that_were_added_have_their_ports_claimed_again_after_a_reboot(pod):
    tenure("server", "add", "--dir", pod.dir, "--count", 2)
    pod.down()
    (pod.ram_dir() / "more-ports").unlink()
    pod.up()
    assert len(pod.servers) == 7 and not pod.ports_open_to_other_pods()


def test_a_fault_that_outlasts_other_commands_leaves_their_work_in_pod_json(pod, spawn):
    slow = "slow", "--pick", "ids:1", "--by-ms", "1", "--for-ms", "600000"
    fault = spawn([TENURE, "fault", "--dir", pod.dir, *slow], stdout=subprocess.PIPE)
    assert "done" in fault.stdout.readline()
    before = pod_json(pod.dir)
    tenure("server", "add", "--dir", pod.dir, "--count", 1)
    secrets = pod.dir / "secrets.toml"
    secrets.write_text(secrets.read_text().replace(before["read_token"], "a-new-token-for-readers"))
    wanted = pod_json(pod.dir) | {"read_token": "a-new-token-for-readers"}
    assert len(wanted["servers"]) == len(before["servers"]) + 1

    fault.send_signal(signal.SIGINT)
    assert fault.wait(PATIENCE_S) == 0 and "undone" in fault.stdout.read()
    assert pod_json(pod.dir) == wanted


def test_the_pace_suits_the_cores_that_may_be_used(tmp_path):
    one_core = {min(os.sched_getaffinity(0))}
    flags = ["--dir", tmp_path / "p", "--detach", *TINY]
    tenure("up", *flags, preexec_fn=lambda: os.sched_setaffinity(0, one_core))
    settings = tomllib.loads((tmp_path / "p/pod.toml").read_text())
    assert settings["pod"]["timeout_ms"] == 50 + 4 * len(settings["servers"])
    assert "cores" not in settings["pod"]


def test_status_has_every_daemons_version_and_doctor_names_one_that_differs(machines, tmp_path):
    ours = tenure("--version").stdout.split()[1]
    other = "9" + ours[1:]
    machine = machines[1]
    program = (machine.bin / "tenure-memory").read_bytes()
    machine.bin = tmp_path
    (tmp_path / "tenure-memory").write_bytes(program.replace(ours.encode(), other.encode()))
    (tmp_path / "tenure-memory").chmod(0o700)
    machine.memory.terminate()
    machine.memory.wait()
    machine.memory = machine.start("memory")

    def versions():
        status = json.loads(tenure("status", "--dir", machines.dir, "--json").stdout)
        return [(s["process_version"], s["memory_version"]) for s in status["servers"]]

    eventually(lambda: versions() == [(ours, ours), (ours, other), (ours, ours)], "all are known")
    assert f"{other} on server 1" in tenure("doctor", "--dir", machines.dir, check=False).stdout


def test_version_and_completion(tmp_path, monkeypatch):
    for name in "tenure", "tenure-server", "tenure-memory":
        shown = subprocess.check_output([TENURE.with_name(name), "--version"], text=True)
        assert re.fullmatch(rf"{name} \d+\.\d+\.\d+(\+[0-9a-f]{{7,}}(\.dirty)?)?\n", shown)
    script = tenure("completion", "bash").stdout
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    for name in "pod-17", "pod-18", "other":
        tenure("context", "set", name, "--server", "host:7100")
    for words, expected in [
        ("do", {"down", "doctor"}),
        ("up --sh", {"--shards"}),
        ("server re", {"remove", "replace"}),
        ("server add --cou", {"--count"}),
        ("restore file --a", {"--addresses", "--after-epoch", "--allow-plaintext"}),
        ("fault --dir pod p", {"power", "pause"}),
        ("fault --dir p", set()),
        ("fault kill --what m", {"memory", "machine"}),
        ("up --durability d", {"disk"}),
        ("backup --context pod", {"pod-17", "pod-18"}),
    ]:
        ask = f"COMP_WORDS=({TENURE} {words}); COMP_CWORD={len(words.split())}; _tenure"
        shown = subprocess.check_output(["bash", "-c", f"{script}\n{ask}; echo ${{COMPREPLY[*]}}"])
        assert set(shown.decode().split()) == expected


def can_mount():
    return subprocess.run(["unshare", "--mount", "true"], check=False).returncode == 0


@pytest.mark.skipif(not can_mount(), reason="it needs a /dev/shm of its own")
def test_another_user_who_takes_the_folder_in_ram_stops_no_pod_at_any_boot(tmp_path):
    run = f"""
        ip link set lo up
        {TENURE} up --detach "$@"
        {TENURE} status --dir "$2"
        test -e "$(sed -n 's/^ram_dir = "\\(.*\\)"/\\1/p' "$2"/servers/2/server.toml)/claim"
        {TENURE} down --dir "$2"
    """
    (tmp_path / "run").write_text(run)
    script = f"""
        boot() {{
            mount -t tmpfs tmpfs /dev/shm
            for name; do mkdir "$name" && chown 65534 "$name"; done
        }}
        # A boot forgets the claims that keep pods off each other's ports.
        run() {{ unshare --net sh -ex run "$@"; }}
        usual=/dev/shm/tenure-{os.getuid()}
        tiny="{' '.join(map(str, TINY))}"
        boot
        run --dir old $tiny
        boot $usual
        run --dir new $tiny & first=$!
        run --dir old
        wait $first
        boot $usual $usual.instead-*
        run --dir new
        boot
        run --dir new
        test "$(echo /dev/shm/*)" = $usual
    """
    subprocess.run(["unshare", "--mount", "sh", "-exc", script], cwd=tmp_path, check=True)
