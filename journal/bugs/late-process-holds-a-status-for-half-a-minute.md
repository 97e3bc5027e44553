# A process that keeps being late holds a Status for half a minute

**Showed.** A process got 10 ms in every 400, and the others were dead. With no deadline, a `Read` ended after 7 s, and a `Status` after 35 to 46 s.

**Found by** an attack on [the fix for reads and proposals](late-process-holds-calls-for-half-a-minute.md).

**Cause.** Only calls that bring their caller's deadline to the splitter are bounded by a clock that never runs slow. `Status`, `Rebalance`, `Vouch`, `Recover` and reads of a log are not.

**Left open at first.** For these the splitter cannot tell whether the caller has chosen to wait. And the pod judges changes by the same status, in which a cell that has not answered is down. To cut it short at a starved process could let a running server pass for a stopped one.

**Mended** by [one clock for a caller's waits](../delivery.md#a-callers-waits). The test is `LateProcess.*`.
