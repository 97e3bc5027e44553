"""The changes of servers that must go through, though a disk goes only on proof."""

import itertools
import json
import shutil

import pytest
from local_pod import eventually, tenure
from small_store import A, B, C, HOMES, SmallStore

BOTH_COMMANDS = pytest.mark.parametrize("command", ["replace", "remove"])


@BOTH_COMMANDS
@pytest.mark.parametrize("is_up", [True, False])
def test_one_server_of_a_healthy_pod_goes_without_a_flag(make_pod, tmp_path, command, is_up):
    with SmallStore(make_pod, tmp_path) as store:
        if not is_up:
            store.switch_off(A)
            store.write()
        store.give_up(command, A)
        store.await_full_sets()
        store.read_back()


@BOTH_COMMANDS
def test_force_lets_a_shard_be_left_with_one_confirmed_copy(make_pod, tmp_path, command):
    with SmallStore(make_pod, tmp_path) as store:
        store.kill(C)
        store.switch_off(B)
        store.await_sets(A)
        if command == "replace":
            assert "With --force, one copy is enough" in store.refusal("replace", B)
        store.give_up(command, B, "--force")
        store.start(C)
        store.await_full_sets()
        store.read_back()


def recover(pod):
    words = "--after-epoch", pod.epoch_now() + 10, "--map-is-newest", len(pod.servers)

    def ask(*flags):
        answers = json.loads(
            pod.cli("recover", "--json", *words, *flags, check=False).stdout or "[]"
        )
        return answers and all(answer["done" if flags else "possible"] for answer in answers)

    eventually(ask, "a recovery is offered")
    eventually(lambda: ask("--confirm"), "it is made")
    eventually(lambda: pod.status().groups[0].sealed, "epochs settle again")
    tenure(
        "server",
        "undrain",
        0,
        "--dir",
        pod.dir,
        "--restart-map",
        "--map-is-newest",
        len(pod.servers),
    )


def test_a_cell_that_has_lost_most_of_its_machines_is_recovered_and_replaced(make_pod, tmp_path):
    """While its group has no leader, --force does not stand for that group's answer."""
    with SmallStore(make_pod, tmp_path, servers=16, groups=1, epoch_ms=50) as store:
        pod, sets = store.pod, [row["set"] for row in store.rows()]
        lost = [server for server in pod.status().groups[0].memories if server not in HOMES][-3:]
        assert len(lost) == 3 and 0 not in lost
        for server in lost:
            pod.memories[server].pause()
        for server in lost:
            store.switch_off(server)
        for command, server in itertools.product(("replace", "remove"), (lost[0], B)):
            assert "group 0" in store.refusal(command, server, "--force")
        for server in lost:
            store.switch_on(server)
        eventually(lambda: [row["set"] for row in store.rows()] == sets, "no set has changed")

        for server in lost:
            pod.memories[server].pause()
        for step in "kill", "wipe", "start":
            for server in lost:
                getattr(pod.memories[server], step)()
        recover(pod)
        store.read_back()
        store.await_full_sets()
        store.give_up("replace", lost[0])


def test_a_server_that_is_gone_is_removed_while_shards_are_in_doubt(make_pod, tmp_path):
    with SmallStore(make_pod, tmp_path, groups=1, epoch_ms=50) as store:
        pod = store.pod
        members = list(pod.status().groups[0].memories)
        gone = max(set(pod.servers) - {*members, *HOMES})
        store.switch_off(gone)
        for step in "kill", "wipe", "start":
            for server in members[:3]:
                getattr(pod.memories[server], step)()
        recover(pod)
        eventually(lambda: any(row["in_doubt"] for row in store.rows()), "the shards are in doubt")
        eventually(
            lambda: "--disk-is-lost --confirm" in store.refusal("remove", gone, "--force"),
            "the refusal names the flag",
        )
        store.give_up("remove", gone, "--disk-is-lost", "--confirm")
        store.read_back()


@BOTH_COMMANDS
def test_a_disk_that_was_given_up_can_be_offered_again(make_pod, tmp_path, command):
    with SmallStore(make_pod, tmp_path) as store:
        store.shrink_to_a()
        store.kill(A, blank=True)
        store.switch_off(B)
        store.start(A, C)
        kept = shutil.copytree(store.daemons[B].dir, tmp_path / "kept")
        store.give_up(command, B, "--disk-is-lost", "--confirm")
        taker = 7
        store.kill(taker, blank=True)
        shutil.copytree(kept, store.daemons[taker].dir, dirs_exist_ok=True)
        store.start(taker)
        store.reset_to(taker)
        store.read_back()
