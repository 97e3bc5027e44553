# A call waited to the last for a tick beyond its deadline

**Showed.** On an overloaded machine, 13 calls ended in `DEADLINE_EXCEEDED` in place of their answers. Those that were looked at had deadlines of 0.5 s.

**Found by** [the promise check](../reviews/0.3.0-promise-check.md). The cause was found by reading: in a steady time, only its proposals for later ticks last that long.

**Cause.** A server answered when an eighth of the time was left, some 60 ms. But a process may stall for the pod's timeout and count as well.

**Fix.** A call whose tick lies beyond its deadline has nothing to wait for. It is answered a timeout sooner, but not before half of its time, since refusals and decided values must come first.

**Test.** `CallersDeadline.IsKeptThroughAShortStallIfTheTickIsBeyondIt`.

**Cost.** A log that is ahead of time has that much less time to answer such a call.

**Left open at first.** `stall-across-a-deadline-loses-the-answers`. A process that does not run cannot answer, and no margin is longer than every stall. For a call whose answers may still come,
a wider margin would only turn those into `UNAVAILABLE`, on every slow call and not only in a stall.

**Mended** by [one clock for a caller's waits](../delivery.md#a-callers-waits). The test is `StallAcrossADeadline.*`.
