# A drain and a list together took a shard's last copy

**Found** by a model's attempt to break the one check of 0.5.0.

**Problem.** One operator drained server 3 while another gave a shard the list `3`. Both were `DECIDED`, and the shard had no primary. A forced set needed no race, and a creation took a drained and a dead server.

**Cause.** The drain was judged by a status from before its map, and the list by a roster from before the drain. Nothing put the two in one order.

**Fix.** A group's log does. Once it has followed the drain, it refuses any list, forced set or creation that would rest on drained servers alone. So each group then looks at its shards once more, and only after that is the drain answered.
If a shard is stranded, the drain is called off, and is `UNAVAILABLE`. The map notes which drains lack that second look, so a repeat of a call that was cut short takes it too.

**Not chosen.** To judge the drain again if a list has been stamped in the map. Forced sets and creations leave no mark there.

**What is left.** A forced set may name a drained server beside a dead one that is in service. The same follows if that one dies a moment later, and a verdict on a set must be the same for every leader.

**Test.** `Drains.OneThatASetHasOvertakenIsCalledOff` searches for the window, and demands a drain that is called off. Its twin with a list misses the window in simulated time, and passes without the fix too. Also `Drains.AForcedSetHasACopyThatIsNotDrained` and `RulingsTest.NoShardIsCreatedOnOnlyDrainedAndDeadServers`.

**Cost.** A checked drain takes two maps, and one more pass of each leader over its shards. The map has the field `new_drains`, which is empty at rest.
