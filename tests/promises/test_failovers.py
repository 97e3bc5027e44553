"""Failovers ahead of the tick, straight from the API. The faults are such that no tick can race."""

import pytest
import tenure_pb2 as pb
from local_pod import eventually, values_of

SHARD = 0
VICTIM = 4  # It leads nothing.


def watch_early(pod, **fields):
    """Yields ("failover" or "settled", epoch, the shard's value if it is listed)."""
    for response in pod.call("Watch", pb.WatchRequest(groups=[0], early=True, **fields)):
        for kind, all_news in (("failover", response.failovers), ("settled", response.settled)):
            for news in all_news:
                yield kind, news.epoch, dict(zip(news.shards, values_of(news))).get(SHARD)


def test_a_quick_restart_brings_a_new_token_and_an_early_read_has_it(make_pod):
    pod = make_pod(heartbeat_ms=20, timeout_ms=5000)
    pod.move([SHARD], VICTIM)
    stream = watch_early(pod, primary=VICTIM, onlooker=True)
    _, before, _ = next(stream)
    # Otherwise they would see the exit, and not wait for the restart.
    others = [process for process in pod.processes if process is not pod.processes[VICTIM]]
    for process in others:
        process.pause()
    pod.processes[VICTIM].kill()
    pod.processes[VICTIM].start()
    eventually(lambda: pod.call("Ping", pb.PingRequest(), via=VICTIM).ready, "it beats again")
    for process in others:
        process.resume()
    _, epoch, value = next(news for news in stream if news[0] == "failover" and news[2])
    assert epoch > before and value == (VICTIM, 0)

    answers = pod.call("Read", pb.ReadRequest(shards=[SHARD], early=True))
    assert answers.epochs[0] >= epoch and values_of(answers) == [value]
    assert pod.decided(epoch, [SHARD]) == [value]


@pytest.mark.parametrize("failover, told_by", [("early", "failover"), ("tick", "settled")])
def test_a_dead_primary_that_a_seal_installs_is_replaced_as_the_pod_is_set(
    make_pod, failover, told_by
):
    pod = make_pod(failover=failover, epoch_ms=500)
    installed = pod.epoch_now() + 6
    dead = (VICTIM, pod.fresh_tag())
    assert values_of(pod.propose(installed, {SHARD: dead}, at_once=True)) == [dead]
    stream = watch_early(pod, from_epoch=installed)
    pod.processes[VICTIM].kill()
    assert next(stream) == ("settled", installed, dead)
    kind, epoch, (primary, tag) = next(news for news in stream if news[2])
    assert (kind, epoch, tag) == (told_by, installed + 1, 0) and primary != VICTIM
