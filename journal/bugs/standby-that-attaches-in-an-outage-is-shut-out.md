# A standby that attaches in an outage is shut out

**Open.** It came with [the fix for held writes](held-write-replaces-a-detached-successors.md), which stays, since that bug lost data.

**Found by** a model's attempt to break that fix at 9eee04ef.

**Showed.** A standby attached during a failover of over a second. The writer wrote on and detached. The standby's writes then failed until it attached anew. None was lost.

**Cause.** Its first look at the volume gave up, so it never learnt who had written before it. A later primary cannot say when that writer attached, so it counts as a successor.

**No fix was built.** To look again in the background would leave a gap in which a true successor could pass for the predecessor. Attaching could wait for the volume, but then no client attaches in an outage.
