# A stale spare hid a former cell

**Showed.** It was found by reading the code. Any record in a group's present cell let a recovery go on without a former cell that was off, even that of a spare which had died early in the move.

**Found by** an attack on [the fix that reads former cells](recovery-ignores-the-cell-that-a-group-has-left.md).

**Cause.** A record in the present cell was taken to be from after the last move.

**Fix.** Only a log that names the present version of the pod map shows that. The preview checks it. The recovery need not, since it keeps no less than the preview read.

**Cost.** If the map has changed since the survivors' logs end, or is of format 1, which no log names, any cell that is off bars the recovery until `--without-unreadable`.

**Test.** `StaleSpare.*`.
