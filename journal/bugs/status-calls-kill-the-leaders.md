# A burst of Status calls had leader after leader declared dead

**Showed.** 6,000 `Status` calls from a reader had half of a cell declared dead, and moved thousands of shards.

**Found by** the separate reviews of 0.2.0.

**Cause.** Each call made every leader pass over all its shards as the message was read, in no slice. Those that were open were sent to each successor.

**Fix.** Calls that come while the pod is being asked wait for the next beat and share one answer. A leader queues such requests, answers all that are alike with one pass, and counts it as effort. `Vouch` goes the same way.

**Test.** `EveryMethod.*` floods each method, and counts the basic blocks of every step.

**Cost.** A `Status` that overlaps another at the same server takes up to a beat longer.
