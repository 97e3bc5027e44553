# A recovery past a bad sector turned a created shard into a plain one

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** The creation lay in a hole, and a later `--total` did not. The manual's repair was told that another shard had the number.

**Cause.** The growth from beyond the hole made the row, and the recovery then marked it as one that had been held.

**Fix.** A row that was added beyond a hole counts as added after the loss.

**Test.** `LostGrowth.ALostShardIsCreatedAgainInARowThatWasAddedAfterTheKeptLog`.

**Cost.** As for any row that a lost `--total` added, a mistyped number can replace it before `resume`.
