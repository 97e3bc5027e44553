# The Python table had an owner for shards that do not exist

**Found by** the fix of [its sibling in C++](cpp-table-has-an-owner-for-shards-that-do-not-exist.md).

**Showed.** A deleted shard and every skipped number had the primary -1, in place of `None`. So they had in a C++ table that had fallen back to a plain watch.

**Cause.** A plain watch listed them just as it lists a shard whose candidates are dead.

**Fix.** `Settled` and `Failover` name them in `vacant`, and both tables heed that. Python's tuples of those names keep their fields, since programs unpack them.

**Test.** `test_nor_has_it_an_owner_though_a_shard_without_a_primary_has`, `OwnerTable.ANumberThatNoShardHasHasNoOwner`.

**Cost.** A field in each. A page marks them by a primary that no server has. A shard that had no primary, and has been deleted since, may be called vacant a little early.
