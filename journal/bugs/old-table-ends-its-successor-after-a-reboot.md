# An old table ended its successor after a reboot

**Found by** a model's test of the clients at d9f2a862.

**Showed.** A daemon with a table hung, and one on `Serve` replaced it. The server's machine rebooted, and the old one woke. Its table ended the new run, and its `KeepAlive` was refused, so no daemon was left.

**Cause.** After a reboot each of the two calls was judged by its own mark. The table had none, or one that tied.

**Fix.** The first call that is judged speaks for the run. If its `KeepAlive` is old, so is its watch. If its watch has ended the other run's, its `KeepAlive` is taken too.

**Test.** `DaemonRuns.WithoutTheListOneOfTwoRunsGoesOnInBothCalls`.

**Cost.** None. If a watch without a mark comes first, the older run goes on, which is among [the limits](../../docs/known-issues.md).
