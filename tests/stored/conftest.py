import shutil
import subprocess
from pathlib import Path

import pytest
from local_pod import TENURE
from stored_pod import RAM, StoredPod, isolate

# Before gRPC has a thread, which would bar a namespace of users.
IS_ISOLATED = isolate()


@pytest.fixture
def unpack(tmp_path):
    """Takes the name of a stored file, and gives the folder of what is in it."""
    if not IS_ISOLATED:
        pytest.skip("needs the right to make namespaces")

    def unpack(name):
        packed = Path(__file__).with_name(f"{name}.tar.xz")
        subprocess.run(["tar", "--extract", "--file", packed, "-C", tmp_path], check=True)
        return tmp_path

    yield unpack
    for folder in RAM.iterdir():
        shutil.rmtree(folder)


@pytest.fixture
def pod_in(unpack, tmp_path):
    """Gives the pod in a folder, as run by this release, and stops it afterwards."""
    pods = []
    yield lambda folder: pods.append(StoredPod(TENURE.parent, folder)) or pods[-1]
    for pod in pods:
        pod.stop()
    for log in sorted(tmp_path.rglob("*.log")):  # pytest shows them if the test has failed.
        print(f"--- {log}", *log.read_text().splitlines()[-15:], sep="\n")
