# Old images of every server passed a roll call

**Showed.** As with [copies](old-copies-of-every-process-dir-pass-a-roll-call.md), but each `process_dir` came back with its inodes, as from a snapshot of the root disk. It was noted when that bug was mended.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The images said that they remembered the first map, and the roll call rested on nothing else.

**Fix.** No process can tell that from a pod that never grew and has lost its memories' disks. We had concluded that there was no fix. But the operator can tell, and already has a way to say so.
A roll call now counts only if something bears it out that no image has: a witness in the asker's `ram_dir`, or a disk of the map's log that cannot be an old copy by the pod's `rollbacks`.
A process writes its witness once it has heard of a group's leader. It names the map, so an image that is put back without a reboot is found out too.
A first try kept that knowledge only in the running process, and so asked for the word after a mere restart of the programs.
[One case](old-images-beside-an-absentee-pass-a-roll-call.md) is left.

**Test.** `Reinstalled.OldImagesOfEveryServerForkNoGroupThatMayHaveMoved`, `ImagesBesideAnAbsentee.AreNotBorneOutByItsDiskAlone`, and for the way out `Reinstalled.APodThatHasLostAllButItsProcessesFilesGoesOnOnTheOperatorsWord`.

**Cost.** A small file in `ram_dir`. A pod whose machines have all rebooted, and whose map's log is left on one disk or on none, needs `--restart-map --map-is-newest` before a recovery.
