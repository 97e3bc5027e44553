# The last process of 1,000 is late

**Open.** Only more speed would cure it, and 0.5.0 has tried none.

**Found by** a model's runs of the simulator, as [limit L3](../limits.md).

**Showed.** A failover takes 225 ms in the simulator, where the bound is 102. On real processes 0.4.0 took 911 ms by the table and 1,808 by a watch, and missed 9 epochs.

**Cause.** One core takes over 250 groups, and tends 125 boards meanwhile.

**Test.** `DISABLED_LoneSurvivorOfAThousand`, which still fails. It stops at the first group that passes the bound, so the figures above were not taken anew.
