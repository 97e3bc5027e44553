"""Promise 3: once an instance is decided, every read of it returns that value, for ever."""

import tenure_pb2 as pb
from local_pod import outcomes_of
from traffic import traffic


def test_every_server_knows_a_decision_as_soon_as_one_has_reported_it(pod):
    for server in pod.servers:
        epoch, value = pod.move(pod.shards, primary=server, via=server, at_once=server % 2 == 1)
        for reader in pod.servers:
            # The ledger fails an answer of UNDECIDED.
            assert set(pod.decided(epoch, via=reader)) == {value}


def test_the_future_is_undecided(pod):
    pod.settles()
    assert outcomes_of(pod.read(pod.epoch_now() + 1000)) == {pb.OUTCOME_UNDECIDED}


def test_old_epochs_read_the_same_across_many_checkpoints(make_pod):
    pod = make_pod(shards=20_000)
    sample = pod.shards[::97]
    first = pod.decided(1, sample)
    for turn in range(16):
        pod.churn(primary=turn % 5)
    for epoch in range(1, pod.epoch_now() + 1):
        pod.decided(epoch, sample)
    pod.restart_processes()
    assert pod.decided(1, sample, via=3) == first
    pod.read_back(via=4)


def test_epoch_1_reads_the_same_after_every_memory_is_wiped_in_turn(make_pod):
    pod = make_pod(servers=8, racks=4)
    first = pod.decided(1)
    with traffic(pod):
        for memory in pod.memories:
            memory.restart_empty()
            pod.becomes_whole()
    pod.restart_processes()
    assert pod.decided(1) == first
    pod.read_back()


def test_epochs_that_pass_while_every_process_is_dead_are_sealed_as_unchanged(pod):
    pod.move(pod.shards, primary=1)
    for process in pod.processes:
        process.kill()
    # The last to be killed may have failed shards over, up to two epochs ahead.
    outage = pod.epoch_now() + 3
    pod.await_tick(outage + 3)
    pod.processes[0].start()
    assert pod.decided(outage) == pod.decided(outage - 1)
