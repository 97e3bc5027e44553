"""Runs what the documents tell a reader to type."""

import contextlib
import os
import pathlib
import re
import shutil
import subprocess
import sys

import pytest
import tenure
from local_pod import eventually

ROOT = pathlib.Path(__file__).resolve().parents[2]
BUILD = pathlib.Path(os.environ["TENURE_BUILD"])

# A busy machine can get a server taken for dead, and a proposal may then rightly lose. It is made
# again, but only if a verdict has been given since it was last made.
PROPOSE_AGAIN = """verdicts() { cat pod/servers/*/process.log | grep -c event=verdict || true; }
tenure() {
  local seen=0
  until command tenure "$@"; do
    [ "$1" = propose ] && [ "$(verdicts)" -gt "$seen" ] || return
    seen=$(verdicts)
  done
}"""


def commands_in(document, language="sh"):
    blocks = re.findall(rf"^```{language}\n(.*?)^```", (ROOT / document).read_text(), re.M | re.S)
    return [line for block in blocks for line in block.splitlines()]


@pytest.mark.parametrize("document", ["README.md", "docs/quick-start.md"])
def test_every_command_succeeds(document, tmp_path):
    commands = commands_in(document)
    assert commands
    (tmp_path / "build").symlink_to(BUILD)
    (tmp_path / "scenarios").symlink_to(ROOT / "scenarios")
    # This test is itself run by make, so make is only asked whether it knows what to do.
    script = ["set -ex", f"make() {{ command make -n -C '{ROOT}' \"$@\" >/dev/null; }}"]
    script += [PROPOSE_AGAIN, *commands]
    try:
        subprocess.run(["bash", "-c", "\n".join(script)], cwd=tmp_path, check=True, timeout=600)
    finally:
        if (tmp_path / "pod").exists():
            subprocess.run([BUILD / "bin/tenure", "down", "--dir", tmp_path / "pod"], check=False)


def test_the_python_client_installs(tmp_path):
    shutil.copytree(ROOT / "clients", tmp_path / "clients")
    script = ["set -ex", *commands_in("clients/python/README.md"), "python3 -c 'import tenure'"]
    env = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    subprocess.run(
        ["bash", "-c", "\n".join(script)], cwd=tmp_path, env=env, check=True, timeout=600
    )


def test_the_python_example_runs(pod, tmp_path):
    (tmp_path / "my-pod").symlink_to(pod.dir)
    script = "\n".join(commands_in("clients/python/README.md", "python"))
    command = [sys.executable, "-u", "-c", script]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as example:
        # It ends in a watch, which goes on for ever. Its lines are a group, an epoch and values.
        printed = []
        for line in example.stdout:
            printed.append(line)
            if re.match(r"\d+ \d+ ", line):
                break
        example.kill()
    proposed, changed, owner, watched = printed
    assert "DECIDED" in proposed and changed == "1\n" and "primary=" in owner  # 1: decided.
    assert watched.split()[0].isdigit()
    if owner.startswith("lately"):  # The machine is busy. A table that catches up must answer.
        with tenure.Client.for_dir(pod.dir) as client, tenure.Primaries(client) as table:

            def owner_now():
                with contextlib.suppress(tenure.Stalled):
                    return table.owner(7)

            eventually(owner_now, "the table is current")
