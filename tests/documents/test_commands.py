"""Runs the commands that the README and the quick start tell a reader to type."""

import os
import pathlib
import re
import subprocess

import pytest

ROOT = pathlib.Path(__file__).resolve().parents[2]
BUILD = pathlib.Path(os.environ["TENURE_BUILD"])


def commands_in(document):
    blocks = re.findall(r"^```sh\n(.*?)^```", (ROOT / document).read_text(), re.M | re.S)
    return [line for block in blocks for line in block.splitlines()]


@pytest.mark.parametrize("document", ["README.md", "docs/quick-start.md"])
def test_every_command_succeeds(document, tmp_path):
    commands = commands_in(document)
    assert commands
    (tmp_path / "build").symlink_to(BUILD)
    (tmp_path / "scenarios").symlink_to(ROOT / "scenarios")
    # This test is itself run by make, so make is only asked whether it knows what to do.
    script = ["set -ex", f"make() {{ command make -n -C '{ROOT}' \"$@\" >/dev/null; }}", *commands]
    try:
        subprocess.run(["bash", "-c", "\n".join(script)], cwd=tmp_path, check=True, timeout=600)
    finally:
        if (tmp_path / "pod").exists():
            subprocess.run([BUILD / "bin/tenure", "down", "--dir", tmp_path / "pod"], check=False)
