# A proposal for the furthest epoch was unavailable

**Showed.** A proposal that was sent just as its epoch came within 64 ticks was `UNAVAILABLE`, though every memory was well.

**Found by** [the promise check](../reviews/0.3.0-promise-check.md), once. The cause was found by reading, and the test gives the same answer.

**Cause.** A tick comes a moment sooner for the process that takes a call than for the leader, who goes by a majority of the group's memories. In between, the first held the proposal to be near, so it could not be refused. The second held it to be too far to keep.

**Fix.** The leader keeps a proposal that will be near within half a second, and judges it again after each seal.

**Test.** `FurthestEpoch.*`.

**Cost.** Such a proposal `at_once` waits for the group's next seal.
