"""docs/recovery.md, on a pod made by `tenure init`."""

import contextlib
import ctypes
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import time

import pytest
import tenure_pb2 as pb
from harness import bearer, channel_to
from local_pod import PATIENCE_S, eventually, tenure
from tenure_pb2_grpc import TenureStub

MIB = 1 << 20
SHARDS = 150_000
KEEP_MIB = 6
SAMPLE = range(0, SHARDS, 9_973)  # Of every group.
# The other shards' tags. They are far apart, so that history grows quickly, and few, so that it
# can be compressed.
FILLERS = random.Random(1).choices(range(1, 2**32, 2**28), k=SHARDS)

# For LD_PRELOAD: no read of an archive returns within 3 s of the making of the file $STALLED.
STALLING_ARCHIVE = """
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* into, size_t length, off_t offset) {
  char link[64], path[4096] = "";
  struct stat mark;
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/mount/tenure/") &&
      stat(getenv("STALLED"), &mark) == 0) {
    mark.st_mtim.tv_sec += 3;
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &mark.st_mtim, NULL);
  }
  return syscall(SYS_pread64, descriptor, into, length, offset);
}
"""


@pytest.fixture
def shards():
    return SHARDS


class Site:
    """Three machines with a long history. Their archives are folders of one `mount`."""

    def __init__(self, machines, mount):
        self.machines, self.dir, self.mount = machines, machines.dir, mount
        self.archive_dir = mount / "tenure"
        self.archive_dir.mkdir(parents=True)
        self.history = {}
        self.grow(to_mib=KEEP_MIB + 13)

    def cli(self, command, *arguments, **options):
        return tenure(command, "--dir", self.dir, *arguments, **options)

    def status(self):
        return json.loads(self.cli("status", "--json").stdout)

    def of_servers(self, field):
        return [server[field] for server in self.status()["servers"]]

    def logs(self):
        return [log for m in self.machines for log in m.dir.glob("memory/**/log-[012]")]

    def move_all(self, times=4):
        """Proposes new values for all shards in some coming epochs, and notes those that win."""
        status = self.status()
        now = (time.time_ns() - status["genesis_unix_ns"]) // (status["epoch_ms"] * 1_000_000)
        pod = self.machines.json
        with channel_to(pod["servers"][2]["grpc"], self.machines.dir / "ca.pem") as channel:
            propose = TenureStub(channel).Propose.future
            calls = {}
            for epoch in range(now + 3, now + 3 + times):
                tag = (1 << 30) + epoch
                tags = [filler + epoch for filler in FILLERS]
                tags[:: SAMPLE.step] = [tag] * len(SAMPLE)
                request = pb.ProposeRequest(
                    epoch=epoch, shards=range(SHARDS), primaries=[2] * SHARDS, tags=tags
                )
                calls[epoch, tag] = tags, propose(request, PATIENCE_S, bearer(pod["token"]))
            for (epoch, tag), (tags, call) in calls.items():
                if not call.exception() and list(call.result().tags) == tags:
                    self.history[epoch] = tag

    def move_until(self, condition, what):
        eventually(lambda: condition() or self.move_all(), what)

    def grow(self, to_mib):
        def is_long():
            return min((log.stat().st_size for log in self.logs()), default=0) >= to_mib * MIB

        self.move_until(is_long, "history is long")

    def decides(self):
        """Returns an epoch that every group has just decided."""

        def attempt():
            done = self.cli("propose", "0-2", 2, "--json", check=False)
            return done.returncode == 0 and json.loads(done.stdout)[0]["epoch"]

        return eventually(attempt, "a proposal wins")

    def chunks(self):
        return list(self.archive_dir.glob("*/*/0*"))

    def read(self, epoch):
        """The tags, or why there are none."""
        shards = ",".join(map(str, SAMPLE))
        done = self.cli("read", shards, "--epoch", epoch, "--json", check=False)
        return {row["tag"] or row["outcome"] for row in json.loads(done.stdout)}

    def reads_the_same(self):
        assert self.history
        for epoch, tag in self.history.items():
            assert self.read(epoch) == {tag}

    def set_archive(self, machine):
        with open(machine.dir / "server.toml", "a") as file:
            file.write(f'archive_dir = "{self.archive_dir}"\narchive_keep_mib = {KEEP_MIB}\n')

    def restart(self, machine, meanwhile=lambda: None, but=()):
        machine.memory.terminate()
        assert machine.memory.wait(PATIENCE_S) == 0
        meanwhile()
        machine.memory = machine.start("memory")
        self.becomes_whole(but)

    def restart_all(self):
        """Afterwards nothing comes from a cache."""
        for machine in self.machines:
            for program in machine.memory, machine.process:
                program.kill()
                program.wait(PATIENCE_S)
        for machine in self.machines:
            machine.start_both()
        self.machines.await_decisions()

    def becomes_whole(self, but=()):
        """Those that cannot reach what they may have archived need only vote."""
        epoch = self.decides()

        def whole(group):
            holds_all = len({*group["whole"], *but}) == len(group["voting"]) == 3
            return group["settled_epoch"] > epoch + 2 and holds_all

        eventually(lambda: all(map(whole, self.status()["groups"])), "every memory is whole")

    def archive_all(self):
        for machine in self.machines:
            self.set_archive(machine)
            self.restart(machine)
        self.await_moves()

    def await_moves(self):
        def moved(log):
            return log.stat().st_blocks * 512 < (KEEP_MIB + 4.1) * MIB

        eventually(lambda: all(map(moved, self.logs())), "closed history has left every disk")

    def await_alarm(self, raised):
        eventually(lambda: set(self.of_servers("archive_failing")) == {raised}, "all say so")


@pytest.fixture
def site(machines, tmp_path):
    return Site(machines, tmp_path / "mount")


def test_a_restore_leaves_old_history_in_archives(site, tmp_path):
    site.archive_all()
    eventually(lambda: any(site.of_servers("archived_bytes")), "the pod tells of its archives")
    site.cli("backup", tmp_path / "full")
    machines = site.machines
    while machines:
        machine = machines.pop()
        for program in machine.memory, machine.process:
            program.kill()
            program.wait(PATIENCE_S)
        shutil.rmtree(machine.dir)
    shutil.rmtree(site.dir)
    tenure("restore", tmp_path / "full", "--out", site.dir, "--after-epoch", 0)
    for id in range(3):
        machines.receive(site.dir / f"server-{id}")
    assert max(log.stat().st_blocks * 512 for log in site.logs()) < 4.1 * MIB

    for machine in machines:
        for folder in (machine.dir / "archive").iterdir():
            folder.rename(site.archive_dir / folder.name)
        machine.edit("server.toml", "^archive_dir = .*", f'archive_dir = "{site.archive_dir}"')
        machine.start_both()
    site.cli("begin", "--after-epoch", 0, "--timeout", 60)
    machines.await_decisions()
    site.cli("resume", "--confirm")
    site.becomes_whole()
    site.reads_the_same()
    site.cli("backup", tmp_path / "again")
    assert not any(machine.events("history_(mended|lost)") for machine in machines)


def test_archived_history_is_read_refilled_and_backed_up_after_crashes_in_moves(site, tmp_path):
    for machine in site.machines:
        site.set_archive(machine)
    cut_short = 0
    has_archive = [True] * 3
    for turn in range(9):
        machine = site.machines[turn % 3]
        partials = lambda: list(site.archive_dir.glob(f"*-{turn % 3}/*/partial"))  # noqa: E731
        for partial in partials():
            partial.unlink()
        machine.memory.kill()
        machine.memory.wait()
        machine.memory = machine.start("memory")
        # During the first copy, or during a later one while the first is recorded and freed.
        copies = len(site.chunks()) + turn // 3
        deadline = time.monotonic() + PATIENCE_S
        while not (partials() and len(site.chunks()) >= copies):
            assert time.monotonic() < deadline
        machine.memory.send_signal(signal.SIGKILL)
        machine.memory.wait()
        cut_short += len(partials())
        if turn < 6:
            machine.edit("server.toml", "^archive_dir", "#archive_dir")
        machine.memory = machine.start("memory")
        has_archive[turn % 3] = turn >= 6
        site.becomes_whole(but={id for id in range(3) if not has_archive[id]})
        if turn < 6:
            machine.edit("server.toml", "^#archive_dir", "archive_dir")
    assert cut_short > 0
    site.await_moves()
    site.restart_all()
    site.reads_the_same()
    site.cli("backup", tmp_path / "full")
    assert not any(machine.events("history_(mended|lost)") for machine in site.machines)
    archived = sum(site.of_servers("archived_bytes"))
    assert 0 < sum(file.stat().st_size for file in site.chunks()) < archived / 2

    # In the end every copy has come from another's archive.
    for id, machine in enumerate(site.machines):
        lost = [machine.dir / "memory", *site.archive_dir.glob(f"*-{id}")]
        site.restart(machine, meanwhile=lambda: [shutil.rmtree(folder) for folder in lost])
    site.grow(to_mib=KEEP_MIB + 18)
    site.await_moves()
    site.restart_all()
    site.reads_the_same()

    site.cli("backup", tmp_path / "next", "--since", tmp_path / "full")
    site.dir = tmp_path / "restored"
    tenure("restore", tmp_path / "next", "--dir", site.dir, "--after-epoch", 0)
    site.cli("up", "--detach", "--after-epoch", 0)
    site.reads_the_same()
    site.cli("down", "--destroy")


def test_the_scrub_mends_an_archive_that_is_damaged_or_emptied(site):
    site.archive_all()
    folders = sorted(site.archive_dir.iterdir())

    def rot():
        with open(folders[0] / "log-0" / "0000000000000", "r+b") as file:
            file.seek(1000)
            file.write(b"rot")

    def mends():
        return sum(len(machine.events("history_mended")) for machine in site.machines)

    site.restart(site.machines[0], meanwhile=rot)
    eventually(mends, "the block is mended")
    site.restart(
        site.machines[1], meanwhile=lambda: (shutil.rmtree(folders[1]), folders[1].mkdir())
    )

    def files(folder):
        return {f.relative_to(folder): f.read_bytes()[512:] for f in folder.glob("*/000000[04]*")}

    def is_mended():
        return files(folders[2]).items() <= files(folders[0]).items() & files(folders[1]).items()

    # What is mended moves once the logs have been synced.
    site.move_until(is_mended, "all three archives are the same")


def test_a_read_waits_for_archives_that_are_all_slow(site, tmp_path, monkeypatch):
    library, stalled = tmp_path / "stall.so", tmp_path / "stalled"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(build, input=STALLING_ARCHIVE, text=True, check=True)
    site.archive_all()
    with monkeypatch.context() as env:
        env.setenv("LD_PRELOAD", str(library))
        env.setenv("STALLED", str(stalled))
        env.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
        site.restart_all()
    site.becomes_whole()
    epoch = sorted(site.history)[len(site.history) // 3]
    stalled.touch()
    assert site.read(epoch) == {site.history[epoch]}


@contextlib.contextmanager
def unmounted(mount):
    away = mount.rename(mount.with_name("away"))
    (mount / "tenure").mkdir(parents=True)
    yield
    (mount / "tenure").rmdir()  # Nothing was written in the archive's place.
    away.replace(mount)


@contextlib.contextmanager
def hung(mount):
    """Another program is first to wait for each path. Linux makes later look-ups wait for that one,
    where not even SIGKILL ends them."""
    folders = list(mount.glob("tenure/*"))
    assert len(folders) == 3
    with never_answering(mount / "tenure"):
        others = [subprocess.Popen(["test", "-e", folder]) for folder in folders]
        yield
    for other in others:
        other.wait()


@contextlib.contextmanager
def never_answering(mount):
    """Covers it with such a file system."""
    libc = ctypes.CDLL(None)
    try:
        device = os.open("/dev/fuse", os.O_RDWR)
    except OSError:
        pytest.skip("needs the right to mount")
    try:
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
        if libc.mount(b"hung", bytes(mount), b"fuse", 0, options) != 0:
            pytest.skip("needs the right to mount")
        yield
    finally:
        os.close(device)
        libc.umount2(bytes(mount), 2)  # MNT_DETACH


@pytest.mark.parametrize("fault", [unmounted, hung])
def test_without_their_archives_memories_serve_all_but_old_epochs(site, fault, tmp_path):
    site.archive_all()
    with fault(site.mount):
        site.restart_all()
        site.await_alarm(True)
        assert "the archive is missing" in site.cli("doctor", check=False).stdout
        assert site.read(min(site.history)) == {"unavailable"}
        assert site.cli("backup", tmp_path / "none", "--wait", 0, check=False).returncode == 1
        site.grow(to_mib=KEEP_MIB + 18)
        newest = max(site.history)
        assert site.read(newest) == {site.history[newest]}
        site.restart(site.machines[0], but={0, 1, 2})
        assert not any(group["filled"] for group in site.status()["groups"])
    site.await_alarm(False)
    site.becomes_whole()
    site.await_moves()
    site.reads_the_same()
    assert not any(machine.events("history_lost") for machine in site.machines)


def test_while_the_archives_are_away_only_the_replacement_of_a_live_memory_waits(site, tmp_path):
    def replace(id, out, *flags):
        folders = "--like", site.machines[1].dir / "server.toml", "--out", tmp_path / out
        return tenure("server", "replace", id, "--dir", site.dir, *folders, *flags, check=False)

    def go_back(id, out):
        """No blank machine is to come, so the old one takes its number."""
        machine = site.machines[id]
        for program in machine.process, machine.memory:
            program.kill()
            program.wait()
        (tmp_path / out / f"server-{id}" / "map").rename(machine.dir / "map")
        machine.edit("server.toml", f"^id = {id}$", f'id = {id}\nmap = "map"')
        machine.start_both()

    site.archive_all()
    with unmounted(site.mount):
        site.restart_all()
        site.await_alarm(True)
        site.becomes_whole(but={0, 1, 2})
        assert "cannot reach the old history in its archive" in replace(0, "refused").stderr
        eventually(lambda: site.cli("vouch", 0, "--confirm", check=False).returncode == 0, "led")

        dead = site.machines[2]
        dead.memory.kill()
        dead.memory.wait()
        # No other member can show that it has the old history, so this takes the operator's word.
        word = "add --force, which gives up the history that only that disk has"
        eventually(lambda: word in replace(2, "unforced").stderr, "it is asked for")
        eventually(lambda: not replace(2, "dead", "--force").returncode, "it may be replaced")
        go_back(2, "dead")
    site.becomes_whole()
    eventually(lambda: replace(0, "live").returncode == 0, "so may a live one now")
    go_back(0, "live")
    site.reads_the_same()


def test_no_server_is_drained_while_no_other_reaches_the_old_history(site):
    site.archive_all()
    with unmounted(site.mount):
        site.restart_all()
        site.await_alarm(True)
        site.becomes_whole(but={0, 1, 2})
        for command in "ok-to-stop", "drain":
            done = tenure("server", command, 0, "--dir", site.dir, check=False)
            assert done.returncode and "would have 0 whole memories" in done.stdout + done.stderr

        def undrain():
            return tenure("server", "undrain", 0, "--dir", site.dir, "--wait", 3, check=False)

        eventually(lambda: "is not whole yet" in undrain().stderr, "an undrain waits for it")
    site.becomes_whole()
    eventually(
        lambda: not tenure("server", "drain", 0, "--dir", site.dir, check=False).returncode,
        "it may be drained",
    )
    site.reads_the_same()


def test_the_only_whole_memory_stays_until_the_others_have_copied_it_though_its_disk_is_full(site):
    def server(*arguments):
        return tenure("server", *arguments, "--dir", site.dir, check=False)

    def all_groups_have(voting, filled):
        return all(
            (sorted(group["voting"]), sorted(group["filled"])) == (voting, filled)
            for group in site.status()["groups"]
        )

    archives = [site.mount / f"archive-{id}" for id in range(3)]
    for machine, site.archive_dir in zip(site.machines, archives):
        site.archive_dir.mkdir()
        site.set_archive(machine)
        site.restart(machine)
    site.await_moves()
    lost_folders = [folder for archive in archives[:2] for folder in archive.iterdir()]
    for folder in lost_folders:
        shutil.rmtree(folder)
    site.restart_all()
    eventually(lambda: all_groups_have([0, 1, 2], [2]), "only one memory is whole")
    full = site.machines[2]
    resource.prlimit(full.memory.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    eventually(lambda: all_groups_have([0, 1], []), "its full disk costs it its vote")

    for command in ("ok-to-stop", 2), ("drain", 2), ("drain", 2, "--for", 0):
        refused = server(*command)
        assert refused.returncode == 1 and "would have 0 whole memories" in refused.stderr
        assert "cannot reach the old history in its archive" in refused.stderr
        assert "`tenure doctor`" in refused.stderr

    # The doctor names the archives, and the runbook says to make their folders again.
    assert "TenureArchiveFailing" in site.cli("doctor", check=False).stdout
    for folder in lost_folders:
        folder.mkdir()
    eventually(lambda: server("drain", 2, "--for", 0).returncode == 0, "the others have copied it")
    full.memory.kill()
    full.memory.wait()
    for disk in full.dir / "memory", archives[2]:
        shutil.rmtree(disk)
        disk.mkdir()
    site.restart_all()
    site.reads_the_same()
    assert server("undrain", 2).returncode == 0
    site.becomes_whole()


def test_a_memory_that_lacks_archived_history_votes_while_the_archives_are_away(site):
    site.archive_all()
    late, dying, last = site.machines
    late.memory.kill()
    late.memory.wait()
    before = len(site.chunks())
    site.move_until(lambda: len(site.chunks()) >= before + 2 * 3 * 4, "what it lacks is archived")
    dying.memory.terminate()
    dying.memory.wait()
    with unmounted(site.mount):
        # Its cache would hide that the archive is away.
        last.memory.terminate()
        last.memory.wait()
        late.memory, last.memory = late.start("memory"), last.start("memory")
        site.decides()
        dying.memory = dying.start("memory")
    site.becomes_whole()
    site.reads_the_same()


def test_a_recovery_shows_what_only_an_archive_that_is_away_has_and_goes_on(site):
    def recover(wanted, *flags):
        flags += "--map-is-newest", len(site.machines)
        done = site.cli("recover", 0, "--without-vouch", "--json", *flags, check=False)
        return next((row for row in json.loads(done.stdout or "[]") if row[wanted]), None)

    def tags_at(epoch):
        done = site.cli("read", 0, "--epoch", epoch, "--json", check=False)
        return [row["tag"] for row in json.loads(done.stdout or "[]")]

    site.archive_all()
    for machine in site.machines:
        machine.memory.terminate()
        machine.memory.wait()
    for machine in site.machines[1:]:
        shutil.rmtree(machine.dir / "memory")
        (machine.dir / "memory").mkdir()
    away = site.mount.rename(site.mount.with_name("away"))
    for machine in site.machines:
        machine.memory = machine.start("memory")

    shown = eventually(lambda: recover("possible"), "it shows the loss")
    assert 0 in shown["unreadable"]
    [lost] = (span for span in shown["also_lost"] if not span["unread"])
    assert lost["first"] <= min(site.history) <= lost["last"] < max(site.history)
    eventually(lambda: recover("done", "--confirm"), "it recovers")

    away.rename(site.mount)
    epoch, tag = min(site.history.items())
    eventually(lambda: tags_at(epoch) == [tag], "what the archive has is back")
