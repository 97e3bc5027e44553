"""Faults of disks, gateways and processes, and strangers, each staged on one quiet volume."""

import collections
import contextlib
import json
import resource
import signal
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest
import tenure_pb2 as pb
from advice import ASKS_FOR_DISKS
from local_pod import PATIENCE_S, eventually
from rig import CLIENT_READ, DATA_START, DONE, FRAME, NO_WRITER, PORT, REFUSED, TIMEOUT_MS
from rig import STALE, Disk, Link, Register, Rig, block_of, number_in, write_frame

HOMES = [1, 2, 3]
VOLUME = 0
PIECE = 256 << 10
# The library's words in a daemon's log.
AWAITS_MEMBERS = "have restarted and may be old"
AWAITS_SERVERS = "any server may have its newest copy"
LACKS_COPIES = "takes no writes"
# The pod takes no dead server out of a set of three, so a set changes only when a test says so.
NO_EXCUSALS = {"min_copies": 3}


@pytest.fixture
def pace():
    return {}


@pytest.fixture
def rig(make_pod, make_rig, pace):
    pod = make_pod(**{"keepalive": True, "timeout_ms": TIMEOUT_MS, "failback_after_ms": 0} | pace)
    return make_rig(pod, [HOMES])


def primary_and_others(rig):
    primary = eventually(lambda: {rig.primary(VOLUME)} - {-1}, "there is a primary").pop()
    return primary, *[server for server in HOMES if server != primary]


def version_of(rig, server):
    """Its token, its count of writes, and its set's version without the marks above that."""
    epoch, writes, marked = struct.unpack_from("QQQ", rig.file(server, VOLUME).read_bytes())
    return epoch, writes, marked & (1 << 24) - 1


def kill_at_once(rig, servers):
    for act in "pause", "kill":
        for server in servers:
            getattr(rig.daemons[server], act)()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_last_copy_whose_disk_has_gone_back_is_not_served_and_wipes_nothing(rig, register, disk):
    last, *others = primary_and_others(rig)
    snapshot = rig.file(last, VOLUME).read_bytes()
    register.write()
    register.write()
    kill_at_once(rig, others)
    register.check()
    assert rig.candidates(VOLUME) == [last]
    rig.daemons[last].kill()
    rig.file(last, VOLUME).write_bytes(snapshot if disk == "old" else b"")

    def refuses_with(words):
        assert rig.ask(last, VOLUME)[0] != DONE
        return words in rig.log()

    rig.daemons[last].start()
    eventually(
        lambda: refuses_with(AWAITS_SERVERS if disk == "old" else ASKS_FOR_DISKS), "it waits"
    )
    for server in others:
        rig.daemons[server].start()
    if disk == "empty":
        eventually(
            lambda: refuses_with("has the newest copy that is left"), "it has seen the others"
        )
        rig.give_up_lost_disks()
    rig.mend()
    register.check()


def test_a_last_copy_whose_disk_is_not_mounted_yet_keeps_what_it_alone_had(rig, register):
    last, *others = primary_and_others(rig)
    kill_at_once(rig, others)
    register.write()
    rig.daemons[last].kill()
    file = rig.file(last, VOLUME)
    disk = file.rename(file.with_name("unmounted"))
    for server in HOMES:
        rig.daemons[server].start()

    def is_served():
        return any(rig.ask(server, VOLUME)[0] == DONE for server in HOMES)

    eventually(lambda: ASKS_FOR_DISKS in rig.log() or is_served(), "it asks for an operator")
    rig.daemons[last].kill()
    disk.rename(file)
    rig.mend()
    register.check()


@pytest.mark.parametrize("twist", [None, "an old file beneath", "a new set"])
def test_a_volume_none_of_whose_disks_is_mounted_waits_for_them(rig, register, twist):
    _, dropped, _ = primary_and_others(rig)
    old = rig.file(dropped, VOLUME).read_bytes()
    rig.daemons[dropped].kill()
    register.write()
    rig.mend()
    register.write()
    kill_at_once(rig, HOMES)
    files = {server: rig.file(server, VOLUME) for server in HOMES}
    for server, file in files.items():
        file.rename(file.with_suffix(".away"))
        if twist == "an old file beneath" and server == dropped:
            file.write_bytes(old)
        rig.daemons[server].start()

    def asks_for_an_operator():
        assert all(rig.ask(server, VOLUME)[0] != DONE for server in HOMES)
        return ASKS_FOR_DISKS in rig.log()

    eventually(asks_for_an_operator, "it asks for an operator")
    if twist == "a new set":
        # To the primary this is what a replacement of the others looks like.
        rig.pod.cli("shards", f"{VOLUME}={primary_and_others(rig)[0]}", "--force")
        for _ in range(3):
            asks_for_an_operator()
    for server, file in files.items():
        rig.daemons[server].kill()
        file.with_suffix(".away").rename(file)
        rig.daemons[server].start()
    rig.mend()
    register.check()


def start_alone(rig, server):
    """After all have been killed. As the primary, it has then seen its own file."""
    waits = rig.log().count(AWAITS_MEMBERS)
    rig.daemons[server].start()
    eventually(lambda: rig.log().count(AWAITS_MEMBERS) > waits, "it waits for the others")


def listens(rig, server):
    with socket.socket() as probe:
        return probe.connect_ex((rig.hosts[server], PORT)) == 0


def change_set_unanswered(rig, primary):
    """The change that its takeover makes, but the daemon hears nothing, and notes it in no file."""

    def is_decided():
        listed = rig.pod.call("GetCandidates", pb.GetCandidatesRequest(shards=[VOLUME]), 0)
        request = pb.SetCandidatesRequest(force=True)
        request.entries.add(shard=VOLUME, version=listed.candidates[0].version, servers=[primary])
        verdicts = rig.pod.call("SetCandidates", request, 0).verdicts
        return verdicts[0] == pb.SetCandidatesResponse.DECIDED

    eventually(is_decided, "the set changes")


def test_a_takeover_beside_a_blank_disk_needs_only_one_word(rig, register):
    _, blank, _ = primary_and_others(rig)
    kill_at_once(rig, HOMES)
    rig.file(blank, VOLUME).unlink()
    for server in HOMES:
        rig.daemons[server].start()
    rig.give_up_lost_disks()
    rig.mend()
    register.check()


@pytest.mark.parametrize("pace", [NO_EXCUSALS])
def test_a_set_that_no_file_has_noted_waits_for_word_of_a_blank_disk(rig, register):
    first, blank, _ = primary_and_others(rig)
    kill_at_once(rig, HOMES)
    rig.erase(blank, VOLUME)
    change_set_unanswered(rig, first)
    rig.mend()
    assert ASKS_FOR_DISKS in rig.log()
    register.check()


@pytest.mark.parametrize("pace", [NO_EXCUSALS])
def test_an_old_file_is_not_served_though_the_set_changes(rig, register):
    _, dropped, _ = primary_and_others(rig)
    file = rig.file(dropped, VOLUME)
    old = file.read_bytes()
    rig.daemons[dropped].kill()
    register.write()
    rig.mend()
    register.write()
    kill_at_once(rig, HOMES)
    file.write_bytes(old)
    start_alone(rig, dropped)
    change_set_unanswered(rig, dropped)

    def waits():
        assert rig.ask(dropped, VOLUME)[0] != DONE
        return AWAITS_SERVERS in rig.log()

    eventually(waits, "it waits for the others")


@pytest.mark.parametrize("seen_by", ["itself", "another primary"])
@pytest.mark.parametrize("pace", [NO_EXCUSALS])
def test_a_snapshot_of_the_last_set_is_not_served_after_a_late_change(rig, register, seen_by):
    """A primary chose to keep only one copy, which then restarted from a snapshot. A takeover sees
    that file while it is still of the present set, and only then does the pod decide the change."""
    first, second, _ = primary_and_others(rig)
    kept = first if seen_by == "itself" else second
    snapshot = rig.file(kept, VOLUME).read_bytes()
    register.write()
    kill_at_once(rig, HOMES)
    rig.file(kept, VOLUME).write_bytes(snapshot)
    start_alone(rig, first)
    if kept != first:
        rig.daemons[kept].start()
        eventually(lambda: listens(rig, kept), "its daemon runs")
        for _ in range(3):  # Each is refused after a takeover, or just after one.
            assert rig.ask(first, VOLUME)[0] != DONE
            time.sleep(TIMEOUT_MS / 1000)
        rig.daemons[first].kill()
    change_set_unanswered(rig, kept)

    def waits():
        kind, _, data = rig.ask(kept, VOLUME)
        if kind == DONE:
            register.expect(number_in(data))
        return AWAITS_SERVERS in rig.log()

    eventually(waits, "it waits for the others")
    rig.mend()
    register.check()


@pytest.mark.parametrize("is_whole", [True, False])
def test_a_file_with_writes_that_the_volume_lacks_is_set_aside_unchanged(rig, register, is_whole):
    _, ahead, _ = primary_and_others(rig)
    rig.daemons[ahead].kill()
    register.check()
    epoch, writes, set_version = version_of(rig, ahead)
    found = struct.pack("QQQ", epoch, writes + 2, set_version).ljust(DATA_START, b"\0")
    found += block_of(99).ljust(rig.volume_bytes if is_whole else 0, b"\0")
    rig.file(ahead, VOLUME).write_bytes(found)
    rig.mend()
    assert rig.spared(ahead, VOLUME) == [found] and "It is kept as" in rig.log()
    assert len({rig.contents(server, VOLUME) for server in HOMES}) == 1
    register.check()


def test_a_last_copy_that_restarts_with_its_own_files_waits_for_no_other(rig, register):
    last, *others = primary_and_others(rig)
    kill_at_once(rig, others)
    register.write()
    rig.daemons[last].kill()
    rig.daemons[last].start()
    register.check()


def test_a_copy_keeps_its_version_while_it_is_refilled(rig, register):
    primary, returning, _ = primary_and_others(rig)
    rig.daemons[returning].kill()
    had = version_of(rig, returning)
    register.write()
    rig.file(returning, VOLUME).with_suffix(".slow").write_text(str(TIMEOUT_MS // 2))
    rig.restart_on_a_bad_disk(returning)

    def has_the_write():
        return number_in(rig.contents(returning, VOLUME)[:DATA_START]) == register.acknowledged

    eventually(has_the_write, "its first piece is refilled")
    assert version_of(rig, returning) >= had


# One epoch for all of it, so that the token stays the same.
@pytest.mark.parametrize("pace", [{"epoch_ms": 10 * TIMEOUT_MS}])
def test_a_copy_that_is_left_out_never_has_the_version_of_those_in_sync(rig, register):
    primary, dropped, _ = primary_and_others(rig)
    rig.daemons[dropped].kill()
    register.check()
    assert dropped not in rig.candidates(VOLUME)
    assert version_of(rig, dropped) != version_of(rig, primary)


def test_a_write_that_only_the_cache_had_is_refilled(rig, register):
    _, failed, _ = primary_and_others(rig)
    file = rig.file(failed, VOLUME)
    on_disk = file.read_bytes()
    register.write()
    rig.daemons[failed].kill()
    file.with_suffix(".on-disk").write_bytes(on_disk)
    rig.restart_on_a_bad_disk(failed)
    rig.mend()
    with contextlib.suppress(FileNotFoundError):  # Its pages leave the cache, if they have not yet.
        file.write_bytes(file.with_suffix(".on-disk").read_bytes())
    register.expect(number_in(rig.contents(failed, VOLUME)[:DATA_START]))


def test_a_copy_with_a_slow_disk_is_refilled_in_the_end(rig, register):
    _, slow, _ = primary_and_others(rig)
    rig.file(slow, VOLUME).with_suffix(".slow").write_text(str(3 * TIMEOUT_MS // 2))
    rig.restart_on_a_bad_disk(slow)
    rig.mend()
    register.check()


@pytest.mark.parametrize("restarted", [1, len(HOMES)])
def test_copies_that_are_slow_to_connect_rejoin_in_the_end(rig, register, restarted):
    for link in rig.links.values():
        link.connects_in_s = 2 * TIMEOUT_MS / 1000
    kill_at_once(rig, primary_and_others(rig)[-restarted:])
    rig.mend()
    register.check()


@pytest.mark.parametrize("victim", ["the primary", "another copy"])
def test_a_file_that_hangs_takes_no_more_threads_and_stops_no_other_volume(
    make_pod, make_rig, victim
):
    rig = make_rig(
        make_pod(keepalive=True, timeout_ms=TIMEOUT_MS, failback_after_ms=0), 2 * [HOMES]
    )
    register, other = Register(rig, VOLUME), Register(rig, VOLUME + 1)
    for server in HOMES:
        rig.restart_on_a_bad_disk(server)
        rig.mend()
    hung = primary_and_others(rig)[victim != "the primary"]

    def threads():
        return len(list(Path(f"/proc/{rig.daemons[hung].pid}/task").iterdir()))

    before = threads()
    rig.file(hung, VOLUME).with_suffix(".hangs").touch()
    for _ in range(50):
        register.write()
        other.write()
    eventually(lambda: rig.candidates(VOLUME + 1) == HOMES, "the other volume has all its copies")
    assert hung not in rig.candidates(VOLUME) and threads() == before
    register.check()


@pytest.mark.parametrize("pace", [{"durability": "disk"}])
def test_a_copy_is_dropped_though_the_pod_takes_seconds_to_decide(rig, register):
    _, dead, _ = primary_and_others(rig)
    rig.pod.cli("fault", "slow-disk", "--pick", "all", "--by-ms", 500)
    rig.daemons[dead].kill()
    register.write()
    register.check()


def test_a_volume_goes_on_when_only_the_processes_of_its_homes_die(rig, register):
    for act in "pause", "kill":
        for server in HOMES:
            getattr(rig.pod.processes[server], act)()
    eventually(lambda: rig.primary(VOLUME) == -1, "the volume has no primary")
    register.write()
    register.check()


def test_a_daemon_serves_its_copy_while_its_process_is_down(rig, register):
    kill_at_once(rig, HOMES)
    rig.pod.processes[HOMES[-1]].kill()
    for server in HOMES:
        rig.daemons[server].start()
    register.check()


def test_a_gateway_whose_table_has_ended_finds_the_next_primary(rig, register):
    pod = json.loads((rig.pod.dir / "pod.json").read_text())
    (rig.folder / "reader.json").write_text(json.dumps(pod | {"token": pod["read_token"]}))
    disk = Disk(rig.start_gateway(pod="reader.json")[VOLUME])
    register.expect(disk.read())
    secrets = rig.pod.dir / "secrets.toml"
    secrets.write_text(secrets.read_text().replace(pod["read_token"], pod["read_token"][::-1]))
    for process in rig.pod.processes:
        process.signal(signal.SIGHUP)
    logs = list(rig.pod.dir.glob("servers/*/server.log"))
    eventually(lambda: all("reloaded" in log.read_text() for log in logs), "its token is retired")
    rig.daemons[primary_and_others(rig)[0]].kill()
    register.write()
    register.expect(disk.read())


def test_a_daemon_exits_when_the_pod_takes_its_word_no_more(rig):
    daemon = rig.daemons[HOMES[0]]
    newer_run = pb.KeepAliveRequest(server=HOMES[0], ttl_ms=TIMEOUT_MS, life=1)
    next(rig.pod.call("KeepAlive", iter([newer_run]), via=HOMES[0]))
    eventually(lambda: not daemon.running(), "it exits")
    daemon.release()
    rig.mend()


class Trap(Link):
    """It holds the write of one number, or its answer, until it is opened. The answer is lost."""

    def __init__(self, host, number, holds_answer, sprung, opened):
        self._bait, self._holds_answer = bytes(block_of(number)), holds_answer
        self._sprung, self._opened, self._answers_from = sprung, opened, None
        super().__init__(host)

    def _carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                if self._bait in data and not self._opened.is_set():
                    self._answers_from = sink if self._holds_answer else None
                    if not self._holds_answer:
                        self._hold()
                # An answer that only has a new ticket is followed by the write itself.
                if source is self._answers_from and not data.startswith(struct.pack("I", STALE)):
                    self._hold()
                    break
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def _hold(self):
        self._sprung.set()
        self._opened.wait()


def gateway_behind_traps(rig, number, holds_answer):
    sprung, opened = threading.Event(), threading.Event()
    traps = [Trap(host, number, holds_answer, sprung, opened) for host in rig.hosts]
    return rig.start_gateway(daemons=[trap.address for trap in traps])[VOLUME], sprung, opened


def test_a_dead_clients_write_does_not_undo_its_successors(rig, register):
    number = int.from_bytes([77] * 8, "little")
    uri, sprung, opened = gateway_behind_traps(rig, number, holds_answer=False)
    Disk(uri).read()
    with subprocess.Popen(["qemu-io", "-f", "raw", "-c", "write -P 77 0 4k", uri]) as client:
        assert sprung.wait(PATIENCE_S)
        client.kill()
    register.write()
    opened.set()
    register.expect(Disk(uri).read())  # It waits until the gateway is done with that write.


@pytest.mark.parametrize("overwritten", [False, True])
def test_a_write_whose_answer_was_lost_is_not_done_again(rig, register, overwritten):
    number = register.next_number()
    uri, sprung, opened = gateway_behind_traps(rig, number, holds_answer=True)
    disk = Disk(uri)
    disk.read()
    with ThreadPoolExecutor() as pool:
        write = pool.submit(disk.write, number)
        assert sprung.wait(PATIENCE_S)
        register.acknowledged = number
        if overwritten:
            register.reopen()
            register.write()
        opened.set()
    register.check()
    with pytest.raises(nbd.Error) if overwritten else contextlib.nullcontext():
        write.result()


def test_a_stranger_is_told_nothing_and_soon_loses_its_connection(rig, register):
    primary, *_ = primary_and_others(rig)
    assert rig.ask(primary, VOLUME, secret="a guess") == (REFUSED, NO_WRITER, b"")
    read = FRAME.pack(CLIENT_READ, VOLUME, 0, DATA_START, 0, 0, 0, 0, 0)
    for words in read, b"":
        with socket.create_connection((rig.hosts[primary], PORT), PATIENCE_S) as stranger:
            stranger.sendall(words)
            assert len(stranger.makefile("rb").read(DATA_START)) <= 64  # The handshake's.
    register.check()


def test_strangers_who_say_nothing_make_room_for_newcomers(rig, register):
    _, flooded, _ = primary_and_others(rig)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    strangers, is_over = collections.deque(), threading.Event()

    def flood():
        while not is_over.wait(0.01):
            for _ in range(20):
                strangers.append(socket.socket())
                strangers[-1].setblocking(False)
                strangers[-1].connect_ex((rig.hosts[flooded], PORT))
            while len(strangers) > 8000:
                strangers.popleft().close()

    rig.daemons[flooded].kill()
    rig.cut(flooded)
    register.write()
    rig.daemons[flooded].start()
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as at_the_end:
        at_the_end.callback(is_over.set)
        flooding = pool.submit(flood)
        eventually(lambda: len(strangers) > 3000 or flooding.done(), "the flood is at its height")
        for link in rig.links.values():
            link.works.set()
        eventually(lambda: flooded in rig.candidates(VOLUME), "its copy is back in sync")
    flooding.result()
    for stranger in strangers:
        stranger.close()


def test_a_daemon_has_room_for_the_gateways_of_all_its_volumes(make_pod, tmp_path):
    volumes, gateways = 24, 50
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    pod = make_pod(keepalive=True, timeout_ms=TIMEOUT_MS, shards=volumes)
    rig = Rig(pod, tmp_path, [[0]] * volumes)
    with contextlib.ExitStack() as at_the_end:
        at_the_end.callback(rig.stop)
        rig.start_daemon()
        eventually(lambda: rig.ask(0, VOLUME)[0] == DONE, "it serves")
        for _ in range(volumes * gateways):
            at_the_end.enter_context(rig.dial(0))
        eventually(lambda: rig.ask(0, VOLUME)[0] == DONE, "it serves one more")


def test_a_gateway_keeps_no_connection_for_a_volume_without_clients(rig):
    def to_daemons():
        files = set()
        for file in Path(f"/proc/{rig.gateways[0].pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                files.add(str(file.readlink()))
        rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
        return {f"socket:[{row[9]}]" for row in rows if row[2].endswith(f":{PORT:04X}")} & files

    client = nbd.NBD()
    client.connect_uri(rig.uris[VOLUME])
    client.pread(512, 0)
    eventually(to_daemons, "it has a connection")
    client.shutdown()
    eventually(lambda: not to_daemons(), "it has hung up")


def test_a_secret_of_its_own_takes_the_place_of_the_pods_token(make_pod, tmp_path):
    (tmp_path / "secret").write_text("sesame")
    rig = Rig(make_pod(keepalive=True, timeout_ms=TIMEOUT_MS), tmp_path, [HOMES])
    rig.config["secret_file"] = "secret"
    try:
        rig.start()
        eventually(
            lambda: any(rig.ask(server, VOLUME, secret="sesame")[0] == DONE for server in HOMES),
            "it lets the holder in",
        )
        assert all(rig.ask(server, VOLUME)[0] == REFUSED for server in HOMES)
    finally:
        rig.stop()


def test_a_secret_counts_beyond_a_zero_byte(make_pod, tmp_path):
    (tmp_path / "secret").write_text("a\0b")
    rig = Rig(make_pod(keepalive=True, timeout_ms=TIMEOUT_MS), tmp_path, [[0]])
    with contextlib.ExitStack() as at_the_end:
        at_the_end.callback(rig.stop)
        rig.start_daemon(secret_file="secret")

        def lets_the_holder_in():
            assert rig.ask(0, VOLUME, secret="a")[0] == REFUSED
            return rig.ask(0, VOLUME, secret="a\0b")[0] == DONE

        eventually(lets_the_holder_in, "it lets the holder in")


# Without `keepalive`, so that a busy machine cannot move the volume and have the requests refused.
@pytest.mark.parametrize("pace", [{"keepalive": False}])
def test_a_daemon_reads_no_request_while_a_reply_is_unsent(rig, register):
    primary, *_ = primary_and_others(rig)
    reads = FRAME.pack(CLIENT_READ, VOLUME, 0, PIECE, 0, 0, 0, 0, 0) * 200
    write = write_frame(
        VOLUME,
        99,
        follows=eventually(lambda: (r := rig.ask(primary, VOLUME))[0] == DONE and r, "it serves")[
            1
        ],
    )
    with rig.dial(primary) as greedy:
        greedy.sendall(reads + write)
        reader = Disk(rig.other_uris[VOLUME])
        for _ in range(5000):
            register.expect(reader.read())
        greedy.makefile("rb").read(200 * (FRAME.size + PIECE) + FRAME.size)
    assert reader.read() == 99
