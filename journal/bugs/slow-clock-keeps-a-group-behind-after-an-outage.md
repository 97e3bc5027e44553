# A slow clock keeps a group behind after an outage

**Showed.** A group with three memories up, one of whose clocks is behind, stays as far behind as it was without a leader. Beyond 64 epochs it takes no proposal for the pod's coming epoch, if other groups are on time.

**Found by** an attempt to break [an earlier fix](one-slow-clock-stops-moves-and-tables.md).

**Cause.** Its leader cannot tell that from two clocks that are ahead.

**Fix.** The leader now [keeps such a proposal](slow-clock-makes-a-far-proposal-unavailable.md) through a lag of up to a minute, and `coming_epoch(shard)` gives an epoch that needs no wait.
The lag itself has [no fix](../limits.md). It ends when a spare has replaced a dead memory, or the clock is set right.

**Tried.** The leader caught up to what another group had sealed, as far as most of its answering clocks agreed (cb36caab). But then two fast clocks of five seal the future, if most of another group's are fast too.
That breaks a promise for ever, where this only makes epochs late, so it was undone. Every rule that catches up has such a case, since the two look the same from everywhere.

**Test.** `HeldBackGroup.*`.
