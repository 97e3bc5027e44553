# After a power cut, one dead server made a recovery wait for the operator's word

**Showed.** With `durability = "memory"` all lost power, and one server stayed dead. `tenure recover` was refused until the map was restarted with `--map-is-newest`.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A roll call excused only servers that the asker had heard in its run, and all runs were new.

**Fix.** It also excuses a few if most of the map's memories have their files, and those show no newer map. A check that had to wait for the silent serves for one more timeout, or each group would wait again.

**Test.** `Reinstalled.AServerThatAPowerCutHasKilledIsExcusedByTheOthersDisks` and `Reinstalled.OneGroupAfterAnotherWaitsOnlyOnceForASilentServer`.
