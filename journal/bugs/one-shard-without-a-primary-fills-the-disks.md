# One shard without a primary filled the disks

**Showed.** While one shard in each group had no live candidate, each memory of an idle pod gained 59 GB a day.

**Found by** a model's test of the log at 4e677a79.

**Cause.** Every seal had a view while any orphan existed. A view costs a pass, which counts as work, so a whole checkpoint followed every few epochs.

**Fix.** A seal has a view only if `Table::may_place_orphans` finds a shard that it could move. In 12,000 random logs that left out 153,526 views, and changed no value. [The cost of a replay](../replay-cost.md) has the rule, and what was left aside.

**Test.** The story "a shard has no live candidate" in `ReplayCost`.

**Cost.** The leader still makes that pass in each epoch, to find out, and nobody else does. Checkpoints that were written stay in the history.
