# A memory host without a note started beneath its mount

**Found by** the author of [the guard against late mounts](../late-mounts.md), who left it open.

**Showed.** A host that could not write beside `server.toml`, or had never started with its disk mounted, did not wait for that disk. It started on the folder beneath, which is empty or has an old copy.

**Cause.** Only the host's own note said that a disk belongs there.

**Fix.** The host also waits for every mount point above `memory_dir` that `/etc/fstab` lists.

**Not chosen.** A second note in `process_dir`, which may be emptied at any time, and lies beside `server.toml` by default. To refuse to start without a note, which would stop hosts in containers, whose settings are read-only and whose mounts are never late.

**What is left.** A disk that is mounted by other means, on a host without a note.

**Test.** `test_a_host_without_a_note_waits_for_a_mount_that_fstab_lists`.

**Cost.** An entry for a disk that has been given up now holds the host back. `tenure doctor` names it.
