# Hosts that started before their disks were mounted cost those disks their votes

**Found by** a model's test of 0880c872.

**Showed.** After a clean reboot, three hosts of five started on empty mount points. Once the disks were mounted, their files were found `old`, and the group needed a recovery.

**Cause.** A host could not tell an empty mount point from a new disk. It made a memory there, whose witness then spoke against the real files.

**Fix.** A host notes its mount point, and later starts [wait for the mount](../late-mounts.md).

**Test.** `tests/server/test_late_mount.py`.
