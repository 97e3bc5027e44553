# A disk that is mounted late

## The problem

The runbook has operators mount a larger disk on `memory_dir`. With `nofail` or `_netdev`, the memory host can start before that mount. It then finds an empty folder, makes a new memory there,
and gives it a witness. At the next start that witness does not match the real files, so they are found `old` and lose their vote. With three late disks of five, only a recovery ended the outage, though no byte was lost.

Reading the runbook again showed a worse sibling. Its steps leave the old files beneath the mount point. A late mount then starts the host on an old copy, which passes for an heir.

## Options

| Option | What it does | Why not, or why |
|---|---|---|
| A memory that never voted leaves no witness against other files | The real files come back as an heir | It helps only while the blank memory is not admitted. In a rolling reboot each is admitted within seconds, votes on the root disk, and is then hidden by the mount. It does nothing for an old copy beneath. And the host would have to know what a vote is, and forget evidence on that ground |
| `RequiresMountsFor=` on the memory's folder | systemd holds the host back | It covers only the usual path, and only mounts that systemd knows. If the disk is later than its timeout, the job fails and is not tried again |
| Never start on an empty folder without a command | Covers every empty folder | A replaced disk would no longer heal by itself, and an old copy beneath is still served |
| **Note the mount point, and wait for it** | The host records the fact that its memory lay on a mount | Chosen. It only waits, so it cannot make a memory that has forgotten a vote pass for whole. The rules for origins are unchanged |

None of the first three was built. The unit also got `After=` the usual mount, so that the host stops before the disk is unmounted.

## Details that mattered

- The note lies beside `server.toml`, which is the one folder that is certain to be there when the host runs. `process_dir` may be on the late disk too.
- A comparison of devices misses bind mounts, so the host asks `statx` whether the folder is the root of a mount. But systemd binds each of `ReadWritePaths=` onto itself, mounted or not.
  So on the same device a mount counts only if its inode differs from the one in the parent's listing, which is that of the covered folder.
- The note is void once `memory_dir` leads elsewhere, so a move to another path needs no step.

## What is left

A host that may not write beside `server.toml`, or has never started with the disk mounted, has no note. It then [goes by `/etc/fstab`](bugs/memory-without-a-note-starts-beneath-its-mount.md).
If the disk is not listed there either, nothing on the machine says that it should exist.
