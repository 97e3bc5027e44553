# A recovery missed a fork that release 0.2.0 had made

**Showed.** 0.2.0 recovered a group, which went on. Every journal was lost. The next recovery kept the log only up to the first.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A branch's checksums are seeded with the ballot of its fork, and 0.2.0 wrote that only into the buffers.

**Fix.** That ballot is the millisecond of the recovery and a server's id, and the fork's checkpoint says which epoch had ticked. So every ballot of those ten seconds is tried on one short entry
(`consensus/unnamed_forks.h`). That fails if the checkpoint's start is damaged everywhere, or if the recovery counted from a log or a clock that was further ahead.
So the ballot in the processes' watermarks is tried too, on every checkpoint that fails its checksum. Those watermarks outlast a restart.

**What is left.** Every journal and every `process_dir` is lost, and the checkpoint does not show the time. The ballot is then stored nowhere, and could only be guessed among all the milliseconds
of the pod's life for each server: 3 × 10¹⁰ checksums for each year and server. The preview shows that loss.

**Test.** `UnnamedFork.*`, `Loss.ItsCheckpointShowsAboutWhichBallotItHad`.

**Cost.** Up to 10,000 short checksums for each server of the pod, for each such checkpoint that fails its own.
