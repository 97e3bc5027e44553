# Three things that were assumed of the system

A separate review compared the code with the manuals.

- **`ram_dir` was never checked to be in RAM.** On a disk, the witness went into the machine's image, and one old image decided an instance twice. Both daemons, and `--check`, now refuse
  anything but a tmpfs. Falling back on `/dev/shm` would have kept such settings working, but would silently ignore what the operator wrote. A snapshot of a VM with its RAM still has the witness.
- **`RWF_NOWAIT` may yield 0 before the end of a file,** on Linux 5.9 and 5.10, and the host served zeros. Such a read now goes to the reading thread. One at the file's true end does not,
  since the newest entries of a log often lie only in the witness, and are read by every takeover.
- **`After=time-sync.target` waited for nothing,** since the package enabled no service that waits. Wanting `systemd-time-wait-sync.service` would keep a pod down for as long as its time servers are,
  and a wait in each daemon's unit would delay every restart. `tenure-clock.service` waits once for each boot, for at most 30 s.
