# A lost created shard came back as a plain one

**Showed.** Shard 4 was created, `--total 8` passed over it, and a recovery lost both records. `shard create 4 --lost-through` got `CONFLICT`, and after `resume` a server with none of its data held the number.

**Found by** a model's test of the operator's tools in disasters at 4e677a79.

**Cause.** The recovery adds the map's shards again, and a creation then found the number taken.

**Fix.** It now adds them after the loss, so they are the only rows in which no tenure has ever begun. A creation that names the loss may take such a row while it is withheld. That also covers a `--total` that the operator repeats first. Machines that were replaced after the kept log leave those rows too.

**Rejected.** To let it take any row in doubt: a mistyped number would replace a real shard.

**What is left.** After a second loss before the repair, the plain shard must be deleted first.

**Test.** `LostGrowth.ALostShardIsCreatedAgainInARowThatWasAddedAfterTheKeptLog`.

**Cost.** None. No stored form changes.
