# A daemon acknowledged writes without a server that an operator had added

**Found by** a model's test of the storage daemons at 4e677a79.

**Showed.** A forced set was `DECIDED`. The primary acknowledged a write on its old set, and the added server then gained the shard without that write.

**Cause.** The change reached a daemon on `Serve` only at the next tick, and a daemon that uses the separate calls not at all.

**Fix.** An operator's list or set that adds a server marks the tenure in the table. The leader asks for its release, or else renews it in a seal, and answers the operator only once it has ended. The mark is in checkpoints, so a repeat at the next leader waits too.
The added server may still lack writes from before the answer. Only a primary can know that, and the manual says so.

**Not taken.** Telling the daemon sooner only narrows the gap. Ending the tenure in the change's own record would take the next instance from proposals that are on their way, and would not let the daemon finish its writes.

**Test.** `Served.AnOperatorWhoAddsACopyIsAnsweredOnceThePrimaryHasReleasedTheShard`, `Served.ASealEndsTheTenureOfAPrimaryThatDoesNotReleaseAShardWithANewCopy`, and the planted bug `kAdditionKeepsTenure`.

**Cost.** Such a change costs the shard a takeover. The call waits for the release, or else for a seal. There is a new kind of record, and a new field in seals and in checkpoints.
