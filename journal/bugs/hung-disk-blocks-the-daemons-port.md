# A hung disk filled its daemon with callers

**Showed.** A daemon whose disk hung soon accepted no connection, and the idle volumes of which it was the primary hung with it.

**Found by** the separate reviews of 0.2.0.

**Cause.** Each try to bring its copies back left a thread behind the copy's mutex, until all places were taken.

**Fix.** A request that has queued for a second is refused. TCP's probes free the place of a peer that has vanished within a minute.

**Test.** `test_callers_do_not_pile_up_behind_a_disk_that_hangs`.
