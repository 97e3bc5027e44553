"""The C++ library, as `cmake --install` leaves it and another project finds it."""

import os
import subprocess
from pathlib import Path

EXAMPLE = Path(__file__).parents[2] / "examples" / "who-owns"


def test_a_project_builds_with_find_package_and_asks_a_pod(make_pod, tmp_path):
    def cmake(*arguments):
        subprocess.run(["cmake", *arguments], check=True)

    prefix, build = tmp_path / "prefix", tmp_path / "build"
    cmake("--install", os.environ["TENURE_BUILD"], "--component", "client", "--prefix", prefix)
    cmake("-G", "Ninja", "-S", EXAMPLE, "-B", build, f"-DCMAKE_PREFIX_PATH={prefix}")
    cmake("--build", build)

    pod = make_pod()
    pod.processes[0].pause()
    command = [build / "who-owns", "7", *(server["grpc"] for server in pod.json["servers"])]
    env = os.environ | {"TENURE_TOKEN": pod.json["read_token"]}
    words = subprocess.check_output(command, env=env, text=True, timeout=120).split()
    primary, epoch = int(words[1]), int(words[-1])
    assert pod.decided(epoch, [7], via=1) == [(primary, 0)]
    command[1] = "abc"
    assert subprocess.run(command, env=env, timeout=120, check=False).returncode == 1
