# The simulated operator never ends a doubt

**Mended.** It was in the simulator only.

**Showed.** `--kind shards`, seeds 941038259 at 4e677a79 and 950006353 at 2700e591: "shard 0 in epoch 473 has no live primary".

**Cause.** After a recovery the shards rightly wait for an operator's word. The simulator sent it through a random process, which rejected it if it had not heard of a created shard.
The simulator then had that process find the shard, and at the next heartbeat tried another random process. With `failover = "tick"` and long heartbeats, the pod was declared to be at rest after three tries.
The real API finds the shards first, within the same call.

**Fix.** The simulated operator does so too. No check has changed.

**Test.** `CreatedBeforeALoss.TheOperatorsWordGoesThroughAProcessThatHasNotHeardOfIt`.
