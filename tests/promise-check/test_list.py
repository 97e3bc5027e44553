"""tests/promises.md names only checks that exist."""

import re
from pathlib import Path

from rules import RULES

TESTS = Path(__file__).resolve().parents[1]


def test_every_check_in_the_list_of_promises_exists():
    source = "\n".join(
        file.read_text() for suffix in ("py", "cc", "txt") for file in TESTS.rglob(f"*.{suffix}")
    )
    known = {*re.findall(r"def (\w+)\(", source), *re.findall(r"add_test\(NAME (\S+)", source)}
    known |= set(RULES)
    for suite, name in re.findall(r"TEST\w*\((\w+),\s*(\w+)", source):
        known |= {f"{suite}.{name}", f"{suite}.*"}
    rows = re.findall(r"^\|.*\|(.*)\|$", (TESTS.parent / "tests/promises.md").read_text(), re.M)
    parts = [row.partition("**Broken:**") for row in rows]
    named = {name for checks, _, _ in parts for name in re.findall(r"`([^`]+)`", checks)}
    # These are expected to fail, and so are no checks.
    proofs = {name for _, _, broken in parts for name in re.findall(r"`([^`]+)`", broken)}
    assert proofs <= {file.name for file in (TESTS / "defects").iterdir()}
    assert len(named) > 100
    assert {name for name in named - known if not (TESTS.parent / name).exists()} == set()
