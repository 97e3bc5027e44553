"""What a daemon cannot do or understand, it says, and it harms nothing else."""

import contextlib
import subprocess

import nbd
import pytest
from local_pod import PATIENCE_S, eventually
from rig import PROTOCOL, TIMEOUT_MS, VOLUME_BYTES, Disk, Rig, block_of, library_frame
from test_clients import attach
from test_one_volume import kill_at_once

HOMES = [0, 1, 2]


@pytest.fixture
def unstarted(make_pod, tmp_path):
    rig = Rig(make_pod(keepalive=True, timeout_ms=TIMEOUT_MS), tmp_path, [HOMES, HOMES])
    yield rig
    rig.stop()


def test_a_volume_that_is_too_large_for_a_file_stops_no_other(unstarted):
    rig = unstarted
    rig.config["volumes"][1]["bytes"] = 64 * VOLUME_BYTES
    for server in rig.pod.servers:
        rig.start_daemon("/bin/true")
        daemon = rig.daemons[server]
        daemon.release()
        program = rig.build / "examples/block-device/block-daemon"
        daemon.command = ["prlimit", f"--fsize={32 * VOLUME_BYTES}", program, *daemon.command[1:]]
        daemon.start()

    def have_all_tried():
        assert all(daemon.running() for daemon in rig.daemons)
        return rig.log().count("the disk has no room") >= len(HOMES)

    eventually(have_all_tried, "each home has tried to make the file")
    disk = Disk(rig.start_gateway()[0])
    disk.write(7)
    assert disk.read() == 7 and have_all_tried()


MISTAKES = [
    ({"min_copies": 2}, "unknown key `min_copies`"),
    ({"volumes": [{"bytes": 4096, "birth": 7}]}, "volume 0 has the unknown key `birth`"),
    ({"volumes": [{"bytes": -1}]}, "`bytes` must be a whole number"),
    ({"volumes": [{"bytes": 1.5}]}, "`bytes` must be a whole number"),
    ({"volumes": [{}]}, "`bytes` must be a whole number"),
    ({"volumes": [4096]}, "volume 0 must be an object"),
    ({"volumes": {"bytes": 4096}}, "give `volumes` as a JSON array"),
    ({"daemons": ["127.0.0.1:99000"]}, "127.0.0.1:99000 in `daemons` is not an address"),
    ({"daemons": ["127.0.0.1:80x"]}, "is not an address"),
    ({"daemons": [9900]}, "9900 in `daemons` is not an address"),
    ({"copy_timeout_ms": -5}, "`copy_timeout_ms` must be a whole number"),
    ({"least_copies": "2"}, "`least_copies` must be a whole number"),
    ({"pod": 3}, "give `pod` as a JSON string"),
]


def test_a_mistake_in_the_configuration_is_named(unstarted):
    rig = unstarted
    for changes, words in MISTAKES:
        config, folder = rig._write_config("wrong", **changes), rig.folder / "copies"
        command = [rig.build / "examples/block-device/block-daemon", config, "0", folder]
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        assert done.returncode == 2 and words in done.stderr and not folder.exists()


def test_a_daemon_syncs_the_name_of_each_folder_that_it_makes(unstarted):
    rig = unstarted
    rig.start_daemon("/bin/true")
    daemon = rig.daemons[0]
    daemon.command[0] = rig.build / "examples/block-device/block-daemon"
    daemon.command[-1] = folder = rig.folder / "new/newer"
    (record := rig.folder / "synced").touch()
    daemon.command = ["env", f"SYNCED_FOLDERS={record}", *daemon.command]
    rig.restart_on_a_bad_disk(0)
    eventually(lambda: str(folder) in record.read_text().splitlines(), "it has its folder")
    assert {str(rig.folder), str(folder.parent)} <= set(record.read_text().splitlines())


def test_a_flush_fails_once_writes_are_known_to_be_lost(unstarted):
    rig = unstarted
    rig.start()
    rig.mend()
    client = attach(rig.uris[0])
    snapshot = rig.file(HOMES[0], 0).read_bytes()
    client.pwrite(block_of(1), 0)
    client.flush()
    kill_at_once(rig, HOMES)
    for server in HOMES:
        rig.file(server, 0).write_bytes(snapshot)
    rig.mend()
    for request in lambda: client.pread(512, 0), client.flush:
        with pytest.raises(nbd.Error):
            request()


def test_a_daemon_of_another_version_is_ignored(unstarted):
    rig = unstarted
    rig.start_daemon()

    def log_after(protocol, words):
        with contextlib.suppress(ConnectionError), rig.dial(0) as connection:
            connection.sendall(library_frame(1, b"for the library", protocol))
            eventually(lambda: words in rig.log(), "it says what it makes of the message")
            return rig.log()

    log = eventually(lambda: log_after(0, "another version of block-daemon"), "it listens")
    assert "is damaged" not in log, "the library was given the message"
    assert log_after(PROTOCOL, "is damaged")
