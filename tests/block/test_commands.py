"""The example as its reader meets it."""

import json
import re
import shutil
import subprocess

import pytest
from local_pod import tenure
from rig import BUILD, EXAMPLE


@pytest.mark.parametrize("how", ["kill", "power"])
def test_the_demo_loses_nothing(how, tmp_path):
    out = tmp_path / "report.json"
    flags = ["--servers", "5", "--dead", "3", "--how", how, "--json", out]
    subprocess.run([EXAMPLE / "demo", *flags], check=True, timeout=600)
    report = json.loads(out.read_text())
    assert report["writes"] > 0 and report["longest_write_ms"] > 0
    assert report["lost_writes"] == report["io_errors"] == 0
    assert report["least_copies"] == 2
    assert report["volumes_with_no_live_copy"] <= report["volumes_that_waited"]
    assert bool(report["volumes_that_waited"]) == bool(report["longest_wait_ms"])


def test_the_demo_starts_on_a_machine_with_no_python():
    assert "python" not in (EXAMPLE / "demo").read_text().splitlines()[0]


def test_the_commands_of_its_readme_succeed(tmp_path):
    (tmp_path / "build").symlink_to(BUILD)
    (commands,) = re.findall(r"^```sh\n(.*?)^```", (EXAMPLE / "README.md").read_text(), re.M | re.S)
    tidy_up = "trap 'kill $(jobs -p) $(cat gateway.pid) || true' ERR TERM"
    try:
        script = f"set -ex\n{tidy_up}\n{commands}"
        subprocess.run(["timeout", "300", "bash", "-c", script], cwd=tmp_path, check=True)
    finally:
        tenure("down", "--dir", tmp_path / "pod", check=False)


def test_a_copy_of_it_finds_all_that_it_needs_in_the_installed_library(tmp_path):
    copy, prefix, build = (
        shutil.copytree(EXAMPLE, tmp_path / "copy"),
        tmp_path / "usr",
        tmp_path / "b",
    )
    for command in [
        ["--install", BUILD, "--component", "client", "--prefix", prefix],
        ["--install", BUILD, "--component", "serve", "--prefix", prefix],
        ["-S", copy, "-B", build, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}"],
        ["--build", build],
    ]:
        subprocess.run(["cmake", *command], check=True, timeout=600)
