# An added copy passes a shard in doubt

**Open.**

**Found by** a model's attempt to break the rules for added copies at 9d9b309d.

**Showed.** A shard's two processes died, and its primary served on. Forcing a third copy was refused, but after a recovery of the group it succeeded. The new copy was named while the old primary was unfenced. The script shows the two tenures, and models no writes.

**Cause.** `is_orphan` leaves out shards in doubt, and a shard without a primary has nobody to release it.

**No fix was built.** A recovered group knows neither the last set nor the last primary, and naming the good copies is how an operator ends the doubt. It could refuse while a member's process is down, but the dead are the usual reason for a recovery.

**Met beside it.** A checkpoint of 0.4.0 lists no daemons' runs, so an upgraded pod that has never had a daemon also waits for a release. The changelog has that step.
