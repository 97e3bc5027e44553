# Silence ended the removal of a group's one survivor

**Showed.** A group was recovered from one memory of its own cell. Before the others had copied it, that server was told to leave, and then fell silent. After `replace_after_ms` it was removed, and 18 of 37 noted epochs were gone. In format 1 the same befell a former cell.

**Found by** a separate review that attacked [the fix for former cells](long-silence-ends-a-removal-that-loses-history.md).

**Cause.** A group named only the memories of other cells as those that it may have to copy from. And a map of format 1 cannot note who was up.

**Fix.** A group that lacks history also names the leaving memories of its own cell that are silent, or were within `patience`.
In format 1 a running server is not told to leave while a group names it, or while it is among a minority of members that have all history.

**Cost.** Such a removal may wait for an operator, and in format 1 it is refused until the copy ends, the pod is upgraded, or the memory host is stopped. No format changed.

**Test.** `LeavingSurvivor.*`, `ChangesInFormat1.NoRunningServerIsRemovedWhileAGroupCopiesFromIt`, `ChangesInFormat1.NorOneOfTheFewMembersThatHaveAllHistory`.

**Still open:** `removal-in-format-1-outruns-a-recovery`. In format 1 the same loss can follow if the recovery comes after the server was told to leave.
That map cannot note who was up, or whose removal [was forced](removal-of-a-down-server-gives-up-history.md), so a wait for every silent server would keep a dead machine for ever.
