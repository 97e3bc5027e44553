# A removal took the last copy of a shard whose first set it had refused

**Showed.** As [before](removal-takes-a-last-copy-whose-set-it-refused.md), but the shard had only an operator's list so far.

**Found by** a separate review that attacked that fix.

**Cause.** A leader looked only at shards that had sets, and let a set only shrink to servers that are leaving.

**Fix.** A refusal counts for a shard without a set too, and its first set may be of such servers while removals wait.
[A later fix](leader-falls-before-a-removal-notes-its-wait.md) has taken its place.

**Test.** `LeavingPrimary.HoldsARemovalUpThoughItHadNoSetYet`.
