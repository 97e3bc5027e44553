# A late change of homes reached the next shard of a number

**Found by** a model's test of the API at 9247dd15, and by another's record of calls under faults, in 5 runs of 20.

**Showed.** A change of homes was repeated, or lay in a paused process, while its shard was deleted and another was created with that number. It was decided for the new shard. Three copies became one, and the loss of that disk lost a write.

**Cause.** The change named only the number. Neither a deletion nor a creation stamps the pod map, so the try got a fresh ticket, which passed the bar that a birth sets.

**Fix.** A choice [names the shard's `born`](../premises-of-homes.md), and the group compares it. For a choice that does not, the group records on which map the number was used again.

**The same mistake elsewhere.** A repeat of a change that raised the total gave its homes to a created shard, which the first try had rightly passed over. A reset could reach another shard after a recovery, which takes versions back. Both are mended.

**Tests.** `HomesRulings.*`, `Lists.ForADeletedShardLeaveItsSuccessorAlone` and `tests/clients/test_changes_that_meet.py`. The simulator's operator names premises in half of its changes, and the planted `kHomesOutliveShard` is caught.
