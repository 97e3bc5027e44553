# A waiting write landed in the next shard of its number

**Found by** a model's reading of the replica library at 9247dd15, and staged at 8629ae68.

**Showed.** A write waited for a second copy while its shard was deleted and created again. The same daemon gained the new shard, and applied and acknowledged the write there.

**Cause.** Calls that wait outlasted a new tenure, whatever its `born`.

**Fix.** They are answered as not for this primary when the `born` changes.

**Tests.** `ReplicaCalls.OneThatWaitsDoesNotPassToTheNextShardOfItsNumber`.
