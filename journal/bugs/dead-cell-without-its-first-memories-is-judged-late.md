# A dead cell without its first two memories is judged late

**Showed.** All processes of a cell died, and its first two memories. Its servers kept their shards for 1,157 ms at a timeout of 150. With one memory dead that took 147 ms, and with all of them 192. No answer was wrong.

**Found by** the simulator: `tenure sim --seeds 420018822`. There the shard had no other live candidate, so the pod counted as at rest, and the read-back met the dead primary.
Seed 430070345 ends in the same way at c04dfa54: servers 5 to 8 die, with memories 5 and 6.
So does seed 914007530 at affa60e1: servers 6 to 11 die, with memories 6 and 7. The one process that is left judges its own cell, and none of those.

**Cause.** Members beat on the first two memories. A rescuer that reaches a majority, but neither of those, cannot tell their death from a cut.
So it judges nobody until live members would have found it (`Board::may_miss_members`): four beats for each memory, and `between_infos`.
That is the cost of [an earlier fix](two-cut-leaders-bury-a-healthy-cell.md). The wait ends by itself.

**Fix.** [Pulses go to every memory](../pulses.md), so any that a rescuer reaches shows it the members that live. A shorter wait alone would have let a cut leader bury a healthy cell again.

**Test.** `Pulses.ARescuerJudgesOnTimeWhicheverMemoriesAreDown`, and `DeadCell.*` as before.
