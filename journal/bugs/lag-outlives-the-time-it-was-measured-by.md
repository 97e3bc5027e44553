# A lag outlived the time that it was measured by

**Showed.** A server's time had been ahead, and fell. For 5 s more, tables with a backlog answered, also at healthy servers, though they were up to 64 epochs behind.

**Found by** a separate review that attacked the fix for servers that are not ready.

**Cause.** A process kept by how much a group was behind its time, and went on telling that beside the new time.

**Fix.** It takes off what its time has fallen since.

**Test.** `CellAhead.ExcusesNoLatenessByATimeThatItHasLeft`.
