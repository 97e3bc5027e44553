# The coming epoch was one that a recovery had given up

**Showed.** Two seconds after a recovery that gave up epochs through 93, `coming_epoch(7)` was 37. A proposal for it, as [the recipe](../../docs/recovery.md#when-sets-go-back) has it, was `UNAVAILABLE`, and the shard stayed without a primary.

**Found by** a separate review of the clients.

**Cause.** Epochs that are written off have yet to tick, but do not make a log count as ahead. Both libraries and `tenure propose` then went by the time alone.

**Fix.** While a group has sealed nothing since a loss, the coming epoch is at least the one after its settled epoch. At first that is over 64 ticks away and would be refused, so they wait until it is not.

**Test.** `ComingEpoch.IsBeyondThoseThatARecoveryGaveUp`, `test_the_coming_epoch_is_beyond_those_given_up_and_in_reach`.

**Cost.** `coming_epoch` may wait a few ticks. If clocks had been ahead it may wait until the first seal, or end with `DEADLINE_EXCEEDED`. Without a shard it suits the recovered group, so a move in another is put off as long.
With long epochs its tick may lie beyond the timeout of `tenure propose`, which then says so (`test_a_proposal_whose_tick_is_beyond_its_timeout_says_so`).
