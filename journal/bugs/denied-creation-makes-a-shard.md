# A denied creation made a shard

**Found by** a model's test of the clients at e258ea16.

**Showed.** A token lost its role between two tries of Python's `create_shard`. It raised a plain `PERMISSION_DENIED`, and the first try then created the shard.

**Cause.** [The earlier fix](denied-call-has-taken-effect.md) counted the repeats within one call. This loop makes a new call after each verdict `UNAVAILABLE`.

**Fix.** After that verdict, any error that would say that nothing was done becomes `UNAVAILABLE`, for deletions too. The library's other such loops only read.

**Test.** `test_so_does_one_that_follows_the_verdict_unavailable`.

**Cost.** None.
