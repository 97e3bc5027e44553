#!/usr/bin/python3
"""Shows that the audit catches bugs: runs it on daemons that each lack one guard.

Build them first: cmake --preset planted && cmake --build --preset planted
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
BUGS = re.findall(r"^  k(\w+),", (ROOT / "src/base/planted.h").read_text(), re.MULTILINE)


def broken_rules(bug: str, flags: list[str]) -> dict[str, str]:
    """Each with its first breach."""
    with tempfile.TemporaryDirectory() as scratch:
        done = subprocess.run(
            [sys.executable, "-B", HERE / "audit.py", "--bin", ROOT / "build/planted/bin", *flags],
            env={**os.environ, "TENURE_PLANT": str(BUGS.index(bug)), "TMPDIR": scratch},
            stdout=subprocess.PIPE,
            text=True,
        )
    rules = dict(re.findall(r"^BROKEN (\w+).*\n +(.*)", done.stdout, re.MULTILINE))
    if done.returncode != 0 and not rules:
        sys.exit(f"The audit did not run to its end with {bug}.")
    return rules


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to audit.py.")
    parser.add_argument(
        "--bugs", nargs="+", choices=BUGS, default=BUGS, metavar="BUG", help=" ".join(BUGS)
    )
    options, flags = parser.parse_known_args()
    as_expected = True
    for bug in options.bugs:
        rules = broken_rules(bug, flags)
        print(
            f"{bug}: {', '.join(rules) or 'no rule broken'}",
            *(f"  {breach[:160]}" for breach in rules.values()),
            sep="\n",
            flush=True,
        )
        as_expected &= bool(rules) == (bug != "None")
    return 0 if as_expected else 1


if __name__ == "__main__":
    sys.exit(main())
