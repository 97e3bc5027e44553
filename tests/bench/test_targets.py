"""How tools/targets judges a report."""

import runpy
from pathlib import Path

TARGETS = runpy.run_path(str(Path(__file__).resolve().parents[2] / "tools/targets"))


def test_a_target_for_failover_holds_for_plain_watches_too(capsys):
    report = {"failover_ms": {"max": 1}, "failover_by_watch_ms": {"max": 900}}
    TARGETS["print_row"](TARGETS["read_rows"]()["lone-survivor"], [[report]])
    rows = [line.strip("| ").split(" | ") for line in capsys.readouterr().out.splitlines()]
    verdicts = {cells[1]: cells[-1] for cells in rows}
    assert verdicts == {"failover_ms.max": "met", "failover_by_watch_ms.max": "missed"}


def test_a_stall_that_an_undoing_cut_short_misses_its_target(capsys):
    report = {"timeout_ms": 56, "writable_ms": {"max": 200}, "shards_cut_short": 7}
    TARGETS["print_row"](TARGETS["read_rows"]()["dense-rack"], [[report]])
    rows = [line.strip("| ").split(" | ") for line in capsys.readouterr().out.splitlines()]
    verdicts = {cells[1]: cells[-1] for cells in rows}
    assert verdicts == {"writable_ms.past_timeout": "met", "shards_cut_short": "missed"}
