# Proposals for many epochs made a failover too large to write

**Showed.** With proposals held for 65,000 shards in 59 epochs, the last process never settled another epoch.

**Found by** a model's test of the guards at 4e677a79.

**Cause.** A view pinned every held proposal of every orphan, for each epoch in reach. That was 38 MB, and hosts refuse a write over 32 MiB.

**Fix.** A view pins only an orphan's first open instance, which is the only one that the rule reads. A group has at most 2^20 shards, so the pins fit. No record decides anything else than before.

**Test.** `FailoverTest.PinsOnlyTheInstanceThatAnOrphanCanBeGiven`.

**Cost.** None.
