"""The folders that `tenure server add` and `replace` write for new machines."""

import shutil

import pytest
from local_pod import PATIENCE_S, eventually, tenure


@pytest.fixture
def site(formatted):
    """Its test replaces server 2, whose machine alone must then stop."""
    for machine in formatted:
        machine.start_both()
    formatted.await_decisions()
    yield formatted
    assert [formatted[2].memory.wait(PATIENCE_S), formatted[2].process.wait(PATIENCE_S)] == [0, 0]
    assert [(m.memory.poll(), m.process.poll()) for m in formatted[:2]] == [(None, None)] * 2


def replace(machines, out, *flags):
    like = "--like", machines[0].dir / "server.toml", "--out", out
    return tenure("server", "replace", 2, "--dir", machines.dir, *like, *flags, check=False)


@pytest.mark.parametrize("kept", ["memory", "process"])
def test_a_successor_is_not_given_what_its_forerunner_kept(site, tmp_path, kept):
    ignored = shutil.ignore_patterns("memory", "process")
    folder = shutil.copytree(site[2].dir, tmp_path / "new/server-2", ignore=ignored)
    (folder / kept).mkdir()
    (folder / kept / "old").touch()
    refused = replace(site, folder.parent)
    assert refused.returncode == 2 and "another --out" in refused.stderr
    assert not (folder / "map").exists()

    (folder / kept / "old").unlink()
    eventually(lambda: replace(site, folder.parent).returncode == 0, "a blank folder will do")


@pytest.mark.parametrize("file", ["pod.toml", "secrets.toml"])
def test_the_files_of_the_server_that_is_replaced_do_not_count(site, tmp_path, file):
    old = {"pod.toml": "early", "secrets.toml": site.json["read_token"]}[file]
    new = {"pod.toml": "tick", "secrets.toml": "a-token-that-only-it-takes"}[file]
    site[2].edit(file, f'"{old}"', f'"{new}"')
    site[2].process.kill()
    site[2].process.wait()
    site[2].process = site[2].start("server")
    through = "--server", site.json["servers"][2]["grpc"]
    eventually(lambda: replace(site, tmp_path / "new", *through).returncode == 0, "it passes")
    # Its process may stop before its answer has left, so it must not be asked for the change.
    site[2].process.wait(PATIENCE_S)
    assert not site[2].events("admin_call method=Change")


def test_a_server_is_not_replaced_through_itself_while_no_other_answers(site, tmp_path):
    for machine in site[:2]:
        machine.process.kill()
        machine.process.wait()
    attempt = lambda: replace(site, tmp_path / "new", "--server", site.json["servers"][2]["grpc"])
    refused = attempt()
    assert refused.returncode == 1 and "Start another server's process" in refused.stderr
    assert not site[2].events("admin_call method=Change") and not (tmp_path / "new").exists()

    for machine in site[:2]:
        machine.process = machine.start("server")
    eventually(lambda: attempt().returncode == 0, "it passes")
    assert (tmp_path / "new/server-2/map").exists()


@pytest.mark.parametrize("archive", ["archive", "/mnt/archive"])
def test_a_newcomer_has_its_archive_where_its_pattern_has(machines, tmp_path, archive):
    with open(machines[0].dir / "server.toml", "a") as file:
        file.write(f'archive_dir = "{archive}"\n')
    like = "--like", f"{machines[0].dir}/./server.toml", "--out", tmp_path / "new"
    tenure("server", "add", f"127.0.0.9:{machines.ports[3]}@3", "--dir", machines.dir, *like)
    folder = tmp_path / "new/server-3"
    assert f'archive_dir = "{archive}"' in (folder / "server.toml").read_text()
    assert (folder / "archive").is_dir() == (archive == "archive")
    assert (folder / "pod.toml").exists()
