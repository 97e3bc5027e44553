import contextlib

import pytest
from rig import Register, Rig


@pytest.fixture
def make_rig(make_pod, tmp_path):
    """Starts a Rig, and waits until its copies are in sync. It stops before its pod does."""
    with contextlib.ExitStack() as stack:

        def make(pod, homes, settings=None, **options):
            rig = Rig(pod, tmp_path, homes, **options)
            stack.callback(rig.stop)
            rig.config |= settings or {}
            rig.start()
            rig.mend()
            return rig

        yield make


@pytest.fixture
def register(rig):
    """On the first volume."""
    register = Register(rig, 0)
    register.write()
    return register
