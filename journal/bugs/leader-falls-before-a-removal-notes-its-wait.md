# A leader falls before a removal notes its wait

**Showed.** As [before](new-leader-forgets-that-a-removal-must-wait.md), but the leader was killed just after it had refused the list. The primary asked again 4 s later, and the server was gone.
So it was when the map had its note, but the pod then stood still for longer than the wait.

**Found by** two separate reviews that attacked the wait for a refused list.

**Cause.** No log has the refused list. For about a timeout only that leader knows of it, and the map's note lapses by the clock.

**Fix.** The list is not refused. While a server is merely leaving, it goes into the group's log, and holds the removal up as any set does. Only a map that notes the removal's last step bars it.
A leader then holds the request and reports the shard, so the step is taken back and the list decided. The memory of refused lists and both waits of 30 timeouts are gone, and with them the earlier fixes of this kind.

No clock is needed. A server is removed only from a map that bars such lists, after each group has sealed by that map and has reported no last copy. A later leader finds that map's version in the log.
A list that no log has taken was never answered, and is as one that is still on its way. [No pod can heed those](../../docs/shards.md#the-last-copy).

**Test.** `LeavingPrimary.*`, `LastStep*.*`, `AnyMoment.*`, `LastCopiesTest.APrimaryIsRefusedOnlyOnceItsCopiesAreRemoved`.

**Cost.** A removal takes one more version of the map, so about an epoch and a timeout more. A primary that keeps only leavers holds it up until it adds another copy, or an operator steps in.
In format 1 such a list [calls the removal off](leaving-primary-cannot-drop-its-peer-before-the-upgrade.md). Maps of format 2 have one field less.
