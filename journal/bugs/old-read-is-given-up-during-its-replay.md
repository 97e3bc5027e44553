# A read of an old epoch was given up during its replay

**Found by** `tests/aged/real-pod` at 6b0a3bfc.

**Showed.** In a healthy pod on a crowded machine, one of 300 reads of old epochs was `UNAVAILABLE` after 1.5 s, which was that pod's patience. The median took 0.6 s.

**Cause.** By reading, since that run kept no trace. A leader tells a caller to wait on while its memories are slow to yield a segment. It stopped doing so once it had the segment, however long the replay then took.

**Fix.** The replay counts as part of that wait.

**Test.** `HistoryReaderTest.SlicesASegmentByTimeAndFinishesItThoughWatchesGoToTheFront`.

**Cost.** None.
