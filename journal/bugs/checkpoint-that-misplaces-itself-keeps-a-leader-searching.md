# A checkpoint that misplaced itself kept a leader searching

**Showed.** A record with a sound checksum held a checkpoint at position 900, whose index gave its position as nearly 2^64. A leader took it over. Its scrub, and a read of an old epoch, then searched back from there, with millions of reads that failed at once.

**Found by** the fuzzer of nodes. No process writes such a record.

**Cause.** A search took a checkpoint only if its index ended with its own position. A replay took any.

**Fix.** One rule for both, and for a recovery: `parse_checkpoint_at`. A log with any other checkpoint makes no sense, and is not led.

**Test.** `CampaignTest.ACheckpointThatPlacesItselfElsewhereMakesNoSense`.

**Cost.** None.

**What is no bug.** A record that is forged whole, with a far position and an index that agrees, is taken for the end of a long log whose history is lost. A search for that is as long as the log claims to be.
It takes one read at a time, and records are decided meanwhile (`CampaignTest.ACheckpointThatIsForgedFarAheadHoldsUpOnlyOldReads`). No fault makes such a record, and whoever can forge one can forge decisions too, against which nothing is promised.
