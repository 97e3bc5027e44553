# Waits began again when every machine rebooted

**Showed.** While every process of a cell kept restarting without its `ram_dir`, within `replace_after_ms`, no dead memory was replaced.

**Found by** a staged test, after [the fix for restarts](waits-begin-again-when-every-process-restarts.md).

**Cause.** Each process kept its own wait, in a file in RAM.

**Fix.** The head of each record says for how long each member has been of no use, and a takeover goes on from the newest. That needs no new kind of record, and no time that leaders agree on:
the head has a length, and the time of the memory that holds it. So the gap between two leaders counts, up to a takeover's limit, and an old wait lapses as it did before.
A leader that writes seldom writes an empty record after each quarter of a wait. The process's own count is deleted, with its part of the file.

The file stays for the heirs' wait, since heirs that wait can write nothing. A reboot of all must begin that wait again anyway.

**What failed.**

- Without the time between leaders, the pod map's wait gained only 150 ms in each run.
- A head that was dated by the host's last info was up to 640 ms too old. Every short run then counted twice, and the memory was replaced too soon.

**Test.** `EveryProcessForgets.*`, `EveryRunIsShort.*` and `OldWait.CountsForAProcessThatHasSeenNoneOfIt`.

**Cost.** About 20 bytes at the end of a buffer's head, while a member is of no use. The log's entries are as they were.
