# Old copies of every `process_dir` pass a roll call

**Showed.** A pod grew. All its first servers came back with empty disks, and with each `process_dir` as it was before. A recovery forked a group that had moved to servers which were off.

**Cause.** The copies say that they remember the first map.

**Fix.** **Open.** What is switched on is the same as a pod that never grew and has lost its disks, so only refusing that pod's recovery too would help. Empty a `process_dir`, and never restore one.

**Test.** `tests/defects/old-copies-of-every-process-dir-pass-a-roll-call`, which is expected to fail.
