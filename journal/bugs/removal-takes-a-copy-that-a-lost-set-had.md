# A removal after a loss takes a copy that only the lost set had

**Problem.** A recovery or a restore takes sets back. A removal or a replacement was refused only if the set in doubt had the server. But the lost records may have added that server and dropped all the others.
It then has the last copy, and the pod let it go without `--force`. A shard that had lost its first set also stopped counting as soon as a primary was proposed for it, which is before its copies have been compared.

**Fix.** While any shard is in doubt, no server goes. `tenure resume` and `replace --force` are the ways on, as they were for the servers of such a set.

**Cost.** Little. Right after a loss nearly every server is a candidate of some shard in doubt. The change shows when only a few are left, and those are the shards whose data path is waiting for a copy.

**Tests.** `RulingsTest.AServerThatASetInDoubtLacksMayHaveItsLastCopy` and `APrimaryDoesNotEndTheDoubtOfAShardThatMayHaveLostItsFirstSet` failed before. The simulator now fails a `Retirement` in a group with a shard in doubt.
It had no such check, and knows nothing of where the data is.
