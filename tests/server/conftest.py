import os
import signal
import subprocess

import pytest
from harness import daemons_under


@pytest.fixture
def spawn(tmp_path):
    """Popen. Afterwards it kills what it started, and every daemon of this test's directory."""
    children = []

    def start(command, **options):
        children.append(subprocess.Popen(list(map(str, command)), text=True, **options))
        return children[-1]

    yield start
    for child in children:
        child.kill()
        child.communicate()
    for pid in daemons_under(tmp_path):
        try:
            os.kill(pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
