# A lost shard was created in a row that was promised to another server

**Showed.** After a recovery, the pod map added a shard with the number of a lost one. A client had a value for it decided at once, for a coming epoch. An operator then created the lost shard again, and it took that row.
The value is final, so it would have come into force for the new shard, though it was proposed for the other and may name a server outside the set.

**Found by** the simulator, in seed 100480 of `excusals` at d707dc37.

**Cause.** A row gives way to a lost shard if no tenure of it has begun. A deletion also waits for values that were decided ahead, and this rule did not.

**Fix.** Such a row is taken, and the creation is answered `CONFLICT`.

**Test.** `Turnovers.GiveNoRowThatIsPromisedToAServerToALostShard`.
