# An added shard stayed vacant in tables

**Found by** a model's attempt to break [the fix of vacant numbers](python-table-has-an-owner-for-shards-that-do-not-exist.md).

**Showed.** Shards that `tenure shards --total` added while no candidate had a daemon were `None` in a running table, until they got a primary.

**Cause.** A watch lists changes of values, and theirs had not changed.

**Fix.** The next epoch lists them. A first try listed them as renewed, which changed what old logs mean, and `StoredMeaning` refused it.

**Test.** `test_a_table_hears_of_added_shards_that_have_no_primary`.

**Cost.** A longer listing of that epoch. It left [two cases](table-misses-shards-added-before-a-takeover.md).
