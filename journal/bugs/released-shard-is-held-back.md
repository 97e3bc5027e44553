# A released shard was held back

**Found by** a model's test of the core at 6b0a3bfc.

**Showed.** An operator added a copy to a new shard, the leader died, and the primary released the shard. Nobody served it for 5 s, or for as long as the operator repeated a short call. After a `CONFLICT` it was unserved for 1.2 s with no fault.

**Cause.** A leader ignored a release that came before the operator's wait existed, and that wait then barred the hand-over. A wait also outlived a request that had been answered.

**Fix.** Earlier releases count for a new wait. A wait bars the hand-over only once its change can be written, and ends with its request, unless that has only run out of time.

**Test.** `AddedCopy.CountsAReleaseThatIsOlderThanItsWait` and `AddedCopy.ThatIsVoidedHoldsNoReleasedShardBack`.

**Cost.** While an addition waits, its leader looks through the open releases eight times a second.
