# A released shard is held back

**Found by** a model's test of the core at 6b0a3bfc.

**Shows.** An operator adds a copy to a new shard, the leader dies, and the primary releases the shard. Nobody serves it for 5 s, or for as long as the operator repeats a short call. After a `CONFLICT` it is unserved for 1.2 s with no fault.

**Cause.** By reading, the new leader ignores a release that comes before the operator's wait exists. That wait then bars the hand-over.

**Open.** Untried: apply earlier releases to a new wait, and end a wait with its request.

**Test.** `tests/defects/released-shard-is-held-back`, which is expected to fail.
