# A process that keeps being late gives up on disks that are only slow

**Showed.** Syncs took 1.5 s, and a process got 10 ms in every 400. There a proposal with no deadline was `UNAVAILABLE` after 8 s. Its twin with a deadline was decided after 11 s.

**Found by** an attack on [the bound for calls with no deadline](late-process-holds-calls-for-half-a-minute.md), which brought it.

**Cause.** That bound runs on a clock that is never slow, and only a `Delayed` renews it. A leader sends one when it is asked again, and the asker times that by its slowed clock.

**Tried.** A minute for a call that has been put off, and then only for one whose open query has. Both mend this, and bring the older bug back: a leader also says `Delayed` for a far tick, even just after it has lost its majority.

**Left open at first.** `Delayed` would have to give its reason, or such a call be repeated by the clock that is never slow.

**Mended** by [one clock for a caller's waits](../delivery.md#a-callers-waits). The test is `LateProcess.*`.
