# A long timeout left the followers of a cut leader without news

**Showed.** With a timeout of 3 s and a heartbeat of 10 ms, the followers of a leader whose messages were cut never heard of another cell's new leader.

**Found by** a model's test of liveness at 4e677a79.

**Cause.** `Prober::ignores` forgot a probe 32 beats after it was sent, which was before its deadline. So nobody turned to mail.

**Fix.** The 32 beats count from the deadline, if that is later. The test is `RingTest.ASingleProbeCountsAsIgnoredHoweverManyBeatsTheTimeoutHas`.

**Cost.** None.
