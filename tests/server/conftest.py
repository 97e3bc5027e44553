import os
import signal
import subprocess

import pytest
from harness import daemons_under


@pytest.fixture
def spawn():
    """Popen. Afterwards it kills what it started."""
    children = []

    def start(command, **options):
        children.append(subprocess.Popen(list(map(str, command)), text=True, **options))
        return children[-1]

    yield start
    for child in children:
        child.kill()
        child.communicate()


@pytest.fixture(autouse=True)
def leave_no_daemons(tmp_path):
    """Ends after the other fixtures, so that a pod's does not take these deaths for crashes."""
    yield
    for pid in daemons_under(tmp_path):
        try:
            os.kill(pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
