# The simulator read back before a verdict was due

**Found by** seed 2768 of the races, after two messages had grown by a field.

**Showed.** Seven of eleven processes died, among them all of a shard's candidates. After 0.4 s the pod counted as at rest, and the last reads failed, since the shard still had its dead primary.

**Cause.** The wait for rest passed over a dead primary if no server could take its shard, but the reads demand that it be gone. So that verdict had no time of its own. It came after 0.9 s, within the bound for the others. Why it took eleven timeouts is not traced.

**Fix.** The wait complains of every dead primary, under the same bound.

**Test.** That seed, in `Simulator.ThousandsOfSeedsKeepThePromisesAndMeetEveryFault`.

**Cost.** None.
