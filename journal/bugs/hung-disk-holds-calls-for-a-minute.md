# A disk that hung held calls for a minute

**Showed.** Of five memories one host hung, another's syncs hung, and a third died with the leader. Calls with no deadline waited a minute for their `UNAVAILABLE`.

**Found by** the promise check.

**Cause.** `GroupState::has_slow_disk` had a rule of its own for which memories work. It took a sync that had not ended for a slow one, though the memory counted as absent everywhere else.

**Fix.** It asks `is_absent`, as the rest do.

**Test.** `StaleMeasures.ADiskPutsNoCallOffWhileItCountsAsHung`, and `StaleMeasures.DisksThatProveSlowAndNotHungPutCallsOff` for the other side.

**Cost.** A disk whose syncs suddenly take over 3 s looks hung until the first has ended. A call that needs it meanwhile is answered `UNAVAILABLE`, and no longer waits.
