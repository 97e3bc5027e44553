# A daemon's former state returns

**How it showed.** `test_a_storage_daemons_state_and_deaths_show_everywhere` failed once on a crowded machine. The daemon's own process had one verdict, undone, and `tenure history` listed something else.
The test did not keep that list, so the cause below was found by reading, and is not proved to be that run's.

**Cause.** Since [rounds](../rounds.md), signs are compared in whole jiffies of 100 µs, and the later arrival wins a tie. A beat and a daemon's call in one step give two signs a nanosecond apart.
A late copy of the first then brings the daemon's former state back, and a witness records a second death.

**Fix.** A sign with a new state of the daemon is stamped in the next jiffy, and a row is never older than its judge's sign.

**Test.** `MembershipTest.ADaemonsFormerStateNeverReturnsThoughBothSignsAreOfOneMoment`.

**Again, with pulses.** The pulse thread repeats the old beat, under new stamps, until the step that has changed it hands it the new one. A witness then saw the new run of a daemon, the old one, and the new one again.
Tokens kept that safe, but it is a needless failover. No stamp can order the two, so `DaemonSign` now counts its changes, and the extra jiffy is gone. `MembershipTest.ADaemonsFormerRunNeverReturnsUnderALaterStamp` has it.
