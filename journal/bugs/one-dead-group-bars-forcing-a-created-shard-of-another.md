# One dead group barred forcing a created shard of another

**Showed.** `tenure shards CREATED=SERVER --force` failed while any group had no leader.

**Found by** a model's attempt to break the fixes at 5f94e853.

**Cause.** [An earlier fix](shards-total-reports-candidates-that-it-did-not-set.md) waited for every group.

**Fix.** Unless it adds shards, it waits only for the groups of those that it names.

**Test.** `test_a_created_shard_is_forced_while_another_group_is_down`.

**Cost.** None.
