"""A member counts as a copy only in a run of its daemon that a primary has confirmed."""

import contextlib
import sqlite3

import pytest
from local_pod import eventually
from small_store import A, B, C, HOMES, SmallStore

WITH_AND_WITHOUT_KEEPALIVE = pytest.mark.parametrize("keepalive", [True, False])


@WITH_AND_WITHOUT_KEEPALIVE
def test_disks_that_are_wiped_whenever_ok_to_stop_allows_lose_nothing(
    make_pod, tmp_path, keepalive
):
    with SmallStore(make_pod, tmp_path, keepalive) as store:
        for server in C, B, A:
            eventually(
                lambda: store.server("ok-to-stop", server, check=False).returncode == 0,
                f"server {server} may be stopped",
            )
            store.kill(server, blank=True)
            store.start(server)
        store.read_back()


@WITH_AND_WITHOUT_KEEPALIVE
def test_an_undrain_waits_until_the_new_run_has_been_filled(make_pod, tmp_path, keepalive):
    with SmallStore(make_pod, tmp_path, keepalive) as store:
        store.server("drain", C)
        store.kill(C, blank=True)
        store.refusal("undrain", C, "--wait-in-sync", "--wait", 2)
        store.start(C)
        store.server("undrain", C, "--wait-in-sync")
        store.kill(C)
        with contextlib.closing(sqlite3.connect(store.daemons[C].dir / "kv.db")) as disk:
            assert set(store.acknowledged) <= set(disk.execute("SELECT shard, key FROM rows"))


@pytest.mark.parametrize("fault", ["exits", "hangs"])
def test_a_primary_whose_daemon_is_gone_is_no_copy_without_keepalive(make_pod, tmp_path, fault):
    with SmallStore(make_pod, tmp_path, keepalive=False) as store:
        store.kill(A, blank=True) if fault == "exits" else store.daemons[A].pause()
        assert "too few copies" in store.refusal("replace", B, "--timeout", 5)
        eventually(lambda: "short" in store.pod.cli("doctor", check=False).stdout, "doctor warns")
        store.server("drain", A, "--force")
        store.kill(A, blank=True)
        store.start(A)
        store.server("undrain", A, "--wait-in-sync")
        store.give_up("replace", B)
        store.read_back()


def test_confirmations_outlast_the_restart_of_every_process(make_pod, tmp_path):
    with SmallStore(make_pod, tmp_path) as store:
        for process in store.pod.processes:
            if process is not store.pod.processes[A]:
                process.kill()
                process.start()
        store.await_full_sets()
        for server in HOMES:
            eventually(
                lambda: store.server("ok-to-stop", server, check=False).returncode == 0,
                f"server {server} may be stopped",
            )
