# A process that had stood still excused the server that had moved groups

**Showed.** Seven processes were paused while the eighth grew the pod. That one and the new cell went off, and the first cell's disks were lost. The seven woke, and forked a group that had moved.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A roll call excused a silent server that the asker had heard at any time in its run, though it had heard nothing for the time that mattered.

**Fix.** Only a sign counts that came since the asker last stood still, or was cut off from all the others.

**Test.** `Reinstalled.NoSilentServerIsExcusedByAProcessThatHasBeenAway`.
