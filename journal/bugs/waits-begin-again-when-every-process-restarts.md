# Waits began again when every process restarted

**Showed.** It was the rest of [limit L27](../limits.md) of 0.2.0. While every process kept restarting within `replace_after_ms`, no dead memory was replaced, and four disks of five did not resume after a power cut.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The waits were counted in the RAM of the processes.

**Fix.** A process keeps their lengths in `ram_dir`, and its next run goes on from there (`WaitKeeper`). Time without a process does not count.
The heirs' wait bears on safety. A power cut takes the file, and besides, what is recalled counts only once one of the very same heirs is seen again. The simulator keeps the file through power cuts, to try that.

**Cost.** While a wait runs, each process that sees it writes a small file in RAM once a timeout.

**Test.** `EveryProcessRestarts.*`.

**Left open, and [mended later](waits-begin-again-when-every-machine-reboots.md).** The group's log could keep the wait, at the price of a new kind of record, and of [a time that all leaders agree on](../separate-review.md#where-the-wait-for-a-dead-memory-is-kept). That was not tried.
Two smaller ways were weighed, and neither was built. A copy in `process_dir` helps only while machines reboot in turn, since a reboot of all must begin the heirs' wait again, and without that no member is replaced.
It would also have a process write to its disk just when that disk hangs, and a process that is stuck in such a write cannot be restarted.
Beats could carry the wait, but they already drop fields to fit their slots, and a run overwrites its last beat before it reads the board.
