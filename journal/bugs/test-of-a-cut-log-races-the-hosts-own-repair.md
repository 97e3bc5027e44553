# The test of a cut log raced the host's own repair

**Showed.** `Reads.WhatIsCutOffARunningHostsLogIsALossUntilItIsWrittenAgain` found no loss after it had cut the log: once in CI under TSan, and in about 6 of 100 runs on two crowded cores.

**Found by** `tsan-disk`.

**Cause.** The test was wrong. It cut the log a second time while the journal still had the bytes with which it had mended the first cut. The host then writes those again by itself, and rightly has no loss. The test passed only if it looked first.

**Fix.** Each of the two cases begins with a new journal. Each still cuts twice, and requires that both cuts are noticed.

**Test.** The same.
