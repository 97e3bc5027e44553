"""No copy is overwritten, and no old one served, while a disk may only be unmounted."""

import contextlib
import shutil
import sqlite3

from cluster import KEYS, SHARDS, Cluster
from local_pod import eventually, tenure

EVERY_SHARD = f"0-{SHARDS[-1]}"


def begin(cluster, homes):
    cluster.pod.cli("shards", f"{EVERY_SHARD}={','.join(map(str, homes))}")
    write_all(cluster, "old")
    await_sets(cluster, homes)


def await_sets(cluster, members):
    eventually(
        lambda: all(sorted(one) == members for one in cluster.client.candidates(SHARDS)),
        f"every set is {members}",
    )


def write_all(cluster, value):
    client = cluster.new_client()
    for key in KEYS:
        cluster.call_in_time(client, key, value)


def expect_every_write(cluster):
    client = cluster.new_client()
    for key in KEYS:
        cluster.call_in_time(client, key)
    assert not cluster.violations()


def unmount(daemon):
    daemon.dir.rename(daemon.dir.with_suffix(".away"))
    daemon.dir.mkdir()


def mount(daemon):
    daemon.kill()
    shutil.rmtree(daemon.dir)
    daemon.dir.with_suffix(".away").rename(daemon.dir)
    daemon.start()


def spared_in(daemon):
    """The daemon has its file locked, so this reads a copy."""
    copy = daemon.dir.with_suffix(".copy")
    shutil.rmtree(copy, ignore_errors=True)
    daemon.pause()
    shutil.copytree(daemon.dir, copy)
    daemon.resume()
    with contextlib.closing(sqlite3.connect(copy / "kv.db")) as db:
        return dict(db.execute("SELECT key, value FROM spared"))


def await_waits(cluster, blank):
    for shard in SHARDS:
        cluster.await_line(rf"shard {shard} waits, .* Servers {blank} have no copy")


def test_snapshots_beside_an_unmounted_disk_wait_for_it(make_pod, tmp_path):
    with Cluster(make_pod, tmp_path) as cluster:
        begin(cluster, [0, 1, 2])
        old = cluster.daemons[:2]
        with cluster.paused(*old):
            for daemon in old:
                shutil.copytree(daemon.dir, daemon.dir.with_suffix(".snapshot"))
        await_sets(cluster, [0, 1, 2])
        write_all(cluster, "new")
        await_sets(cluster, [0, 1, 2])
        for daemon in cluster.daemons:
            daemon.pause()
        for daemon in cluster.daemons:
            daemon.kill()
        for daemon in old:
            shutil.rmtree(daemon.dir)
            daemon.dir.with_suffix(".snapshot").rename(daemon.dir)
        unmount(cluster.daemons[2])
        for daemon in cluster.daemons:
            daemon.start()
        await_waits(cluster, blank=2)
        mount(cluster.daemons[2])
        expect_every_write(cluster)


def test_a_reset_to_an_unmounted_disk_waits_for_it(make_pod, tmp_path):
    with Cluster(make_pod, tmp_path) as cluster:
        begin(cluster, [0, 1, 2])
        for daemon in cluster.daemons[:3]:
            daemon.kill()
        unmount(cluster.daemons[1])
        for daemon in cluster.daemons[1:3]:
            daemon.start()
        reset = "shards", f"{EVERY_SHARD}=1", "--force", "--reset"
        eventually(lambda: cluster.pod.cli(*reset, check=False).returncode == 0, "it is reset")
        for shard in SHARDS:
            cluster.await_line(rf"shard {shard} waits, .* Servers 0 have not answered")
        mount(cluster.daemons[1])
        expect_every_write(cluster)


def test_one_command_gives_up_a_disk_for_all_its_shards(make_pod, tmp_path):
    with Cluster(make_pod, tmp_path) as cluster:
        begin(cluster, [0, 1, 2])
        for daemon in cluster.daemons:
            daemon.pause()
        for daemon in cluster.daemons:
            daemon.kill()
        cluster.daemons[0].wipe()
        for daemon in cluster.daemons:
            daemon.start()
        await_waits(cluster, blank=0)
        command = "server", "lost-disk", "--dir", cluster.pod.dir
        assert "--confirm" in tenure(*command, 0, check=False, input="").stderr
        assert "no server 9" in tenure(*command, 9, "--confirm", check=False).stderr
        cluster.start_clients()
        cluster.await_writes(lost=[0])
        cluster.stop_clients()
        await_sets(cluster, [0, 1, 2])
        expect_every_write(cluster)


def expect_refusal(cluster, *change):
    refusal = cluster.pod.cli("shards", "--force", *change, check=False)
    assert refusal.returncode == 1 and "add --daemons-stopped" in refusal.stderr


def test_a_drained_members_process_does_not_stand_for_the_operators_word(make_pod, tmp_path):
    with Cluster(make_pod, tmp_path) as cluster:
        begin(cluster, [3, 4])
        tenure("server", "drain", "--dir", cluster.pod.dir, 4, "--force")
        await_sets(cluster, [3, 4])
        cluster.pod.processes[3].kill()
        eventually(
            lambda: not cluster.pod.status().servers[3].process_up, "the pod has missed the process"
        )
        expect_refusal(cluster, "0=2", "--reset")
        expect_refusal(cluster, "0=4")


def test_a_reset_beside_members_out_of_reach_needs_the_operators_word(make_pod, tmp_path):
    with Cluster(make_pod, tmp_path) as cluster:
        begin(cluster, [3, 4])
        for server in 3, 4:
            cluster.pod.processes[server].kill()
        eventually(
            lambda: not any(one.process_up for one in cluster.pod.status().servers[3:]),
            "the pod has missed both processes",
        )
        expect_refusal(cluster, "0=2", "--reset")
        expect_refusal(cluster, "0=3", "--reset")
        expect_refusal(cluster, "0=3")
        expect_every_write(cluster)

        for server in 3, 4:
            cluster.daemons[server].kill()
        cluster.daemons[2].kill()
        shutil.rmtree(cluster.daemons[2].dir)
        shutil.copytree(cluster.daemons[3].dir, cluster.daemons[2].dir)
        cluster.daemons[2].start()
        cluster.pod.cli("shards", f"{EVERY_SHARD}=2", "--force", "--reset", "--daemons-stopped")
        cluster.pod.cli("shards", f"{EVERY_SHARD}=0,1,2")
        await_sets(cluster, [0, 1, 2])
        expect_every_write(cluster)


def test_a_disk_that_turns_up_after_a_reset_keeps_its_writes(make_pod, tmp_path):
    with Cluster(make_pod, tmp_path) as cluster:
        begin(cluster, [0, 1, 2])
        cluster.daemons[0].kill()
        write_all(cluster, "given up")
        await_sets(cluster, [1, 2])
        for daemon in cluster.daemons[1:3]:
            daemon.pause()
        for daemon in cluster.daemons[1:3]:
            daemon.kill()
        cluster.daemons[0].start()
        reset = "shards", f"{EVERY_SHARD}=0", "--force", "--reset"
        eventually(lambda: cluster.pod.cli(*reset, check=False).returncode == 0, "it is reset")
        cluster.pod.cli("shards", f"{EVERY_SHARD}=0,1,3")
        write_all(cluster, "later")
        cluster.daemons[0].kill()
        cluster.daemons[0].start()
        write_all(cluster, "under a later token")

        for daemon in cluster.daemons[1:3]:
            daemon.start()
        await_sets(cluster, [0, 1, 3])
        for daemon in cluster.daemons[1:3]:
            log = cluster.pod.dir / f"kv-{cluster.daemons.index(daemon)}.log"
            eventually(
                lambda: log.read_text().count("`spared`") >= len(SHARDS), "each copy is set aside"
            )
            eventually(lambda: spared_in(daemon) == {key: "given up" for key in KEYS}, "it is kept")
