# A checkpoint that misplaced itself kept a leader searching

**Showed.** A record with a sound checksum held a checkpoint at position 900, whose index gave its position as nearly 2^64. A leader took it over. Its scrub, and a read of an old epoch, then searched back from there, with millions of reads that failed at once.

**Found by** the fuzzer of nodes. No process writes such a record.

**Cause.** A search took a checkpoint only if its index ended with its own position. A replay took any.

**Fix.** One rule for both, and for a recovery: `parse_checkpoint_at`. A log with any other checkpoint makes no sense, and is not led.

**Test.** `CampaignTest.ACheckpointThatPlacesItselfElsewhereMakesNoSense`.

**Cost.** None.
