# `undrain` trusted a status that lags

**Showed.** In a rolling restart, a memory host did not start again. `undrain` exited with 0, and the next server's restart took the majority.

**Found by** a separate review that attacked the wait of `undrain`.

**Cause.** A status shows a memory as up for three timeouts after it has stopped.

**What failed.** It first believed only a status from three timeouts later, and then from four. Processes do not count the time for which they stall, so no such wait is enough, and its test failed on a crowded machine.

**Fix.** `Status` tells when each process and memory was last heard. `undrain`, `server replace` and `restart end` wait until each one that shows as up has been heard since their first status (`StatusLag`). The pod's own roll call has the same rule.

**Test.** `test_an_undrain_is_not_misled_by_a_status_that_lags`, `LaggingStatus.*`, and `test_nor_if_the_processes_stall_and_so_miss_the_memory_late`, which fails at d9f2a862.

**Cost.** About 35 bytes for each server in a `Status`. The commands no longer wait for four timeouts.
