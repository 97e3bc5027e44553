# The wait after a power cut never ended for a group that was moving

**Showed.** Four of a group's five disks came back in its new cell, and its old cell stayed off. Status promised that it would resume after `replace_after_ms`, and it never did.

**Found by** the separate reviews of 0.2.0.

**Cause.** The wait and any vouch lived in a rescuer's state, and a rescuer that reaches no memory of its cell is dropped and made anew about once a second.

**Fix.** They live in the process, by group (`src/consensus/waits.h`). To count from the heirs' own start would also outlast a restart, but would do without a member that has been absent for only a moment.

**Test.** `Waits.ThatOfAPowerCutEndsThoughTheGroupsOldCellNeverReturns`.
