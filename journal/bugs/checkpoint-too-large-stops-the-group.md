# A checkpoint that was larger than one write stopped its group

**Showed.** A group of a million shards, with sets, values decided at once and a failover of them all, settled nothing more.

**Found by** the separate reviews of 0.2.0.

**Cause.** The limits count each part of the state alone, and together they passed 32 MiB. Every memory refused the write, and the record stayed in flight.

**Fix.** A checkpoint that does not fit is put off, and tried again after each seal. What has not settled is the part that can be too much, so meanwhile no more is decided at once, and within 64 epochs all of it has settled.

**Test.** `LargeState.ACheckpointThatDoesNotFitInOneWriteWaitsUntilItDoes`.

**Cost.** In such a group, proposals at once are UNAVAILABLE until the checkpoint has been written.
