"""tools/tsan-reports passes over a race only if uninstrumented libraries made both accesses."""

import subprocess
from pathlib import Path

import pytest

TOOL = Path(__file__).parents[2] / "tools/tsan-reports"

MEMCPY = "memcpy <null> (tenure+0x1)"
LIBRARY = "grpc_core::Run() <null> (libgrpc.so.29+0x1)"
TEMPLATE = "copy /usr/include/c++/12/bits/char_traits.h:431:33 (tenure+0x1)"
OURS = "tenure::client::Loop::run() ../../src/client/loop.cc:24:34 (tenure+0x1)"


@pytest.mark.parametrize(
    "stack, counts",
    [
        ([MEMCPY, LIBRARY, OURS], False),
        ([TEMPLATE, LIBRARY, OURS], False),
        ([OURS, LIBRARY], True),
        ([MEMCPY, OURS, LIBRARY], True),
        ([MEMCPY, TEMPLATE, OURS], True),
        ([], True),
    ],
)
def test_a_race_with_a_library(tmp_path, stack, counts):
    def text(frames):
        return "".join(f"    #{number} {frame}\n" for number, frame in enumerate(frames))

    (tmp_path / "tsan.1").write_text(
        f"WARNING: ThreadSanitizer: data race (pid=1)\n  Write:\n{text(stack)}\n"
        f"  Previous read:\n{text([MEMCPY, LIBRARY])}\n"
    )
    assert subprocess.run([TOOL, tmp_path]).returncode == int(counts)
