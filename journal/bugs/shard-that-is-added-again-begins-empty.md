# A shard that was added again after a restore began empty

**Showed.** An operator ran `tenure resume` before `tenure shards --total`. The shards began empty on their first homes, though they had moved and their copies were sound. A created shard that was made again with `--lost-through` on other homes did the same, and so did one whose only good home the pod had excused.

**Found by** a model's test of restores at 9247dd15.

**Cause.** Such a shard has a new set that is not in doubt, so its primary asked only the members.

**Fix.** In a group that has had a loss, a primary asks every home, and every other server that answers, before it begins a shard empty. A copy from before the loss makes it treat the set as in doubt.

**Tests.** `AShardThatIsAddedAgainDoesNotBeginEmpty` with the planted bug `AddedShardAsksNobody`.
