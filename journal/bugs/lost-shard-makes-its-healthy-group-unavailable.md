# A lost shard made its healthy group unavailable

**Showed.** After a recovery had lost a created shard, a call that named it was `UNAVAILABLE` for every shard of its group, until that process restarted.

**Found by** a model's test of failovers at 4e677a79.

**Cause.** A process keeps the highest number of rows that it has heard of. It let the call through, and the leader dropped it.

**Fix.** It forgets that number when the group's watermark shows a new branch, and asks again.

**Test.** `test_a_process_forgets_a_created_shard_that_a_recovery_has_lost`.

**Cost.** One look-up for each created shard that a call names.
