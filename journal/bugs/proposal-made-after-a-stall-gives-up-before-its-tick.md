# A proposal made after a stall gave up before its tick

**Showed.** A proposal for an epoch some seconds ahead was `UNAVAILABLE` before its tick, with every memory well. Its value then won.

**Found by** a separate review of the core, first in the promise check (seed 310103).

**Cause.** The call's deadline was its tick, turned into an instant of the clock for timeouts at that moment's rate. That clock runs slow after wrong verdicts. When it came back to speed, the deadline came first.
A step back of the hosts' clocks did the same.

**Fix.** A call's patience begins when its tick is seen. Until then its only bound is twice the real wait, which is what a log takes that is ahead of time.
Watches turn ticks into instants too, but only to time their repeats.

**Test.** `LongWait.*`.

**Cost.** If the clocks are set back and the group is down too, such a call is `UNAVAILABLE` up to 64 epochs later than before.
