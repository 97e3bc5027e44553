# A failover stopped writes while two copies lived

**Found by** a model's test of the clients at 4e677a79.

**Showed.** A new primary dropped the other live copy. Writes then waited for a comparison of the whole volume: 28 timeouts for 128 MiB.

**Cause.** A tenure's first fence waits for a tenth of the timeout. That was chosen when to drop a copy cost nothing. A copy that differed by the write in flight, or had stalled for a moment, cost the same comparison.

**Fix.** A primary [does not go below `least_copies`](primary-with-a-dead-data-link-drops-both-good-copies.md) for the silence of a live member, and tries again with the whole timeout. The write then took 1.3 timeouts.
And a copy that has run all along, and lacks at most the last write, rejoins after a comparison of that write's place alone.

**Tried or weighed.** Always to wait the whole timeout for a second copy would make reads wait for two timeouts when it is dead.

**Test.** `test_a_failover_keeps_the_second_copy_though_it_is_slow_to_connect`, `test_a_copy_that_lacks_only_the_last_write_is_not_compared_from_end_to_end`.

**Cost.** A reply to a fence gives the place of the last write, in fields that it already had.
