# A process that woke long after every deadline decided an old change

**Showed.** `tenure shards 0=1` lay in a frozen process, and was repeated. `0=2` followed. The process woke 15 s later, and shard 0 went back to server 1.

**Found by** the separate reviews of 0.2.0.

**Cause.** As in [the late try](late-try-undoes-a-later-change.md). Also, the change's deadline left pauses out, and a cancellation did not reach it.

**Fix.** Besides the stamps, a change is given up once it is cancelled, or the caller's deadline has passed by a clock that counts pauses. And once a process has appended a change, it refuses it only if that is known to have lost:
an addition that filled the pod used to be judged again, and called refused.

**Test.** `LateChanges.DoNothingAfterTheirDeadline` and `DoNothingOnceCancelled`, `ChangesTest.AnAdditionThatFillsThePodCanBeRepeated`.
