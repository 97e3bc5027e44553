"""tools/on-machines starts a pod in six network namespaces, strikes it, and times its daemons. The
pod is so unhurried that speed does not matter. Usage: on_machines.py FOLDER-OF-PROGRAMS"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

SKIPPED = 77
SETTINGS = """pod.servers=6 pod.racks=6 pod.shards=600 pod.epoch_ms=1000 pod.heartbeat_ms=100
    pod.timeout_ms=1000 load.moves_per_epoch=5 load.reads_per_second=50 load.keep_sets=true"""


def main(programs):
    with tempfile.TemporaryDirectory() as folder:
        command = [Path(__file__).with_name("in_namespaces.sh"), "6", folder, "thousand-served"]
        command += ["--bin", programs, "--seconds=12", "--fault=3:6:power:machine:racks:4"]
        command += [f"--set={setting}" for setting in SETTINGS.split()]
        code = subprocess.run(command).returncode
        if code == SKIPPED:
            print("Skipped: network namespaces need root.")
            return SKIPPED
        assert code == 0
        report = json.loads(Path(folder, "report.json").read_text())
    (fault,) = report["faults"]
    assert report["violations"] == 0 and fault["servers"] == [4]
    # Other machines' notes have reached the bench, and lie on its clock.
    gained = fault["phases_ms"]["gained"]["shards"]
    assert gained["count"] > 0 and 0 < gained["p50"] <= fault["writable_ms"]
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
