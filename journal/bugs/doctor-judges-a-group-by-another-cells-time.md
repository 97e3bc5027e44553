# `doctor` judged a group by another cell's time

**Showed.** With one cell's clocks seconds wrong, `doctor` and `status` called groups "not settling" that sealed every epoch at their own ticks, and said that the pod had nothing to spare.

**Found by** a review of [the fix for clients](client-goes-by-the-clocks-of-its-servers-cell.md).

**Cause.** A group's newest epoch was compared with the time of most cells, or in a tie with that of the cell that answered.

**Fix.** It is compared with the group's own time, if that is earlier. A group that keeps up with it is deciding, and `doctor` says by how much the cells' clocks differ. That is still critical.

**Test.** `Diagnosis.JudgesAGroupByTheTimeOfItsOwnCell`.
