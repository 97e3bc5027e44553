# A slow clock makes a far proposal unavailable

**Showed.** A proposal `at_once`, 64 ticks ahead, was `UNAVAILABLE` after 18 ms at a process that had just started. Two of its group's five memories were dead, and a third one's clock was 700 ms behind. No answer was wrong.

**Found by** the recorder, with seed 420103.

**Cause.** The process goes by its cell's clocks, and held the epoch to be near, so it could not be refused. The new leader goes by a majority of the group's memories, and so by the slow clock, for which the epoch was too far.
`RequestQueue::sort_proposal` [keeps such a proposal](proposal-at-the-furthest-epoch-is-unavailable.md) only if it will be near within half a second.

**Fix.** The leader knows by how much its group is behind the pod's time, and already tells proposers to wait for that. So it also keeps a proposal that is near by the pod's time (`Ticks::awaited_lag`).
It decides nothing beyond its own 64 ticks, as before. It allows for a minute at most, since no call waits longer, and what was kept for hours would crowd out other proposals.

That alone let a kept proposal win for a new shard with its shard's number. So the bar that a deletion sets reaches as much further.

**Test.** `HeldBackGroup.*`.

**Cost.** A call that has such a group among others waits for it, as it did for a lag of under 64 ticks.
