# A disk that was stuck in a read silenced its whole host

**Showed.** About a second after a disk stopped answering the scrub's reads, its host served no heartbeat, mail or group, though those lie in RAM.

**Found by** the separate reviews of 0.2.0.

**Cause.** After 5,000 misses of the page cache the host's only thread read the disk itself. It always did so to open a log, after an error, and on file systems without `RWF_NOWAIT`.

**Fix.** That thread takes only what is cached, and `ReadThread` does the rest. A slow read is `kNotYet`, and one that is stuck is `kUnreadable`, so another memory is asked and `doctor` names this one.

**Test.** `StuckReads.*`, in `tests/disk/reads_test.cc`.

**Cost.** One more thread in a host. On a file system that cannot say what is cached, each piece of a log that is read goes to it and back.
