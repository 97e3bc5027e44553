# Old epochs of large groups were never read if the heartbeat was near the epoch

**Showed.** In a group of over 16,384 shards, with `epoch_ms = 10` or `heartbeat_ms = 150`, 29 of 30 reads of old epochs were `UNAVAILABLE` in an idle pod. So was a read in the last quarter of an epoch of 24 s.

**Found by** a model's test of the log at 4e677a79.

**Cause.** The replay of a large segment waited for slack, which is a whole heartbeat after the last seal, within the first three quarters of the epoch. The wait had no limit.

**Fix.** A read gives way for 300 ms at most. That came with 54c72496, for the sake of a rescuer that has no slack.

**Test.** `BusyRescuer.AnswersReadsThoughItsSealsLeaveNoSlack` held only the rescuer's case. `OldEpochs.OfALargeGroupAreReadThoughTheHeartbeatIsNearTheEpoch` holds this one.

**Cost.** With such settings a read of a segment that is not at hand takes those 300 ms, and its slices may then delay a seal by 5 ms.
