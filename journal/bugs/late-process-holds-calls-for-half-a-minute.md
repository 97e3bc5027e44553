# A process that kept being late held calls for half a minute

**Showed.** On a crowded machine, seven groups had no majority. 96 calls with no deadline stayed open for 10 to 32 s before they said so.

**Found by** [the promise check](../reviews/0.3.0-promise-check.md), once. The logs do not show the rate of a clock. The cause was found by reading, and the test holds a call in the same way.

**Cause.** A call's patience ran on the clock for timeouts. That runs up to 16 times slower while the process keeps being late, and stands still while it waits for a core. Only a caller's deadline bounded the wait.

**Fix.** A call with no deadline ends at most 5 s after its patience would have on a clock that never runs slow. Of a long pause only a second counts.

**Test.** `CallWithNoDeadline.*`.

**Cost.** A starved process now says `UNAVAILABLE` for an answer that would have come later still. It also asks again less often, so a slow disk may no longer put such a call off in time.
