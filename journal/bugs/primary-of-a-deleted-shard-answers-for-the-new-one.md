# The primary of a deleted shard answered for the new one

**Found by** a model's test of the replica library at 9247dd15.

**Showed.** The processes of a shard's homes died. It was deleted, and created again elsewhere. For up to 5 s its last primary read the deleted data, and acknowledged writes that the new shard lacked.

**Cause.** A call named only a number, and the new shard's primary fenced only its own members.

**Fix.** A call may name a `born`, and both examples do. For calls that do not, the first primary of a reused number fences every server before it serves. [The design](../identity.md) has the options.

**What is left.** A call without `born` can still reach the deleted shard if none of its copies hears from the pod or from the new primary. Those copies cannot tell that from a pod that is down, and must serve on.

**Tests.** `ReplicaScript.ADeletedShardsPrimaryAnswersNothingForTheNext`, `ReplicaCalls.OneThatNamesAnotherBirthIsTurnedAway`, `test_a_deleted_shards_primary_answers_nothing_for_the_next`, and the simulator's `CallPassesToNextShard`.
