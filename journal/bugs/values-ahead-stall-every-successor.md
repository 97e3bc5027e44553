# Values that were decided ahead stalled every successor

**Showed.** A writer had 42,000 shards decided at once for 60 epochs, and the leader was killed. Four healthy servers were declared dead, and groups fell ever further behind.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A takeover applied a group's checkpoint and all that follows it as the last byte arrived, so often for every group in one step. A read of history did so for a segment.

**Fix.** Both apply 256 KiB at a time, and count it as effort. A checkpoint is still restored whole, but in the order of its table, which is several times cheaper.

**Test.** `ValuesAhead.AreTakenOverASliceAtATime`, `Ledger.RecallsASliceAtATimeAndBeginsAgainAfterAnotherSegment`.

**Cost.** The takeover of a group with a long tail takes a few steps more.
