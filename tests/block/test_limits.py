"""What a daemon cannot do or understand, it says, and it harms nothing else."""

import pytest
from local_pod import eventually
from rig import TIMEOUT_MS, VOLUME_BYTES, Disk, Rig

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
