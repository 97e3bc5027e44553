# A run was answered before its place in the order was kept

**Showed.** A process died just as it had answered a run's first call. A newer run called the next process. The old one woke, gave no `first_stamp`, and was taken for a new run.

**Found by** a review of a test that had been made to wait for the file.

**Cause.** Another thread wrote `process-ID.runs`, all of it for each run, while the answer went out.

**Fix.** The node's thread writes the run before it answers. The file is now a ring, so that this is one write of 32 bytes to RAM, however many runs there have been.

**Test.** `test_a_run_is_kept_by_the_time_that_it_is_answered`, and `RunFiles.*`.

**Cost.** A new format of the file. Four system calls on the node's thread for each new run, which can wait only if `ram_dir` is not in RAM. If `ram_dir` is full, the run is served all the same, a warning is logged,
and the file is written again with the next run.
