# A forced set passed a broken stream

**Found by** a model's test of the clients at e258ea16.

**Showed.** A change of the write token broke two daemons' streams, and they served on. After one ttl an operator added a copy, and a write that was acknowledged without it was lost.

**Cause, fix and test.** The shard had lost its primary, so they are those of [a volume without its processes](volume-without-its-processes-misses-a-forced-set.md).
