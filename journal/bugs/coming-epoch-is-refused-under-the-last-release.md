# In mid-roll, a leader of 0.2.0 refused the coming epoch

**Showed.** One cell's logs were ahead of time. For a shard of another cell, whose leader ran 0.2.0, `coming_epoch(shard)` gave the epoch of the furthest log, and moves were refused.

**Found by** a review of [the last fix](coming-epoch-is-refused-beside-a-log-that-is-ahead.md).

**Cause.** The libraries go by a group's own time only if it is `led`, and 0.2.0 does not have that field.

**Fix.** A group with memories that are `filled` counts as led too, as it does for changes of the map.

**Test.** `ComingEpoch.IsThatOfAGroupWhoseLeaderRunsTheLastRelease`, `test_the_coming_epoch_is_that_of_a_group_whose_leader_runs_the_last_release`.

**Cost.** None.
