# Added shards had only removed servers as candidates

**Showed.** Half of the first servers were removed, and `tenure shards --total` succeeded. An eighth of the new shards never got a primary.

**Found by** a separate review of the core.

**Cause.** Candidates are drawn among the first servers. Only a removal checked that each shard keeps one.

**Fix.** Adding shards checks that too. The refusal gives the command that names candidates for the new shards. The draw stays as it is, since every release must make the same.

**Cost.** In such a pod the operator has to name them.

**Test.** `ChangesTest.NoShardIsAddedWhoseCandidatesAreAllDrained`.
