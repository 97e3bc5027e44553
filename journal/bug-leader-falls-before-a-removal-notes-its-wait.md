# A leader falls before a removal notes its wait

**Showed.** As [before](bug-new-leader-forgets-that-a-removal-must-wait.md), but the leader was killed just after it had refused the list. The primary asked again 4 s later, and the server was gone.
So it was when the map had its note, but the pod then stood still for longer than the wait.

**Found by** two testers who attacked the wait for a refused list.

**Cause.** No log has the refused list. For about a timeout only that leader knows of it, and the map's note lapses by the clock.

**Fix.** **Open.** To make each removal wait for leaders that are old enough [stops it while they change](bug-removal-waits-again-with-each-leader.md). Two ways are left to try.
The leader could hold the request until the map has its note, so that the asker sends it to the next one. Or removals could wait from their start, so that no list is refused before the last step.

**Test.** `tests/defects/leader-falls-before-a-removal-notes-its-wait`, which is expected to fail.
