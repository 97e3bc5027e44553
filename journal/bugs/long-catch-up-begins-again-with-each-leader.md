# A long catch-up began again with each leader

**Showed.** A member that had missed much of the log never caught up, if leaders changed faster than that could be copied.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** It got no record until it had caught up, and only a record says how far a memory has come.

**Fix.** A lag of more than 4 MiB becomes part of its gap. It takes records at once, and each saves the progress of the fill.

**Test.** `LongLag`, in `tests/consensus/long_lag_test.cc`.

**Cost.** A memory has one gap, so one that had another already copies again what lies between the two.
