# A refusal dies with its disks and its leader

**Showed.** As [before](bug-recovery-forgets-a-refusal.md), but the processes restarted too.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Nothing that is left knows of the refusal.

**Fix.** **Open.** It concerns only far epochs: a recovery writes off every epoch for which a near proposal can have been refused. Take a second run in which the proposal was never made before the loss.
After the recovery every disk and process is the same in both, and so is the call. In the first it must lose. In the second it is a timely proposal for a candidate. So one of three things has to go:

| Give up | How | Why not |
|---|---|---|
| That a far epoch is `REFUSED` | Answer `UNAVAILABLE`, which promises nothing. We tried it: one condition in `Referee::has_room_for_refusals` | It ends the bug. But the API has always said `REFUSED` there, and keeps its meanings. A client with a wrong clock would hear from a healthy pod that its proposal may yet win, and repeat it at one server after another. Five tests of `Refusals` failed. To refuse only so far ahead does the same beyond that bound |
| That a timely proposal can win after a loss | Write off, or close to all who do not repeat `lost_through`, every epoch that may have been refused | That is any epoch, so no client of 0.2.0 could ever move a shard again. With a bound of 10,000 ticks, every recovery would cost them over half an hour |
| That a recovery can go on without any who knew | Refuse only once every member has the record, or note each far epoch in the pod map | All disks can be lost, and with `durability = "memory"` one power cut takes the record from all. The map is known to a recovery, but then any writer could change it at each tick, and a recovery waits while a new map gets round |

Each costs every user more than the bug, which needs a caller that repeats a value after it was refused, or a try that is held up through a recovery. `tenure recover` says so before it asks.

**Test.** `tests/defects/refusal-dies-with-its-disks-and-its-leader`, which is expected to fail.
