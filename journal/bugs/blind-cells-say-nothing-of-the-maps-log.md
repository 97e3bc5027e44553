# Blind cells said nothing of the map's log

**Showed.** With one memory left in each of two cells, `tenure doctor` named the groups, and never said that the pod map's log had no quorum.

**Found by** a separate check on real pods.

**Cause.** A process that cannot read its board, and whose asks have to wait, leaves the map's upkeep to others. Only a pod of one cell was exempt.

**Fix.** The first cell goes on with it while most of its memories do not answer at all.

**Wrong guess.** The first cell went on whenever it was blind. Where all memories were merely late, its takeovers then took longer: a crash loop left the group four or more epochs behind in 4 of 30 seeds, and in none before.

**Test.** `TwoBlindCells.StillReportOnTheMapsLog`.

**What is left.** If all processes of the first cell are dead and every other cell is blind, nobody reports.
