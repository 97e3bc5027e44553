"""Watches, straight from the API. `LocalPod.watch` fails on any gap or repeat."""

import itertools

import grpc
import tenure_pb2 as pb
from local_pod import values_of
from traffic import traffic


def tables(pod, stream, through, groups=None):
    """Follows a watch up to an epoch. Returns what it gives to be each epoch's values."""
    latest = {}
    by_epoch = {}
    unfinished = set(groups or pod.groups)
    for settled in stream:
        assert {shard % len(pod.groups) for shard in settled.shards} <= {settled.group}
        values = latest.setdefault(settled.group, {})
        values.update(zip(settled.shards, values_of(settled), strict=True))
        if settled.epoch <= through:
            by_epoch.setdefault(settled.epoch, {}).update(values)
        if settled.epoch >= through:
            unfinished.discard(settled.group)
        if not unfinished:
            return by_epoch
    raise AssertionError("the watch ended")


def agree_with_reads(pod, by_epoch, shards):
    for epoch, table in by_epoch.items():
        assert table == dict(zip(shards, pod.decided(epoch, shards)))


def test_a_watch_agrees_with_reads_while_leaders_die(make_pod):
    pod = make_pod(servers=12, racks=6)
    first = pod.epoch_now()
    stream = pod.watch(via=11, from_epoch=first)
    head = next(stream)
    with traffic(pod):
        for process in pod.processes[:8]:
            process.kill()
            pod.settles(via=11)
    by_epoch = tables(pod, itertools.chain([head], stream), through=pod.epoch_now())
    assert min(by_epoch) == first
    pod.restart_dead()
    agree_with_reads(pod, by_epoch, pod.shards)


def test_a_watch_of_some_groups_from_an_old_epoch(pod):
    for primary in pod.servers:
        last, _ = pod.move(pod.shards[primary::3], primary)
    pod.restart_processes()
    by_epoch = tables(pod, pod.watch(from_epoch=2, groups=[1, 3]), last + 3, groups=[1, 3])
    assert sorted(by_epoch) == list(range(2, last + 4))
    agree_with_reads(pod, by_epoch, [shard for shard in pod.shards if shard % 5 in (1, 3)])


def test_a_watch_begins_at_the_newest_epoch_or_waits_for_a_later_one(pod):
    epoch, _ = pod.move([0], primary=1)
    newest = next(pod.watch(groups=[0]))
    assert newest.epoch >= epoch and sorted(newest.shards) == list(pod.shards[::5])
    later = next(pod.watch(groups=[0], from_epoch=newest.epoch + 5))
    assert later.epoch == newest.epoch + 5 and sorted(later.shards) == list(pod.shards[::5])


def test_a_watch_that_resumes_is_sent_the_changes_since(pod):
    epoch, value = pod.move([5], primary=1)
    settled = next(pod.watch(groups=[0], resume_after=[epoch - 1]))
    assert settled.epoch == epoch and dict(zip(settled.shards, values_of(settled)))[5] == value


def test_a_server_sees_only_what_it_holds_gains_or_loses(pod):
    first, _ = pod.move(pod.shards[:20], primary=1)
    pod.move(pod.shards[10:30], primary=2)
    last, _ = pod.move(pod.shards[15:40], primary=1)
    by_epoch = tables(pod, pod.watch(from_epoch=first, primary=1), through=last)

    ever_held = {shard for shard, value in enumerate(pod.decided(first - 1)) if value[0] == 1}
    for epoch, table in sorted(by_epoch.items()):
        held = {shard: value for shard, value in enumerate(pod.decided(epoch)) if value[0] == 1}
        ever_held |= held.keys()
        assert {shard: value for shard, value in table.items() if value[0] == 1} == held
        assert table.keys() <= ever_held


def test_a_watcher_that_stops_reading_holds_nothing_up_and_loses_nothing(make_pod):
    # Some 25 MB, which is more than the buffers on the way hold, and too much for the ledger.
    pod = make_pod(shards=65_536)
    stream = pod.call("Watch", pb.WatchRequest(from_epoch=1))
    responses = itertools.chain([next(stream)], stream)
    changes = pb.ProposeRequest(shards=pod.shards, primaries=[1] * len(pod.shards))
    tags = {}

    def changes_every_shard(epoch):
        changes.epoch = epoch
        changes.tags[:] = [2**31 + changes.epoch] * len(pod.shards)
        answers = pod.call("Propose", changes)
        if set(answers.tags) == {changes.tags[0]}:
            tags[changes.epoch] = changes.tags[0]
        return changes.epoch in tags

    for _ in range(40):
        pod.in_time(changes_every_shard)

    last = dict.fromkeys(pod.groups, 0)
    while min(last.values()) < max(tags):
        try:
            response = next(responses)
        except grpc.RpcError as error:
            assert error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
            resume = pb.WatchRequest(groups=list(last), resume_after=list(last.values()))
            responses = pod.call("Watch", resume)
            continue
        for settled in response.settled:
            assert settled.epoch == last[settled.group] + 1
            last[settled.group] = settled.epoch
            if settled.epoch in tags:
                shards = pod.shards[settled.group :: len(pod.groups)]
                assert list(settled.tags) == [tags[settled.epoch]] * len(shards)
