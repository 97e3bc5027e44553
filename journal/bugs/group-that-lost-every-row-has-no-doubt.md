# A group that had lost every row had no shard in doubt

**Found by** the simulator, in 3 of 1,200 seeds of the kind `forks`. Release 0.5.0 fails seed 253. A change to the fan-out caches shifted the timing of seed 39, which a test runs.

**Showed.** In a pod without sets or lists, a group was recovered from nothing and later grew. Its new shard was recorded as beyond doubt, though no operator had answered for the loss. No wrong answer was shown, since such a pod withholds no shard.

**Cause.** A recovery adds the shards that the table lacks, by the rule for any growth: they are beyond doubt if no shard is in doubt. An empty table has no shard in doubt, so the lost shards themselves came back beyond doubt.

**Fix.** The shards that a recovery adds are always in doubt.

**Test.** Seeds 39 and 253 in `Simulator.SeedsThatOnceFailedPassWithForks`.
