# A dropped server was named by values that a failover had passed over

**Showed.** A server had been given coming epochs at once, and died. A failover passed over them, and the new primary dropped it from the set. Each of those epochs then settled with its name.

**Found by** the separate reviews of 0.2.0.

**Cause.** `Table::values_ahead` began at the epoch in force, and not at the settled one.

**Fix.** It counts every value decided at once that has yet to settle, but for the one in force.

**Test.** `Sets.AServerWhoseValueWasPassedOver…`, and the planted `kSetDespitePassedOver`. The simulator's auditor used to excuse such values, and no longer does.

**Cost.** The removal is `REFUSED` until those epochs have settled, which is at most 64 ticks.
