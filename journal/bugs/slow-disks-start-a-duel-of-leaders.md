# Slow disks started a duel of leaders

**Showed.** Every sync began to take 2 s. Two processes deposed each other six times, and a settled epoch could not be read for 14 s.

**Found by** a model's test of liveness at 4e677a79.

**Cause.** The pre-vote went by the quickest of a disk's last four syncs, so the disks that were stalling the leader passed for quick.

**Fix.** A host also reports the sync that is under way or has just ended, and the pre-vote takes the longer. The tests are `SyncTimer.TellsOfTheFirstSlowSyncAtOnceAndSoonForgetsIt` and `CampaignTest.DeposesNobodyOnDisksThatHaveJustTurnedSlow`.

**Cost.** One number more in a host's info. After one slow sync on most disks, a live leader is safe from challenges for as long again.
