# The check of a backup left created shards out

**Showed.** A backup with 41 shards was said to have 1, and a read of shard 99 was told that the last is 0.

**Found by** a model's test of the manual at 4e677a79.

**Cause.** Both went by the map's total.

**Fix.** The check counts the shards in the groups' tables. A process that knows of created shards names no last one.

**What is left.** A process that has heard of no created shard still names the map's last, and the live page goes by that too.

**Test.** `test_the_check_of_a_backup_counts_created_shards` and `test_a_process_forgets_a_created_shard_that_a_recovery_has_lost`.

**Cost.** None.
