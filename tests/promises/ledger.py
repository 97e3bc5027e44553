"""The record of what clients sent and were told, which every answer is checked against."""

import threading
from collections import defaultdict

import tenure_pb2 as pb


class Ledger:
    def __init__(self):
        self._lock = threading.Lock()
        self._proposed = defaultdict(set)  # (shard, primary, tag): the epochs it was proposed for.
        self._decided = defaultdict(dict)  # epoch: shard: (value, when it was first told).
        self._newest = defaultdict(int)  # shard: the newest epoch that anyone has seen settled.
        self._clock = 0

    def before_proposal(self, request):
        with self._lock:
            for entry in zip(request.shards, request.primaries, request.tags):
                self._proposed[entry].add(request.epoch)
        return self.before_call()

    def before_call(self):
        """What the answer to a call that starts now must not be older than."""
        with self._lock:
            self._clock += 1
            return self._clock, self._newest.copy()

    def after_call(self, began, request, answers):
        clock, newest = began
        columns = (answers.outcomes, answers.epochs, answers.primaries, answers.tags)
        with self._lock:
            for shard, outcome, epoch, *value in zip(request.shards, *columns, strict=True):
                if outcome == pb.OUTCOME_UNDECIDED:
                    told = self._decided[request.epoch].get(shard)
                    assert not told or told[1] >= clock, f"{shard}@{epoch} is undecided again"
                if outcome != pb.OUTCOME_DECIDED:
                    continue
                self._decide(shard, epoch, tuple(value))
                if request.epoch == 0:
                    assert epoch >= newest[shard], f"shard {shard}'s newest epoch went back"
                    self._newest[shard] = max(self._newest[shard], epoch)
                else:
                    assert epoch == request.epoch

    def settled(self, epoch, values):
        with self._lock:
            for shard, value in values.items():
                self._decide(shard, epoch, value)
                self._newest[shard] = max(self._newest[shard], epoch)

    def decided(self):
        """The shards of each epoch whose decisions someone has been told."""
        with self._lock:
            return {epoch: list(shards) for epoch, shards in self._decided.items() if shards}

    def _decide(self, shard, epoch, value):
        first, _ = self._decided[epoch].setdefault(shard, (value, self._clock))
        assert value == first, f"{shard}@{epoch} decided both {first} and {value}"
        # The pod's own values have tag 0, and the tests' never do.
        if value[1] != 0:
            epochs = self._proposed.get((shard, *value), ())
            assert any(e <= epoch for e in epochs), f"nobody proposed {value} for {shard}@{epoch}"
