"""A real pod of 1,000 servers loses 501 processes and gets them back. This checks safety and
progress, and not time. Usage: mass_fault.py PATH-OF-TENURE"""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

LEAST_CORES = 16
LEAST_GIB = 12
SKIPPED = 77
# By the number of groups: a pod from before release 0.4, and a new one.
SHAPES = {1000: ["--set", "pod.groups_per_server=1"], 48: []}


def lack():
    cores = len(os.sched_getaffinity(0))
    if cores < LEAST_CORES:
        return f"{LEAST_CORES} cores, and this machine has {cores}"
    gib = int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1]) >> 20
    return f"{LEAST_GIB} GiB of free RAM, and this machine has {gib}" if gib < LEAST_GIB else None


def check(report, groups):
    (fault,) = report["faults"]
    assert report["servers"] == 1000 and len(fault["servers"]) == 501 and fault["undone_ms"]
    assert report["violations"] == 0 and not report["errors"]
    assert 0 < report["max_remote_accessors"] <= 8
    assert report["bench"]["copies_read_back"] >= 3 * groups * report["epochs"]

    assert report["unfinished"] == 0, "an epoch, the failover or a server's watch never finished"
    assert report["shards_left_out"] == 0
    assert sum(report["shards_failed_over_by_epoch"]) > report["shards"] / 3
    assert report["moves_per_second"] > 0 and report["reads_answered"] > 0


def main(tenure):
    if what := lack():
        print(f"Skipped: a real pod of 1,000 servers needs {what}.")
        return SKIPPED
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder) / "report.json"
        scenario = Path(__file__).with_name("mass-fault.toml")
        for groups, flags in SHAPES.items():
            subprocess.run([tenure, "bench", scenario, "--json", out, *flags], check=True)
            check(json.loads(out.read_text()), groups)
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
