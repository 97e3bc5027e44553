"""A pytest plugin that gives tests real pods, and stops them afterwards."""

import pytest

pytest.register_assert_rewrite("ledger", "local_pod", "traffic")

from local_pod import LocalPod  # noqa: E402

SMALL = {"servers": 5, "racks": 5, "shards": 200, "epoch_ms": 100}


@pytest.fixture
def make_pod(tmp_path):
    """Takes the flags of `tenure up`, as keywords."""
    pods = []

    def make(**flags):
        pods.append(LocalPod(tmp_path / f"pod{len(pods)}"))
        pods[-1].up(**(SMALL | flags))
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
