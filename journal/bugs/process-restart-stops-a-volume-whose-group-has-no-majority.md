# A restart of its process stopped a volume whose group had no majority

**Found by** the design of `Serve`, which [left it](../serve.md). A model's test of the clients then showed it.

**Showed.** A volume outlasted the majority of its group's memories. Its primary's process restarted, and it hung until those memories returned.

**Cause.** A new process does not know what the daemon holds, so it sends `LOST_ALL` once any group has begun. The group that is down gives no new token.

**Fix.** A token stays safe for as long as every copy obeys it. So after `LOST_ALL` the block device serves on, with no takeover and no change of the set, until the shard's group answers. The guide gives that rule.
A daemon that drops everything, as the guide of 0.4.0 said, still waits.

To hold `LOST_ALL` back until every group has begun would leave a daemon unaware of the shards that it has lost in the others. An event for each group would need new daemons too.

**Test.** `test_a_restart_of_its_process_stops_no_volume_whose_group_has_no_majority`.

**Cost.** One read of the set for each volume that is not regained at once.
