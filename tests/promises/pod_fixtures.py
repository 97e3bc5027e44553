"""A pytest plugin that gives tests real pods, and stops them afterwards."""

import os
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

pytest.register_assert_rewrite("ledger", "local_pod", "traffic")

from local_pod import PATIENCE_S, TENURE, LocalPod, tenure  # noqa: E402

# Many pods share one disk here, so they sync only in tests that are about disks or defaults.
SMALL = {"servers": 5, "racks": 5, "shards": 200, "epoch_ms": 100, "durability": "memory"}


def pytest_collection_modifyitems(items):
    """Runs one part of a long file, as GoogleTest does. See cmake/Tests.cmake."""
    if parts := os.environ.get("GTEST_TOTAL_SHARDS"):
        items[:] = items[int(os.environ["GTEST_SHARD_INDEX"]) :: int(parts)]


@pytest.fixture(scope="session", autouse=True)
def leave_nothing_in_ram(tmp_path_factory):
    """Tenure keeps the witnesses of a killed pod for a day, since its folder may only have moved.
    Every `tenure up` looks at them all under one lock, so thousands would hold up all tests."""
    yield
    own = f'"{tmp_path_factory.getbasetemp()}/'
    for folder in Path("/dev/shm").glob(f"tenure-{os.geteuid()}/*"):
        with suppress(OSError):  # Other tests' pods come and go meanwhile.
            if own in (folder / "claim").read_text(errors="replace"):
                shutil.rmtree(folder)


@pytest.fixture
def make_pod(tmp_path):
    """Takes the flags of `tenure up`, as keywords. One that is None is left to the command."""
    pods = []

    def make(**flags):
        pods.append(LocalPod(tmp_path / f"pod{len(pods)}"))
        pods[-1].up(**{name: value for name, value in (SMALL | flags).items() if value is not None})
        return pods[-1]

    yield make
    crashed = [pod.crashed() for pod in pods]
    for pod in pods:
        pod.destroy()
    assert not any(crashed), f"programs ended by themselves: {crashed}"


@pytest.fixture
def pod(make_pod):
    """Five servers, so that every group lies on all five memories."""
    return make_pod()


@pytest.fixture
def restore(tmp_path):
    """Stops a pod, and starts one from its backup. Returns that, and what the command said."""
    restored = LocalPod(tmp_path / "restored")

    def run(pod):
        pod.down()
        said = tenure("restore", tmp_path / "backup", "--dir", restored.dir, "--after-epoch", 0)
        restored.up()
        return restored, said.stdout

    yield run
    restored.destroy()


@pytest.fixture
def start_machine():
    """Both daemons, from a folder that a command wrote. They must last, and then stop cleanly."""
    daemons = []

    def start(folder):
        for name in "tenure-memory", "tenure-server":
            command = [TENURE.with_name(name), "--config", folder / "server.toml"]
            daemons.append(subprocess.Popen(command))

    yield start
    ended = [daemon.args for daemon in daemons if daemon.poll() is not None]
    for daemon in daemons:
        daemon.terminate()
    assert [daemon.wait(PATIENCE_S) for daemon in daemons] == [0] * len(daemons)
    assert not ended
