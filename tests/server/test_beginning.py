"""A pod begins once, whichever of the steps of docs/deploy.md are repeated."""

import json
import re
import shutil
import signal
import subprocess

import pytest
from harness import split_address
from local_pod import PATIENCE_S, TENURE, eventually, tenure
from machines import plan_for
from ram import give_own_ram

SERVERS = range(3)


class Playbook:
    """Unlike Machines, it copies the folders, and so can do that again."""

    def __init__(self, top, ports, spawn, servers=SERVERS, settings=""):
        self.top, self.dir, self.spawn, self.daemons = top, top / "pod", spawn, {}
        addresses = [f"127.0.0.{2 + id}:{ports[id]}" for id in servers]
        (top / "plan.toml").write_text(plan_for(addresses, f"timeout_ms = 1500\n{settings}"))
        tenure("init", top / "plan.toml", "--out", self.dir)
        self.reboot(servers)

    def machine(self, id):
        return self.top / f"machine-{id}"

    def copy(self, ids):
        for id in ids:
            shutil.copytree(self.dir / f"server-{id}", self.machine(id), dirs_exist_ok=True)

    def start(self, ids, halves=("memory", "server")):
        for id in ids:
            for half in halves:
                config = self.machine(id) / "server.toml"
                with open(self.top / f"{half}-{id}.log", "a") as log:
                    command = [TENURE.with_name(f"tenure-{half}"), "--config", config]
                    self.daemons[id, half] = self.spawn(command, stderr=log)

    def deploy(self, ids):
        self.copy(ids)
        self.start(ids)

    def reboot(self, ids):
        """The daemons stop, and the next copy brings an empty ram_dir."""
        for key in [key for key in self.daemons if key[0] in ids]:
            self.daemons[key].terminate()
            assert self.daemons.pop(key).wait(PATIENCE_S) == 0
        for id in ids:
            give_own_ram(self.dir / f"server-{id}/server.toml")

    def reinstall(self, ids):
        self.reboot(ids)
        for id in ids:
            shutil.rmtree(self.machine(id))
        self.deploy(ids)

    def run(self, *words, dir=None):
        return tenure(*words, "--dir", dir or self.dir, check=False)

    def begin(self, dir=None, timeout=PATIENCE_S):
        return json.loads(self.run("begin", "--json", "--timeout", timeout, dir=dir).stdout)

    def finds_second_copies(self, ids, dir=None):
        eventually(lambda: self.begin(dir, 1)["second_copies"] == list(ids), "they are refused")

    def decide(self):
        propose = lambda: self.run("propose", 0, 1, "--tag", 77, "--json").stdout
        return eventually(
            lambda: [r for r in json.loads(propose() or "[]") if r["tag"] == 77], "77"
        )

    def read(self, decided):
        done = self.run("read", 0, "--epoch", decided[0]["epoch"], "--json", "--timeout", 2)
        return [(r["primary"], r["tag"]) for r in json.loads(done.stdout or "[]") if r["tag"]]

    def becomes_well(self):
        eventually(lambda: self.run("doctor").returncode == 0, "all is well")

    def has_votes(self, id):
        return (self.machine(id) / "memory/journal").exists()


@pytest.fixture
def playbook(pod, spawn, tmp_path):
    pod.down()  # It lends its ports.
    (tmp_path / "site").mkdir()
    ports = [split_address(server["grpc"])[1] for server in pod.json["servers"]]
    return Playbook(tmp_path / "site", ports, spawn)


@pytest.fixture
def decided(playbook):
    playbook.deploy(SERVERS)
    assert sorted(playbook.begin()["begun_now"]) == list(SERVERS)
    return playbook.decide()


def test_a_copy_over_running_servers_changes_nothing(playbook, decided):
    playbook.copy(SERVERS)
    assert playbook.run("begin").returncode == 0
    playbook.reboot(SERVERS)
    playbook.deploy(SERVERS)
    eventually(lambda: playbook.read(decided) == [(1, 77)], "the value is kept")
    playbook.becomes_well()


def test_machines_that_are_all_reinstalled_serve_nothing_until_a_recovery(playbook, decided):
    playbook.reinstall(SERVERS)
    playbook.finds_second_copies(SERVERS)
    assert playbook.run("begin").returncode == 1
    assert playbook.run("read", 0, "--epoch", decided[0]["epoch"], "--timeout", 2).returncode == 1
    assert not any(map(playbook.has_votes, SERVERS))
    worst = json.loads(playbook.run("doctor", "--json").stdout)["findings"][0]
    assert "second copy" in worst["what"] and "delete memory/first" in worst["remedy"]

    for id in SERVERS:
        shutil.rmtree(playbook.machine(id) / "memory/first")
    eventually(lambda: "refusing" in playbook.run("doctor").stdout, "the blank groups refuse")
    for words in ("recover", "--confirm", "--after-epoch", 1, "--map-is-newest", 3), (
        "resume",
        "--confirm",
    ):
        eventually(lambda words=words: playbook.run(*words).returncode == 0, words[0])
    assert playbook.decide()[0]["epoch"] > decided[0]["epoch"]
    assert playbook.run("read", 0, "--epoch", decided[0]["epoch"], "--timeout", 2).returncode == 1


def test_one_reinstalled_machine_is_refilled_once_its_first_folder_is_deleted(playbook, decided):
    playbook.reinstall([2])
    eventually(lambda: "second copy" in playbook.run("doctor").stdout, "doctor says so")
    shutil.rmtree(playbook.machine(2) / "memory/first")
    playbook.becomes_well()
    assert playbook.read(decided) == [(1, 77)]


def test_an_old_copy_of_the_operators_folder_begins_nobody_beside_a_survivor(playbook, tmp_path):
    old = shutil.copytree(playbook.dir, tmp_path / "old")
    playbook.deploy(SERVERS)
    playbook.decide()
    playbook.reinstall([0, 1])
    assert playbook.begin(old, 1)["folder_was_old_copy"] and not (old / "begun").exists()
    playbook.reinstall([2])
    playbook.finds_second_copies(SERVERS, old)
    assert not any(map(playbook.has_votes, SERVERS))


def test_a_server_that_is_down_at_the_first_start_begins_later(playbook):
    playbook.deploy([0, 1])
    eventually(lambda: playbook.begin(timeout=1)["outstanding"] == [2], "two have begun")
    decided = playbook.decide()
    playbook.deploy([2])
    playbook.becomes_well()
    assert "found=kept" in (playbook.top / "memory-2.log").read_text()
    assert playbook.read(decided) == [(1, 77)] and not (playbook.dir / "unbegun").exists()


@pytest.mark.parametrize("is_reinstalled", [False, True])
def test_a_begin_that_is_broken_off_goes_on_only_with_the_same_hosts(
    playbook, spawn, is_reinstalled
):
    playbook.deploy(SERVERS)
    logs = [playbook.top / f"memory-{id}.log" for id in SERVERS]
    eventually(lambda: all("waits_to_begin" in log.read_text() for log in logs), "they wait")
    hosts = [playbook.daemons[id, "memory"] for id in SERVERS]
    for host in hosts:
        host.send_signal(signal.SIGSTOP)
    begin = spawn([TENURE, "begin", "--dir", playbook.dir], stdout=subprocess.DEVNULL)
    eventually(lambda: " 0\n" not in (playbook.dir / "unbegun").read_text(), "each has a ticket")
    begin.kill()
    for host in hosts:
        host.send_signal(signal.SIGCONT)
    if is_reinstalled:
        playbook.reinstall(SERVERS)
        playbook.finds_second_copies(SERVERS)
    else:
        assert playbook.run("begin").returncode == 0
        playbook.decide()


def test_only_the_operators_folder_and_an_admin_let_a_server_begin(playbook):
    playbook.deploy(SERVERS)
    pod = json.loads((playbook.dir / "pod.json").read_text())
    outside = "--server", pod["servers"][0]["grpc"], "--ca-file", playbook.dir / "ca.pem"
    doctor = lambda: tenure("doctor", *outside, "--token", pod["read_token"], check=False).stdout
    eventually(lambda: "servers 0-2: the memory host has only" in doctor(), "all wait")
    assert "`tenure begin --dir DIR`" in doctor()
    refused = playbook.run("begin", "--token", pod["token"], "--timeout", 1)
    assert refused.returncode == 1 and "admin token" in refused.stdout
    assert not any(map(playbook.has_votes, SERVERS))
    assert playbook.run("begin").returncode == 0
    playbook.becomes_well()


def test_servers_that_started_blank_never_begin_once_the_pod_has_run_without_that(playbook):
    playbook.copy(SERVERS)
    for id in 1, 2:
        shutil.rmtree(playbook.machine(id) / "memory")
    playbook.start(SERVERS)
    assert playbook.begin()["begun_now"] == [0]
    eventually(lambda: "refusing" in playbook.run("doctor").stdout, "the blank groups refuse")
    for words in ("recover", "--confirm", "--after-epoch", 1, "--map-is-newest", 3), (
        "resume",
        "--confirm",
    ):
        eventually(lambda words=words: playbook.run(*words).returncode == 0, words[0])
    decided = playbook.decide()

    playbook.reinstall(SERVERS)
    eventually(lambda: not playbook.begin(timeout=1)["outstanding"], "all have answered")
    done = playbook.run("read", 0, "--epoch", decided[0]["epoch"], "--timeout", 5)
    assert done.returncode == 1, done.stdout
    playbook.finds_second_copies(SERVERS)


def test_a_survivor_that_stopped_before_the_first_epoch_answers_for_no_clock(playbook):
    playbook.deploy([0])
    eventually(lambda: playbook.begin(timeout=1)["outstanding"] == [1, 2], "the first has begun")
    playbook.reboot([0])
    playbook.deploy([1, 2])
    eventually(lambda: not playbook.begin(timeout=1)["outstanding"], "the others have begun")
    decided = playbook.decide()

    playbook.reinstall([1, 2])
    playbook.finds_second_copies([1, 2])
    for id in 1, 2:
        shutil.rmtree(playbook.machine(id) / "memory/first")
    playbook.start([0])
    recover = "recover", 0, "--json", "--map-is-newest", 3
    rows = lambda *words: json.loads(playbook.run(*recover, *words).stdout or "[]")
    word = "--after-epoch", decided[0]["epoch"]
    servers = lambda: json.loads(playbook.run("status", "--json").stdout or "{}").get("servers", [])
    eventually(lambda: sum(server["memory_up"] for server in servers()) == 3, "all memories are up")
    eventually(lambda: any(row["possible"] for row in rows(*word)), "it can be recovered")
    is_judged = lambda row: row["possible"] or "--after-epoch" in row["detail"]
    [answer] = eventually(lambda: list(filter(is_judged, rows("--confirm"))), "it is judged")
    assert not answer["possible"] and "decided twice" in answer["detail"]
    eventually(lambda: any(row["done"] for row in rows("--confirm", *word)), "it is recovered")


def test_a_host_that_cannot_start_beside_another_pods_files_begins_once_they_are_gone(
    playbook, decided
):
    playbook.reboot(SERVERS)
    shutil.rmtree(playbook.dir)
    tenure("init", playbook.top / "plan.toml", "--out", playbook.dir)
    playbook.reboot(SERVERS)
    playbook.deploy(SERVERS)
    for id in SERVERS:
        assert playbook.daemons.pop((id, "memory")).wait(PATIENCE_S) == 2
    assert playbook.begin(timeout=2)["outstanding"] == list(SERVERS)
    playbook.reinstall(SERVERS)
    assert sorted(playbook.begin()["begun_now"]) == list(SERVERS)


def test_the_first_folder_copied_over_a_successor_does_not_dismiss_it(playbook, decided):
    new = playbook.top / "new"
    folders = "--like", playbook.machine(0) / "server.toml", "--out", new
    playbook.becomes_well()
    assert playbook.run("server", "replace", 2, *folders).returncode == 0
    playbook.reboot([2])
    shutil.rmtree(playbook.machine(2))
    give_own_ram((new / "server-2").rename(playbook.machine(2)) / "server.toml")
    playbook.start([2])
    playbook.becomes_well()

    playbook.reboot([2])
    playbook.deploy([2])
    has_ended = lambda: playbook.daemons[2, "server"].poll() is not None
    eventually(lambda: has_ended() or playbook.run("doctor").returncode == 0, "it is judged")
    assert not has_ended()
    assert playbook.read(decided) == [(1, 77)]


def begin_only_the_first(playbook):
    playbook.copy(SERVERS)
    for id in 1, 2:
        shutil.rmtree(playbook.machine(id) / "memory")
    playbook.start([0])
    playbook.start([1, 2], halves=["memory"])
    eventually(lambda: playbook.begin(timeout=1)["outstanding"] == [1, 2], "one has begun")


def epoch_that_is_asked_for(playbook, recover, dir=None):
    """The silent servers may have decided any epoch, for all that the first one knows."""

    def is_asked():
        said = playbook.run(*recover, dir=dir).stdout
        assert "recovered. It is known" not in said and "would be unavailable" not in said
        return "add --after-epoch" in said and "at least 1" in said

    eventually(is_asked, "it asks for an epoch")
    return "--after-epoch", 1


def test_servers_that_no_command_has_seen_never_begin_after_a_recovery(playbook):
    """Their memory hosts start blank, and they have no process that could say so."""
    begin_only_the_first(playbook)
    preview = "recover", "--map-is-newest", 3
    preview += epoch_that_is_asked_for(playbook, preview)
    eventually(lambda: "would be unavailable" in playbook.run(*preview).stdout, "a preview")
    assert (playbook.dir / "unbegun").exists()
    for words in (*preview, "--confirm"), ("resume", "--confirm"):
        eventually(lambda words=words: playbook.run(*words).returncode == 0, words[0])
    expect_no_second_beginning(playbook)


def expect_no_second_beginning(playbook):
    propose = lambda: playbook.run("propose", 0, 0, "--tag", 77, "--json").stdout
    decided = eventually(lambda: [r for r in json.loads(propose() or "[]") if r["tag"] == 77], "77")

    playbook.reinstall(SERVERS)
    eventually(lambda: not playbook.begin(timeout=1)["outstanding"], "all have answered")
    done = playbook.run("read", 0, "--epoch", decided[0]["epoch"], "--timeout", 5)
    assert done.returncode == 1, done.stdout
    playbook.finds_second_copies(SERVERS)


def test_a_new_pod_leaves_alone_the_map_that_a_restore_has_left(playbook, make_pod, tmp_path):
    other = make_pod(servers=3, racks=3, replicas=3)
    other.cli("shards", "--total", 500_000)
    other.cli("backup", tmp_path / "backup")
    tenure("restore", tmp_path / "backup", "--after-epoch", 0, "--out", tmp_path / "drill")
    for id in SERVERS:
        playbook.machine(id).mkdir()
        shutil.copy(tmp_path / f"drill/server-{id}/map", playbook.machine(id))
    playbook.deploy(SERVERS)
    assert sorted(playbook.begin()["begun_now"]) == list(SERVERS)
    status = json.loads(playbook.run("status", "--json").stdout)
    assert status["shards"] != 500_000


def test_restored_folders_ask_again_if_another_restore_may_have_begun(playbook, decided, tmp_path):
    playbook.run("backup", tmp_path / "backup")
    playbook.reboot(SERVERS)
    playbook.dir, rival = tmp_path / "standby", tmp_path / "rival"
    for out in playbook.dir, rival:
        tenure("restore", tmp_path / "backup", "--after-epoch", 0, "--out", out)
    playbook.run("begin", "--timeout", 1, "--after-epoch", 0, dir=rival)
    playbook.reinstall(SERVERS)
    for command in "begin", "status":
        assert "--after-epoch" in playbook.run(command).stderr
    assert not any(map(playbook.has_votes, SERVERS))

    seen = decided[0]["epoch"] + 10_000
    assert playbook.run("begin", "--after-epoch", seen, "--timeout", PATIENCE_S).returncode == 0
    assert playbook.run("resume", "--confirm").returncode == 0
    assert playbook.decide()[0]["epoch"] > seen


def test_a_recovery_without_the_folder_asks_whether_servers_may_yet_begin(playbook, tmp_path):
    begin_only_the_first(playbook)
    ignored = shutil.ignore_patterns("server-[12]", "unbegun")
    keys = shutil.copytree(playbook.dir, tmp_path / "keys", ignore=ignored)
    recover = "recover", "--confirm", "--map-is-newest", 3
    recover += epoch_that_is_asked_for(playbook, recover, dir=keys)

    def is_asked():
        said = playbook.run(*recover, dir=keys).stdout
        assert "recovered. It is known" not in said
        return "--unbegun-is-gone" in said

    eventually(is_asked, "it asks about the file")
    shutil.copytree(
        playbook.dir, keys, ignore=shutil.ignore_patterns("unbegun"), dirs_exist_ok=True
    )
    eventually(is_asked, "a whole copy without the file is no better")
    (playbook.dir / "unbegun").unlink()
    for words in (*recover, "--unbegun-is-gone"), ("resume", "--confirm"):
        eventually(lambda words=words: playbook.run(*words, dir=keys).returncode == 0, words[0])
    expect_no_second_beginning(playbook)


def test_a_copy_of_the_folder_does_not_pass_for_the_original_in_a_recovery(playbook, tmp_path):
    begin_only_the_first(playbook)
    copy = shutil.copytree(playbook.dir, tmp_path / "copy")
    recover = "recover", "--confirm", "--map-is-newest", 3
    recover += epoch_that_is_asked_for(playbook, recover, dir=copy)

    def is_asked():
        said = playbook.run(*recover, dir=copy).stdout
        assert "recovered. It is known" not in said
        return "and not a copy" in said

    eventually(is_asked, "it asks for the original")
    for words in recover, ("resume", "--confirm"):
        eventually(lambda words=words: playbook.run(*words).returncode == 0, words[0])
    expect_no_second_beginning(playbook)
    assert "lets no server begin" in playbook.run("begin", dir=copy).stderr
    assert not any(map(playbook.has_votes, SERVERS))


@pytest.mark.parametrize("left_out", [[], ["unbegun"]], ids=["whole", "without-unbegun"])
def test_nor_does_one_that_lies_over_the_folder_of_an_earlier_pod(playbook, decided, left_out):
    """That pod's file `begun` is still there."""
    playbook.reboot(SERVERS)
    usual_place, playbook.dir = playbook.dir, playbook.top / "second"
    for id in SERVERS:
        shutil.rmtree(playbook.machine(id))
    tenure("init", playbook.top / "plan.toml", "--out", playbook.dir)
    playbook.reboot(SERVERS)
    begin_only_the_first(playbook)
    ignored = shutil.ignore_patterns(*left_out)
    shutil.copytree(playbook.dir, usual_place, ignore=ignored, dirs_exist_ok=True)
    recover = "recover", "--confirm", "--map-is-newest", 3
    recover += epoch_that_is_asked_for(playbook, recover, dir=usual_place)

    def is_asked():
        said = playbook.run(*recover, dir=usual_place).stdout
        assert "recovered. It is known" not in said
        return "and not a copy" in said

    eventually(is_asked, "it asks for the original")


@pytest.mark.parametrize("how", ["copied", "linked", "put-back", "of-0.5.0"])
def test_a_copy_lets_servers_begin_only_on_the_word_that_it_is_the_only_one(
    playbook, tmp_path, how
):
    folder, file = playbook.dir, playbook.dir / "unbegun"
    if how == "put-back":
        shutil.copy(file, tmp_path / "saved")
        (tmp_path / "saved").replace(file)
    elif how == "of-0.5.0":
        file.write_text(re.sub("# Only as .*\n", "", file.read_text()))
    playbook.deploy(SERVERS)
    logs = [playbook.top / f"memory-{id}.log" for id in SERVERS]
    eventually(lambda: all("waits_to_begin" in log.read_text() for log in logs), "they wait")
    if how in ("copied", "linked"):
        folder = tmp_path / "copy"
        subprocess.run(["cp", "-a" if how == "copied" else "-al", playbook.dir, folder], check=True)

    playbook.run("status", dir=folder)
    refused = playbook.run("begin", "--timeout", 1, dir=folder)
    assert refused.returncode == 1 and "tenure begin --only-copy" in refused.stderr
    assert not any(map(playbook.has_votes, SERVERS))
    if folder != playbook.dir:
        file.unlink()
    assert playbook.run("begin", "--only-copy", "--timeout", PATIENCE_S, dir=folder).returncode == 0
    playbook.decide()


def test_a_folder_that_is_renamed_is_still_the_original(playbook, tmp_path):
    playbook.dir = playbook.dir.rename(tmp_path / "elsewhere")
    playbook.deploy(SERVERS)
    assert sorted(playbook.begin()["begun_now"]) == list(SERVERS)


def test_a_restored_pods_servers_do_not_begin_one_at_a_time(playbook, decided, tmp_path):
    playbook.run("backup", tmp_path / "backup")
    playbook.reboot(SERVERS)
    playbook.dir = tmp_path / "standby"
    tenure("restore", tmp_path / "backup", "--after-epoch", 0, "--out", playbook.dir)
    playbook.reinstall([0])
    eventually(lambda: "waits to begin" in playbook.run("doctor").stdout, "the first waits")
    begin = "begin", "--after-epoch", 0, "--timeout", 1
    assert "most of its servers" in playbook.run(*begin).stdout and not playbook.has_votes(0)
    playbook.reinstall([1, 2])
    eventually(lambda: playbook.run(*begin).returncode == 0, "all have begun")
    assert playbook.run("resume", "--confirm").returncode == 0


def test_a_restored_pod_begins_with_most_of_the_servers_that_it_still_has(
    playbook, decided, tmp_path
):
    playbook.run("backup", tmp_path / "backup")
    playbook.reboot(SERVERS)
    playbook.dir = tmp_path / "standby"
    tenure("restore", tmp_path / "backup", "--after-epoch", 0, "--out", playbook.dir)
    listed = json.loads((playbook.dir / "pod.json").read_text())
    listed["servers"].append(listed["servers"][2] | {"id": 3, "removed": True})
    (playbook.dir / "pod.json").write_text(json.dumps(listed))
    playbook.reinstall([0])
    eventually(lambda: "waits to begin" in playbook.run("doctor").stdout, "the first waits")
    begin = "begin", "--after-epoch", 0, "--timeout", 1
    assert "most of its servers" in playbook.run(*begin).stdout and not playbook.has_votes(0)
    playbook.reinstall([1])
    eventually(lambda: playbook.run(*begin) and all(map(playbook.has_votes, (0, 1))), "two begin")
    assert playbook.run("resume", "--confirm").returncode == 0
    playbook.decide()


def test_a_restored_pod_begins_only_with_most_of_a_groups_memories(pod, spawn, tmp_path):
    pod.down()
    ports = [split_address(server["grpc"])[1] for server in pod.json["servers"]]
    five = range(5)
    (tmp_path / "site").mkdir()
    playbook = Playbook(tmp_path / "site", ports, spawn, five, "groups_per_cell = 1")
    playbook.deploy(five)
    playbook.becomes_well()
    late = json.loads(playbook.run("status", "--json").stdout)["groups"][0]["memories"][:2]
    assert playbook.run("backup", tmp_path / "backup").returncode == 0
    playbook.reboot(five)
    playbook.dir = tmp_path / "standby"
    tenure("restore", tmp_path / "backup", "--after-epoch", 0, "--out", playbook.dir)
    first = [id for id in five if id not in late]
    playbook.reinstall(first)
    eventually(lambda: "waits to begin" in playbook.run("doctor").stdout, "they wait")
    begin = "begin", "--after-epoch", 0, "--timeout", 5
    assert "most of one group's" in playbook.run(*begin).stdout
    assert not any(map(playbook.has_votes, first))

    playbook.reinstall(late[:1])
    eventually(lambda: "any later restore" in playbook.run(*begin).stderr, "it is let begin")
    eventually(lambda: playbook.run("resume", "--confirm").returncode == 0, "it resumes")
    playbook.reinstall(late[1:])
    playbook.becomes_well()
