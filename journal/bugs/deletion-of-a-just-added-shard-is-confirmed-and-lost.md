# The deletion of a shard that had just been added was confirmed and lost

**Showed.** A higher total was `DECIDED`, and then `DeleteShard` of a new shard at another server. In about 35 tries of 60, the shard came to exist all the same.

**Found by** a model's test of the core at d9f2a862.

**Cause.** Neither that server nor the leader had the new map, so there seemed to be nothing to delete.

**Fix** and **cost** are those of [the shard that was called vacant](added-shard-is-still-called-vacant-at-another-server.md).

**Test.** `test_nor_is_its_deletion_there_confirmed_and_lost`.
