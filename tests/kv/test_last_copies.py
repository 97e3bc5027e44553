"""No `replace` or `remove` gives up a disk that may be the only one with a shard's writes."""

from local_pod import eventually
from small_store import A, B, C, SmallStore


def test_the_server_that_was_dropped_last_stays_while_the_only_member_is_blank(make_pod, tmp_path):
    with SmallStore(make_pod, tmp_path) as store:
        store.shrink_to_a()
        store.kill(A, blank=True)
        store.start(A, B, C)
        assert "too few copies" in store.refusal("ok-to-stop", B)
        store.assert_disk_may_not_go(B)
        store.reset_to(B)
        store.read_back()


def test_a_member_that_has_restarted_blank_is_no_copy(make_pod, tmp_path):
    with SmallStore(make_pod, tmp_path) as store:
        store.kill(C)
        store.write()
        store.kill(A, B)
        store.daemons[B].wipe()
        store.start(B)
        store.assert_disk_may_not_go(A)
        assert store.daemons[A].dir.joinpath("kv.db").exists()


def test_the_only_member_goes_once_the_set_has_been_reset_to_another_copy(make_pod, tmp_path):
    with SmallStore(make_pod, tmp_path) as store:
        store.shrink_to_a()
        store.assert_disk_may_not_go(A)
        store.switch_off(A)
        store.start(B, C)
        store.reset_to(B)
        store.await_sets(B, C)
        store.give_up("remove", A)
        store.await_full_sets()
        store.read_back()


def test_a_reset_to_an_unmounted_disk_lets_no_other_disk_go(make_pod, tmp_path):
    with SmallStore(make_pod, tmp_path) as store:
        store.kill(A, B, C)
        disk, away = store.daemons[B].dir, tmp_path / "unmounted"
        disk.rename(away)
        disk.mkdir()
        store.start(B)
        store.reset_to(B)
        store.assert_disk_may_not_go(A, flags=[("--force",)])
        store.kill(B, blank=True)
        away.rename(disk)
        store.start(B, C)
        store.read_back()


def test_the_word_that_a_disk_is_lost_first_lists_the_shards(make_pod, tmp_path):
    with SmallStore(make_pod, tmp_path) as store:
        store.shrink_to_a()
        store.switch_off(A)
        said = store.refusal("replace", A, "--disk-is-lost")
        assert "shards 0-1" in said and "nothing has changed" in said and "--confirm" in said
        assert "--reset" in store.refusal("remove", A, "--disk-is-lost", "--confirm")
        assert "shards 0-1" in store.give_up("replace", A, "--disk-is-lost", "--confirm").stderr
        store.start(B, C)
        eventually(lambda: store.pod.status().servers[A].process_up, "the new machine runs")
        store.reset_to(B)
        store.await_full_sets()
        store.read_back()
