# A shard was created with all its copies on one feed

**Showed.** `shard create` took three candidates in one zone of three, and that zone's loss left the shard without a primary.

**Found by** a separate review, in a storage team's week.

**Fix.** In a pod with three or more zones, several given candidates that share one need `--one-zone`. A single copy is plainly meant, and passes.
The group judges this, and not the process that is called, so that the repeat of an older creation still gets its shard.

A draw goes by the plan, and so can lie in one zone of a pod that got its zones later. To refuse that would stop the group for good, since each request is offered the same free number.
Its last server is exchanged instead. The test is `test_a_shard_gets_all_its_copies_in_one_of_three_zones_only_on_request`.

**Left.** `tenure shards` takes lists as they are given, since they say where data already lies.
