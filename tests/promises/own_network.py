"""Runs a test again in namespaces of its own, where it may change routes, rules and mounts."""

import os
import subprocess
import sys

import pytest

UNSHARE = ["unshare", "--map-root-user", "--net", "--mount"]


def ran_in_own_network(request):
    """Returns False to the inner run, which then does the work."""
    if "HAS_OWN_NETWORK" in os.environ:
        return False
    if subprocess.run([*UNSHARE, "ip", "link", "set", "lo", "up"], check=False).returncode != 0:
        pytest.skip("it needs a network of its own, and `ip`")
    script = 'ip link set lo up && exec "$@"'
    pytest_again = [sys.executable, "-B", "-m", "pytest", "-pno:cacheprovider", "-ppod_fixtures"]
    test = f"{request.path}::{request.node.name}"
    command = [*UNSHARE, "sh", "-c", script, "sh", *pytest_again, test]
    # The inner run has this one test, so it is not split into parts as its suite may be.
    settings = os.environ | {"HAS_OWN_NETWORK": "1", "GTEST_TOTAL_SHARDS": ""}
    subprocess.run(command, env=settings, check=True)
    return True


def ip(command):
    assert "HAS_OWN_NETWORK" in os.environ
    subprocess.run(["ip", *command.split()], check=True)
