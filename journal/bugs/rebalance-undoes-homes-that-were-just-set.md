# A rebalance undid homes that had just been set

**Found by** a model's test of the commands at 9247dd15.

**Showed.** `tenure shards` gave 3,000 shards new homes while `tenure rebalance --copies` ran. Both exited with 0, and hundreds of shards then had lists from before the change. It came in about one try of ten.

**Cause.** The rebalance read homes, and wrote whole lists. The library dated those by a Ping from after the read, and dated them anew when they were overtaken. `tenure shard move` did the same.
Also, a list that reached its group after one with a later ticket was passed over and called decided, though that later one had been worked out without it.

**Fix.** A choice [names the homes that it replaces](../premises-of-homes.md), and the group compares them. The rebalance leaves a shard alone whose homes are not those of its plan. A list that a later ticket keeps out is not called decided.

**Tests.** `HomesRulings.*`, `Lists.ThatReplaceFormerHomesUndoNothing`, the planted `kHomesReplaceAny`, and `test_a_rebalance_leaves_the_shards_alone_that_were_changed_after_its_plan`.
