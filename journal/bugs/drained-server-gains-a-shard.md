# A drained server gained a shard

**Found by** a model that put 4e677a79 into production by its documents.

**Showed.** A failover gave a shard to a server that an operator had been told may be stopped.

**Cause.** A drained server was the last resort of views and seals.

**Fix.** `Loads::view`, from which every taker comes, counts it as dead though not as gone. By rule 2 it still gets a shard anew that it holds when it restarts.
A server that is leaving stays the last resort, since a removal waits for it to hand a last copy on.

**Test.** `OneSet.ADrainedServerGainsNoShardEvenAsTheLastResort`, `OneSet.ADrainedServerThatRestartsGetsItsOwnShardAnew`, and the planted bug `kDrainedIsLastResort`.

**Cost.** A shard whose only live candidates are drained has no primary until one is undrained.
