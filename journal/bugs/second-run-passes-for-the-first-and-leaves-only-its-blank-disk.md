# A second run passed for the first, and left only its blank disk

**Showed.** A storage daemon started for the first time while a group had no majority, and restarted on a blank disk before the group was back. The second run gained a shard, took nothing over, and its OutOfSync dropped the only good copy.

**Found by** a model's test of the core at e258ea16.

**Cause.** [A very first run needs no takeover](out-of-sync-of-a-new-run-leaves-only-its-blank-disk.md), and the log counted runs by the seals that name them. Runs between two seals counted as one.

**Fix.** The server's process must agree: it has met no other run. Its word counts only if it is the incarnation that the group's first seal recorded, since a power cut takes its list of runs together with the disk. The table notes for each server whether that is so.
The first try compared incarnations for equality, and so excused nobody: the log's number also counts the daemon's runs.

**Left aside.** Without the exception there would be less code. But every daemon that was written for 0.4.0, which had no takeovers to report, would then be refused even in a new pod.

**Test.** `UnloggedRun.IsRememberedByItsProcess`, and `UnloggedRun.IsAllowedForByAProcessThatHasLostItsList` for the power cut.

**Cost.** A first run whose process has restarted, or started after the pod's first epoch, now needs takeovers as any other. A checkpoint has one more field, which may be absent, and a page of tenures has the incarnation.
With `failover = "tick"` the log records no incarnations, so no run is excused there.
