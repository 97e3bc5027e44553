"""Whatever the documents name exists: pages, files, commands, flags, metrics and log events."""

import functools
import re
import subprocess
from pathlib import Path

import pytest
from local_pod import TENURE

ROOT = Path(__file__).resolve().parents[2]
FOLDERS = "benchmarks clients cmake deploy docs examples journal proto scenarios spec src tests tools web".split()
DOCUMENTS = sorted(
    [*ROOT.glob("*.md"), *(p for top in FOLDERS for p in (ROOT / top).rglob("*.md"))]
)
# The journal speaks of the code as it was, so only its links have to hold.
CURRENT = [document for document in DOCUMENTS if not document.is_relative_to(ROOT / "journal")]


def dangling(documents, pattern, exists):
    named = [(d, name) for d in documents for name in re.findall(pattern, d.read_text(), re.M)]
    assert named
    return [f"{d.relative_to(ROOT)}: {name}" for d, name in named if not exists(d, name)]


def anchors_of(document):
    headings = re.findall(r"^#+ (.*)", document.read_text(), re.M)
    return {re.sub(r"[^\w\- ]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_link_leads_somewhere():
    def exists(document, link):
        path, _, anchor = link.partition("#")
        target = document.parent / path if path else document
        return target.exists() and (not anchor or anchor in anchors_of(target))

    assert dangling(DOCUMENTS, r"\]\((?!https?:)([^)\s]+)\)", exists) == []


def test_every_file_that_is_named_exists():
    path = rf"(?:`|^)((?:{'|'.join(FOLDERS)})/[\w./*-]*[\w*])"
    assert dangling(CURRENT, path, lambda _, name: any(ROOT.glob(name))) == []


@functools.cache
def help_of(*command):
    return subprocess.check_output([TENURE, *command, "--help"], text=True)


def test_every_command_and_flag_that_is_shown_exists():
    def exists(_, line):
        command, text = [], help_of()
        for word in line.split():
            if re.match(r"(?=.*SUBCOMMAND)Usage", text.splitlines()[1]) and word.isalpha():
                if not re.search(rf"^  {word} ", text, re.M):
                    return False
                command.append(word)
                text = help_of(*command)
        return set(re.findall(r"--[a-z-]+", line)) <= set(re.findall(r"--[a-z-]+", text))

    assert dangling(CURRENT, r"(?:^|`|bin/|=\.\.\. )tenure ([a-z][^`#|\n]*)", exists) == []


@pytest.mark.parametrize(
    "pattern", [r"`(tenure_[a-z_]+)`", r"`event=(\w+)"], ids=["metric", "event"]
)
def test_every_signal_that_the_runbook_names_is_given(pattern):
    source = "".join(file.read_text() for file in (ROOT / "src/server").rglob("*.*"))
    given = set(re.findall(r'"(?:event=)?(\w+)', source))
    assert dangling([ROOT / "docs/runbook.md"], pattern, lambda _, name: name in given) == []


def section_of_readme(heading):
    """With its subsections."""
    _, found, rest = (ROOT / "README.md").read_text().partition(f"\n{heading}\n")
    assert found
    return re.split(rf"^#{{1,{heading.count('#')}}} ", rest, flags=re.M)[0]


def proofs_named_in(text):
    return sorted(re.findall(r"`([a-z0-9]+(?:-[a-z0-9]+){2,})`", text))


def test_the_known_issues_are_those_that_have_a_proof():
    proofs = [file.name for file in (ROOT / "tests/defects").iterdir() if not file.suffix]
    _, _, tables = section_of_readme("## Known issues").partition("\n### ")
    assert proofs_named_in(tables) == sorted(proofs)


def test_the_known_issues_open_with_each_bug_that_can_lose_data():
    opening, _, _ = section_of_readme("## Known issues").partition("\n### ")
    losses = section_of_readme("### Bugs that can lose data or give a wrong answer")
    assert proofs_named_in(opening) == proofs_named_in(losses)
