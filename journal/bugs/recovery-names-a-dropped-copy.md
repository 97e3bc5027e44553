# After a recovery, a copy that had been dropped dropped the only good one

**Showed.** The set was {P, X}, and P dropped X. A recovery, or a restore, lost that record. X was named, and its ordinary `SetCandidates`, which dropped P, was decided.

**Found by** the separate reviews of 0.2.0.

**Cause.** The pod said that the set was in doubt, in `GetCandidates`, and held nobody to it.

**Fix.** A set is in doubt from a loss until its next change, and a primary can make that change only by repeating `lost_through`. An operator's `--force` does it too.
The verdict is `REFUSED`, which clients already know. X is named [only if a client proposes it](recovery-names-a-copy-that-needs-no-other.md).

**Test.** `Sets.AfterALossOnlyAPrimaryThatKnowsOfItChangesASet`. `test_a_backup_has_the_sets` follows both ways out on a restored pod.

**Cost.** A data path that does not repeat `lost_through` stops after a loss, until an operator names the copies. After a loss, a checkpoint of format 2 has a byte more for each shard.
