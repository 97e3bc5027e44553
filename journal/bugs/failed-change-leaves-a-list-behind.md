# A failed change left a list behind

**Showed.** `tenure shards --total` failed after the groups had taken its lists. A server of those was removed. When the shards were then added without lists, one had only that server, and so no primary.

**Cause.** A list waits in the log for its shard, and a removal looks only at shards that exist.

**Fix.** Just before a group grows, each new shard whose list has only removed servers gets its drawn candidates, as an ordinary list. The test is `Lists.OfAFailedChangeLeaveNoLaterShardWithOnlyARemovedServer`.
To refuse the removal instead would have made the operator add shards that nobody wants.
