"""What the store's clients see under faults is linearizable, and is not once the fence is out."""

import random

from cluster import BUILD, KEYS, SHARDS, Cluster, shard_of
from local_pod import eventually


def faults_of(cluster):
    """Each takes the server that it hits."""
    daemons, processes = cluster.daemons, cluster.pod.processes
    return {
        "daemon killed": cluster.killed,
        "server killed": lambda one: cluster.killed(one, with_process=True),
        "disk blank": lambda one: cluster.killed(one, blank=True),
        "daemon paused": lambda one: cluster.paused(daemons[one]),
        "process paused": lambda one: cluster.paused(processes[one]),
        "both paused": lambda one: cluster.paused(daemons[one], processes[one]),
        "cut off": lambda one: cluster.cut(lambda *ends: one in ends),
        "unheard": lambda one: cluster.cut(lambda sender, _: sender == one),
    }


def test_the_history_is_linearizable(make_pod, tmp_path):
    draw = random.Random(1)
    with Cluster(make_pod, tmp_path) as cluster:
        cluster.start_clients()
        cluster.await_full_sets()
        for name, fault in faults_of(cluster).items():
            victim = cluster.primary_of(draw.choice(SHARDS))
            print(f"{name}: server {victim}")
            with fault(victim):
                cluster.await_writes()
            cluster.await_full_sets()

        print("back blank before it is missed, while another member is paused")
        victim, other = cluster.client.candidates([0])[0][:2]
        with cluster.paused(cluster.daemons[other]), cluster.killed(victim, blank=True):
            pass
        cluster.await_full_sets()

        print("every daemon killed, and one disk blank")
        for daemon in cluster.daemons:
            daemon.kill()
        blank = cluster.client.candidates([0])[0][0]
        cluster.daemons[blank].wipe()
        for daemon in cluster.daemons:
            daemon.start()
        cluster.await_writes(lost=[blank])
        cluster.await_full_sets()

        cluster.stop_clients()
        for key in KEYS:
            cluster.call_in_time(cluster.new_client(), key)
        print(sum(map(len, [*cluster.reads.values(), *cluster.writes.values()])), "calls")
        assert all(daemon.running() for daemon in cluster.daemons)
        assert not cluster.violations()


def outlive_a_failover(cluster, attempt):
    """A primary's process is paused, so its daemon never hears that the shard has moved. One client
    stays with that daemon, and another goes to the new primary. Returns what the check finds."""
    key, neighbour = [key for key in KEYS if shard_of(key) == 0]
    loyal, other = cluster.new_client(), cluster.new_client()
    cluster.await_homes()
    cluster.call_in_time(loyal, key, f"old {attempt}")
    old = loyal.primaries[0]
    with cluster.paused(cluster.pod.processes[old]):
        eventually(lambda: cluster.primary_of(0) != old, "the shard has failed over")
        other.primaries[0] = cluster.primary_of(0)
        cluster.call_in_time(other, key, f"new {attempt}")
        cluster.call_in_time(loyal, neighbour, f"late {attempt}")
        cluster.call_in_time(loyal, key)
    return cluster.violations()


def test_a_deposed_primary_answers_nothing(make_pod, tmp_path):
    with Cluster(make_pod, tmp_path) as cluster:
        assert not any(outlive_a_failover(cluster, attempt) for attempt in range(3))


def test_without_the_fence_it_does_and_the_check_fails(make_pod, tmp_path):
    """The old primary also steps down if the new one has reached it, as when the pod is slow."""
    with Cluster(make_pod, tmp_path, BUILD / "tests/kv") as cluster:
        assert any(outlive_a_failover(cluster, attempt) for attempt in range(20))
