# A process of 0.2.0 stalled an upgraded pod each time that it was restarted

**Showed.** Under systemd it came back every second, and claimed its cell's groups. With a timeout of 1.5 s, the newest epochs were unsettled for up to 30 s of 30.

**Found by** a separate review of the latest fixes.

**Cause.** 0.2.0 mostly exits before [the stub](old-process-stops-an-upgraded-pod.md) is on its disk. Each run claimed groups after half a timeout, and asked for the map only after a whole one.

**Fix.** Its mates send it the stub unasked, on each sign of life. So it stops within milliseconds, before it claims anything. It still comes back until one run keeps the stub, since 0.2.0 cannot be changed.

**Test.** `test_a_process_of_the_last_release_is_stopped_before_it_claims_a_group` in `tests/upgrade`. That ten such runs move no shard is `test_a_process_of_the_last_release_does_no_harm_however_often_it_is_started`.

**Cost.** None in a pod without such a process. One that no mate can reach still runs until it asks.
