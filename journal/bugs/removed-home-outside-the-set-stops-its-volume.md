# A removed home outside the set stopped its volume after a recovery

**Showed.** As [before](removed-home-stops-its-volume-after-a-recovery.md), but an operator had taken that home out of the set.

**Found by** a separate review that attacked that fix.

**Cause.** A takeover in doubt keeps every home with the newest version, and no set may gain a server that is removed.

**Fix.** Such a home is compared, and others are refilled from it, and then it is left out.

**Test.** `test_a_volume_in_doubt_goes_on_from_a_home_that_was_removed[1,2]`.
