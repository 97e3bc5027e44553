# New copies rested on a drained and a dead server

**Found by** a model's attempt to break the one check of 0.5.0.

**Showed.** During a confirmed drain, `tenure shards` gave a shard only the drained server and a dead one. The operator stopped the first, as told, and the shard had no primary.

**Cause.** A forced set was judged by the roster alone, and a list by the lives of processes and not of storage daemons.

**Fix.** The group's leader holds sets, lists and creations to one function, `drained_last_copy`, with the lives by which it names primaries.

**Test.** `RulingsTest.NoOperatorRestsAShardOnADrainedServerAndADeadOne` and `test_no_forced_set_rests_on_a_drained_server_and_a_dead_one`.

**Cost.** That refusal.
