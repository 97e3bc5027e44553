"""tools/test, on a small project whose builds and tests only note when they begin and end."""

import importlib.machinery
import importlib.util
import os
import shutil
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PRESETS = ["release", "asan", "tsan", "fuzz"]

PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(small NONE)
enable_testing()
get_filename_component(preset ${PROJECT_BINARY_DIR} NAME)
string(REPLACE build release preset ${preset})
set(note ${PROJECT_SOURCE_DIR}/note)
add_custom_target(fuzzers ALL ${note} ${preset}:build)
foreach(name unit promises-1_pod sim_a sim-seeds fuzz-one thousand-servers)
  add_test(${name} ${note} ${preset}:${name})
endforeach()
set_tests_properties(sim_a fuzz-one PROPERTIES LABELS computes)
set_tests_properties(sim-seeds PROPERTIES LABELS "computes;sweeps")
set_tests_properties(promises-1_pod PROPERTIES LABELS pods COST 200)
set_tests_properties(thousand-servers PROPERTIES LABELS alone)
"""
# A file that has the name of a build or a test holds more commands for it.
NOTE = """#!/bin/sh -e
cd "$(dirname "$0")"
echo "+$1" >>notes
[ ! -e "$1" ] || . "./$1"
echo "-$1" >>notes
"""
TIMED = {"release:unit", "release:promises-1_pod", "asan:unit", "asan:promises-1_pod", "tsan:unit"}
COMPUTING = {f"{preset}:{test}" for preset in PRESETS[:3] for test in ("sim_a", "sim-seeds")}
COMPUTING |= {"release:fuzz-one", "fuzz:fuzz-one", "defects"}
BUILDS = {f"{preset}:build" for preset in PRESETS}


@pytest.fixture
def runner(tmp_path, monkeypatch):
    (tmp_path / "tools").mkdir()
    for name in "tools/test", "tools/sanitize", "tools/tsan-reports", "CMakePresets.json":
        shutil.copy(ROOT / name, tmp_path / name)
    (tmp_path / "CMakeLists.txt").write_text(PROJECT)
    for name, text in ("note", NOTE), ("tools/test-defects", "#!/bin/sh\n./note defects\n"):
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)
    monkeypatch.syspath_prepend(ROOT / "tools")
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(32))
    loader = importlib.machinery.SourceFileLoader("runner", str(tmp_path / "tools/test"))
    module = importlib.util.module_from_spec(importlib.util.spec_from_loader("runner", loader))
    monkeypatch.setitem(sys.modules, "runner", module)
    loader.exec_module(module)
    module.share_of_cores_given = lambda: 0.25
    return module


def notes(runner):
    return (runner.ROOT / "notes").read_text().split()


def test_each_test_runs_once_after_its_build_and_nothing_computes_beside_a_clock(runner, capsys):
    # The release's computing tests do not wait for the other builds.
    waits = "timeout 60 sh -c 'until grep -q -- -release:sim_a notes; do sleep 0.1; done'"
    (runner.ROOT / "asan:build").write_text(waits)
    (runner.ROOT / "asan:unit").write_text("echo SKIPPED for want of root")
    assert runner.main("some", False) == 0
    noted = notes(runner)
    everything = BUILDS | COMPUTING | TIMED | {"release:thousand-servers"}
    assert sorted(noted) == sorted(sign + name for sign in "+-" for name in everything)

    def precede(earlier, later):
        ends, starts = (f"-{name}" for name in earlier), (f"+{name}" for name in later)
        return max(map(noted.index, ends)) < min(map(noted.index, starts))

    for preset in PRESETS:
        assert precede([f"{preset}:build"], [name for name in COMPUTING if preset in name])
    assert precede(BUILDS, ["defects"])
    assert precede(BUILDS | COMPUTING, TIMED) and precede(TIMED, ["release:thousand-servers"])
    assert "\npromises-1_pod " in (runner.LOGS / "seconds.txt").read_text()
    last_lines = capsys.readouterr().out.rpartition("== alone passed")[2]
    assert "asan-unit: unit: " in last_lines and "SKIPPED for want of root" in last_lines
    assert last_lines.count("The host stole") == 3 and "of at most 20" in last_lines
    assert "They ran 20" not in last_lines and last_lines.endswith("Every test passed.\n")


@pytest.mark.parametrize(
    "culprit, command, step",
    [
        ("release:promises-1_pod", "false", "pods"),
        ("asan:promises-1_pod", "false", "pods"),
        ("asan:unit", 'report=${ASAN_OPTIONS#log_path=}; echo leak >"${report%%:*}.1"', "pods"),
        ("tsan:sim_a", "false", "tsan-computes"),
    ],
)
def test_a_failure_fails_the_run_which_goes_on(runner, capsys, culprit, command, step):
    (runner.ROOT / culprit).write_text(command)
    assert runner.main("some", False) == 1
    assert capsys.readouterr().out.splitlines()[-1].startswith(f"FAILED: {step}:")
    assert "-release:thousand-servers" in notes(runner)


def test_a_failed_build_runs_none_of_its_tests(runner):
    (runner.ROOT / "release:build").write_text("false")
    assert runner.main("none", False) == 1
    assert notes(runner) == ["+release:build"]


def test_fewer_pods_run_at_once_where_the_cpu_is_short(runner):
    at_once = [
        runner.pods_at_once(*shares) for shares in ((0.05, 0.95), (0.2, 1), (0, 0.5), (1, 0))
    ]
    assert at_once == [20, 16, 10, 1]


def test_stolen_time_is_a_share_of_the_time_that_was_asked_for(runner, tmp_path):
    (tmp_path / "stat").write_text(
        "cpu 9 9 9 9 9 9 9 9 0 0\ncpu0 40 10 10 900 50 0 0 20 0 0\nctxt 5\n"
    )
    assert runner.Usage.since_boot(tmp_path).stolen == 0.25
