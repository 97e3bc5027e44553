# Shards that were added after `tenure resume` were in doubt

**Found by** three models' tests at 4e677a79.

**Showed.** Such a shard had a primary, but its daemon could not drop a copy with an OutOfSync.

**Cause.** `Table::grow` never ended the doubt of new rows.

**Fix.** A growth says whether its rows are beyond doubt. They are once an operator has answered for the whole group.

**Test.** `MapRecords.AddedShardsAreInDoubtOnlyUntilTheWholeGroupHasBeenAnsweredFor`, and on real programs `test_after_a_restore_added_shards_drop_copies_once_they_are_taken_over`.

**Cost.** A byte in the record. Shards that 0.4.0 has added in this way need one more `tenure resume`.
