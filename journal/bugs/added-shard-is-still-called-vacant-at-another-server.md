# Another server called a shard vacant that had just been added

**Showed.** A shard had been created beyond the total. Just after a higher total was `DECIDED`, other servers called a third of the new shards vacant, and refused proposals for some.

**Found by** a model's record of a pod at d9f2a862.

**Cause.** [The earlier fix](added-shard-is-called-vacant-and-refuses-its-candidate.md) goes by the map of the process that asks, which may be older than the caller's.

**Fix.** A total is `DECIDED` only once every group has added its shards (`Reconciler::await_growth`). If a group does not answer, the call is `UNAVAILABLE`, and says that the total is decided and that it should be repeated.

**What failed.** The first version also waited in a pod whose map had never changed, where no leader answers. A model's attempt to break it found that `--total` with the present number then failed. The second test has that case.

**Test.** `test_nor_is_it_at_a_server_that_has_yet_to_get_the_new_map`, `test_a_total_is_not_decided_while_a_group_cannot_add_its_shards`.

**Cost.** The call waits for two records of every group. `tenure shards` already waited for longer.
