# A restored pod served old copies, since it lacked servers that had been added

**Showed.** A shard moved to servers that were added after the backup. The restored pod served a stale copy, and the good ones were erased once their servers were added again.

**Found by** a model's test of restores at 9247dd15.

**Cause.** A takeover in doubt asks every server of the restored map, which is as old as the backup.

**Fix.** Each stamp has the highest id among its shard's servers, and the takeover waits while the pod lacks that one ([the design](../no-guesses.md)).

**Tests.** `ARestoredPodWaitsForAServerThatWasAdded` with the planted bug `RestoreForgetsServers`.
