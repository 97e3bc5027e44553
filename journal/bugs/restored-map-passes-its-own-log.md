# A restored pod's map lies above its own log

**Showed.** Once in CI, `tenure shards` in a restored pod was told that the map's log had lost too much.

**Cause.** A restored pod begins with the backup's version of the map, and with an empty log for it. A change that changed nothing, as `backup` and `shards` make, took that log over, and raised the
[watermark](../watermarks.md) to the version that the process had. The next takeover found the log below it. The command hid that when its second try reached a server that had yet to hear of the watermark: 14 of 24 commands failed, and none of 24 after the fix.

**Fix.** Only a map that this pod's log has stamped raises the watermark's version, whoever reports it. Nothing was lost or answered wrongly.

**Test.** `test_a_restored_pod_takes_a_change_after_one_that_changed_nothing`.
