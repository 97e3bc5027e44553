# Old images of every server pass a roll call

**Showed.** As with [copies](bug-old-copies-of-every-process-dir-pass-a-roll-call.md), but each `process_dir` came back with its inodes.

**Cause.** The images say that they remember the first map.

**Fix.** **Open,** and none is possible. Take a second run in which the pod is switched off just when the images are taken, never grows, and loses its memories' disks.
Every bit of every machine that is on is the same in both, and so is every command. The second must be recovered, and the first must not. Only the operator can tell them apart,
so `tenure recover` names this before it asks.

**Test.** `tests/defects/old-images-of-every-server-pass-a-roll-call`, which is expected to fail.
