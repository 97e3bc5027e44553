"""Volumes that earlier releases stored open whole, and their writers are numbered from then on.

stored/0.5.0.tar.xz has the files of a volume that the programs of 0880c872 wrote, and
stored/0.6.0.tar.xz those of 9247dd15. Block n was written with 1000 + n. Then the daemon of server 1
was killed, and block n was written with n + 1.
"""

import struct
import subprocess
from pathlib import Path

import pytest
from rig import BLOCK, DATA_START, TIMEOUT_MS, VERSION, VOLUME_BYTES, Disk, Rig, block_of, under
from test_clients import attach, is_written
from test_one_volume import HOMES, VOLUME, kill_at_once

CONTENTS = b"".join(block_of(block + 1) for block in range(VOLUME_BYTES // BLOCK))
# The files of releases before 0.5.0 differ from its files only in that they have zeros after so many bytes of the label.
LABEL_BYTES = {"0.2.0": 16, "0.3.0 and 0.4.0": 24, "0.5.0": 32, "0.6.0": 72}


@pytest.fixture
def rig(make_pod, tmp_path):
    rig = Rig(make_pod(keepalive=True, timeout_ms=TIMEOUT_MS), tmp_path, [HOMES], least_copies=None)
    yield rig
    rig.stop()


@pytest.mark.parametrize("release", LABEL_BYTES)
def test_a_stored_volume_opens_whole(rig, release):
    written_by = max(release, "0.5.0")
    packed = Path(__file__).with_name("stored") / f"{written_by}.tar.xz"
    subprocess.run(["tar", "--extract", "--file", packed, "-C", rig.folder], check=True)
    for server in HOMES:
        with (rig.folder / f"daemon-{server}/volume-{VOLUME}").open("r+b") as file:
            label = file.read(DATA_START)
            assert struct.unpack_from("24xQ", label) != (0,) and not any(
                label[LABEL_BYTES[written_by] :]
            )
            file.seek(0)
            file.write(label[: LABEL_BYTES[release]].ljust(DATA_START, b"\0"))
        rig.pod.decided(VERSION.unpack_from(label)[0] + 1)  # As the pod that it lay beside had.
    rig.start()
    rig.mend()
    assert attach(rig.uris[VOLUME]).pread(VOLUME_BYTES, 0) == CONTENTS
    assert {rig.contents(server, VOLUME) for server in HOMES} == {CONTENTS}

    first, second = Disk(rig.uris[VOLUME]), Disk(rig.other_uris[VOLUME])
    first.write(7)
    kill_at_once(rig, HOMES)
    rig.mend()
    assert not is_written(second, 8)
    Disk(under(rig.preempt(VOLUME), rig.uris[VOLUME])).write(1)
    assert attach(rig.uris[VOLUME]).pread(VOLUME_BYTES, 0) == CONTENTS
