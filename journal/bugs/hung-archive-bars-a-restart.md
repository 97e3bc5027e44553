# An archive's mount that hung kept its host from being restarted

**Showed.** A host that was stopped or killed while its archive hung never finished exiting, and kept its locks and ports, if another program had been first to wait for the same path.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Linux lets no signal end that wait, and a process lives for as long as any of its threads.

**Fix.** Each visit to the archive is made by a child process that shares the host's RAM and none of its descriptors (`run_apart`). A copy locks its log's folder in the archive, so that it cannot overtake
a call that an earlier host left there. The unit has `KillMode=process`, or systemd would wait for the child.

**Test.** `test_without_their_archives_memories_serve_all_but_old_epochs[hung]`, whose hosts now wait behind another program.

**Cost.** A short-lived process for each block that is read from the archive. One that is stuck keeps its dead host's RAM until the mount answers.
