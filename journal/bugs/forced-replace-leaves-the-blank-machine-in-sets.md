# A forced replacement left the blank machine in sets

**Found** by a model's test of the operator's tools at 54c72496.

**Problem.** A dead server was replaced with `--force` while one group had no leader. When that group came back, the blank machine was still in its sets, and became a primary.

**Cause.** A group took a server out of its sets only when the command asked it to, and a forced command did without its answer.

**Fix.** Each log derives the evictions from the map. Before it takes the roster of a map that names a machine which it has not heard of, it takes that server out of every shard that has another copy. A value that was decided at once for the server is final, and stands for its one epoch.

**Test.** `MissedReplacement.IsMadeUpForOnceByAGroupThatHadNoLeader`. The simulator now checks every roster for this.

**Cost.** One more pass over a group's shards for each replacement, and a new kind of record in format 4.
