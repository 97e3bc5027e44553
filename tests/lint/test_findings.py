"""Each check of tools/lint finds what it is for, in a small tree made for the purpose."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def lint(tree, check, file, text):
    """Runs the check on a built tree whose only unit is this file, after a sound neighbour."""

    def run(*command):
        return subprocess.run(command, cwd=tree, capture_output=True, text=True)

    for name in ["tools/lint", "tools/lint-exempt.txt", ".clang-format", ".clang-tidy", file]:
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
        if name != file:
            shutil.copy(ROOT / name, tree / name)
    (tree / file).write_text(text)
    run("git", "init")
    unit = tree / "build/Unity/unit.cxx"
    unit.parent.mkdir(parents=True)
    neighbour = tree / "src/pod/neighbour.cc"
    neighbour.parent.mkdir(parents=True, exist_ok=True)
    neighbour.write_text("#include <map>\nstd::map<int, int> none() { return {}; }\n")
    unit.write_text(f'#include "{neighbour}"\n#include "{tree / file}"\n')
    command = f"g++ -std=c++20 -O2 -o x.cc.o -c {unit}"
    run(*command.split())
    for folder in ["memory", "consensus", "ownership", "pod", "replica"]:
        (tree / "build/src" / folder).mkdir(parents=True)
        run("ar", "rc", f"build/src/{folder}/libtenure_{folder}.a", *tree.glob("*.o"))
    entry = {"directory": str(tree), "command": command, "file": str(unit)}
    (tree / "build/compile_commands.json").write_text(json.dumps([entry]))
    return run("tools/lint", *check.split())


def test_passes_sound_code(tmp_path):
    done = lint(tmp_path, "", "src/pod/x.cc", "#include <map>\nint one() { return 1; }\n")
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize(
    "check, file, text, finding",
    [
        ("format", "src/pod/x.cc", "int  x;\n", "not formatted"),
        ("scripts", "tests/x.py", "x  =  1\n", "would reformat"),
        ("scripts", "tools/x", "#!/usr/bin/python3\nimport os\n", "imported but unused"),
        ("scripts", "tools/x", "#!/bin/sh\ncd somewhere\n", "in case cd fails"),
        ("scripts", "tests/defects/x", "#!/usr/bin/python3\nimport os\n", "imported but unused"),
        ("scripts", "tests/x.py", "import select\n\nselect." + "select([], [], [])\n", "1,023"),
        ("types", "tools/new-x", "#!/usr/bin/python3\ndef f(x):\n    pass\n", "no-untyped-def"),
        ("types", "examples/x.py", 'x: int = ""\n', "Incompatible types"),
        ("layers", "src/consensus/x.cc", '#include "pod/node.h"\n', "includes pod/node.h"),
        ("layers", "src/pod/core/x.cc", '#include "pod/map/map_cache.h"\n', "stands above it"),
        ("layers", "src/pod/x.cc", '#include "../fabric/loop/loop.h"\n', "includes ../fabric"),
        ("layers", "src/client/x.cc", '#include "server/api/rpc.h"\n', "may use only base"),
        ("layers", "src/lab/sim/x.cc", '#include "fabric/loop/loop.h"\n', "includes fabric"),
        ("layers", "src/new/x.cc", "", "give it a place"),
        ("purity", "src/pod/x.cc", "#include <thread>\n", "<thread> is not known"),
        ("purity", "src/pod/x.cc", '#include "unistd.h"\nint f() { return close(0); }', "close"),
        (
            "purity",
            "src/memory/x.cc",
            '#include "chrono"\nauto f() { return std::chrono::steady_clock::now(); }',
            "steady_clock::now",
        ),
        ("tidy", "src/pod/x.cc", "bool f(int x) { return x == x; }", "misc-redundant-expression"),
        ("tidy", "src/pod/x.cc", "#include <set>\nusing std::set;\n", "x.cc:2:12: error: using"),
        ("tidy", "src/pod/x.cc", "#include <set>\n#include <set>\n", "duplicate include"),
        ("tidy", "src/pod/x.cc", "std::map<int, int> leans;\n", "does not name a template"),
    ],
)
def test_finds(tmp_path, check, file, text, finding):
    done = lint(tmp_path, check, file, text)
    assert done.returncode == 1 and finding in done.stdout, done.stdout + done.stderr
