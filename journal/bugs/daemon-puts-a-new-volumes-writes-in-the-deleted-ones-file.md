# A block daemon put a new volume's writes in the deleted one's file

**Found by** a model's test of the block device at 9247dd15.

**Showed.** Daemons were restarted one at a time for a volume that had been created again. Those with the old `born` wiped the deleted volume's file and kept the new volume's copy in it. They were blank after their restart, so one lost disk lost acknowledged writes.

**Cause.** `serves` barred only a primary. No message named a `born`, so a copy obeyed any.

**Fix.** A primary's messages carry the `born`. A copy that does not serve it neither begins empty nor takes a piece. It still answers a fence, since a shard in doubt waits for every server's answer.

**Tests.** `ReplicaOrigin.AServerIsGivenNoCopyOfAShardThatItDoesNotServe`.
