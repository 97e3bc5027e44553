# A recovery that found no checkpoint kept nothing from beyond the hole

**Problem.** A ledger's table begins without rows, since a takeover restores a checkpoint over it at once. A recovery may find no checkpoint
at all, and still find sound entries beyond the hole. A table without rows refused each of them that named a shard. The new branch then began
without their sets and primaries, and its last known epoch could be too low. A separate review found it before any release had it.

**Options.** To make the rows in the constructor would cost every takeover a table's worth of fresh memory. So `Ledger::apply_after_hole` makes them,
if there are none. `Ledger.KeepsWhatLiesBeyondAHoleThatTookItsOnlyCheckpoint` failed before.

**Also mended.** The C++ library remembered which rows a seal had touched, even once new rows had replaced its table. If those were fewer,
it wrote beyond the end of a vector. `FoldedTable.TellsOnceOfAShardThatNewRowsLack` failed before.

**Wrong guesses.** `tests/ownership/copies_test.cc` ran once with 10,000 seeds of 99 records each, and found none of these:

- A copy that began at a checkpoint, in the new form or the old, or at a follower's rows, folds a view otherwise.
- A leader's view or seal takes a shard out of its set, serves a withheld shard, or leaves two runs of a server with one token.
- A damaged record or checkpoint crashes a table.

The draw is the same after servers are added or a backup is restored, since it goes by the first pod's id and its first servers' racks.
