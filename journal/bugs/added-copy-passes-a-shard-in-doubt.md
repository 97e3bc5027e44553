# An added copy passed a shard in doubt

**Found by** a model's attempt to break the rules for added copies at 9d9b309d.

**Showed.** A shard's two processes died, and its primary served on. Forcing a third copy was refused, but after a recovery of the group it succeeded. The new copy was named while the old primary was unfenced. The script showed the two tenures, and modelled no writes.

**Cause.** `is_orphan` leaves out shards in doubt, and a shard without a primary has nobody to release it.

**Fix.** If a shard is in doubt and has no primary, and any storage daemon has run in its group, an operator may only shrink its candidates or name one server. The others are added once the shard has a primary that can release it.
After a loss, the pod also takes any server's daemon as a sign that this shard's servers have had daemons, since the records of their own runs may be lost.

**Not chosen.** To refuse only lists that keep some servers and add others, as for other shards without a primary. The log's candidates may be older than the last primary's, so a list that seems all new may keep some.
To refuse only while a member's process is down, which fails for the same reason: the members are not known.

**What is left.** The pod takes the operator's word for a server that its log still lists, though a lost record may have dropped it. It also lets any list through if the log has lost every daemon's run and no daemon has called since.

**Met beside it.** A checkpoint of 0.4.0 lists no daemons' runs, so an upgraded pod that has never had a daemon is treated as if it had.

**Tests.** `Orphan.InDoubtMayOnlyShrinkOrGetOneServerFromAnOperator`, and `test_a_shard_in_doubt_gains_no_copy_while_its_last_primary_may_serve`, which follows the refusal's advice.
