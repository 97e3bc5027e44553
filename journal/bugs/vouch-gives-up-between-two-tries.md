# `vouch` gave up between two processes' tries

**Showed.** After a power cut with one full disk, `tenure vouch` said "Nothing has resumed" within a second, and exited with 1. That was so in 3 of 64 runs of one test, at d9f2a862 too.

**Found by** CI.

**Cause.** Processes take turns at a group that decides nothing. Between two turns it shows neither a leader nor the need for a vouch, and the command took that for a group that its vouch could not help.

**Fix.** A group that has asked for this vouch is awaited until it is led, as the map's log already was.

**Test.** `test_so_does_one_bad_disk_and_doctor_gives_the_command`, which then failed that way in none of 84 runs.

**What is left.** In one of those runs, `doctor` named no vouch, by reading in the same gap. That was [mended later](doctor-names-no-vouch-between-two-tries.md).

**Cost.** Where a vouch does not help after all, the command takes its full 10 s to say so.
