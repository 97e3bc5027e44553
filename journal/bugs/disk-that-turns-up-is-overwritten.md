# A disk that turned up after a reset was overwritten

**Showed.** A reset gave up the writes of two disks that were thought to be lost. When those returned, one was filled and the other erased. Only the block device tried to spare such a file.

**Found by** reading the library, after a model's tests had shown it in the block device at 9247dd15.

**Cause.** Nothing recorded that a shard had gone on without some acknowledged writes, so any copy outside the set passed for a stale one.

**Fix.** Stamps carry a mark of the shard's history. A copy of another history is set aside, or left alone if its store cannot do that ([the design](../no-guesses.md)).

**Tests.** `WritesThatAResetGaveUpAreSetAside`, `WritesOfDisksThatWereCalledLostAreSetAside` and `test_a_disk_that_turns_up_after_a_reset_keeps_its_writes`.
