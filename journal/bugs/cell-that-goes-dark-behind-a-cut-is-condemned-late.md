# A cell that goes dark behind a cut is condemned late

**Open.**

**Showed.** A cell that is cut from the next, and later loses all its processes and memories, keeps its shards for 21 timeouts.

**Found by** a model's reading of `Rescue::may_judge` at d9f2a862. `DISABLED_CellBehindACut` stages it.

**Cause.** Its judge hears of it only through others, perhaps only through its own followers, and waits for as long as their news may take.

**Tried.** Without that rule the indirect probes decide, and the verdict comes within 6 timeouts. But where only the judge's followers hear the cell, it is then condemned again and again,
and `CutFromACell.ALeaderDoesNotBuryItAgainAndAgainWhileItsFollowersHearIt` fails. Counting the wait from the victim's last return did not help. A late verdict is the lesser harm, so the rule stays.
