# A slow clock makes a far proposal unavailable

**Showed.** A proposal `at_once`, 64 ticks ahead, was `UNAVAILABLE` after 18 ms at a process that had just started. Two of its group's five memories were dead, and a third one's clock was 700 ms behind. No answer was wrong.

**Found by** the recorder, with seed 420103.

**Cause.** The process goes by its cell's clocks, and held the epoch to be near, so it could not be refused. The new leader goes by a majority of the group's memories, and so by the slow clock, for which the epoch was too far.
`RequestQueue::sort_proposal` [keeps such a proposal](proposal-at-the-furthest-epoch-is-unavailable.md) only if it will be near within half a second.

**Still open.** `slow-clock-makes-a-far-proposal-unavailable`. No fix has been tried. The leader could keep the proposal for as long as the call's patience lasts, or refuse it as too far.
