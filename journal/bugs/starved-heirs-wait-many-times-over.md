# A pod that was short of CPU waited for a bad disk many times over

**Showed.** On two starved cores, after a power cut with one hung disk, some groups did not resume for a minute.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Heirs waited by the clock of timeouts, which runs up to 16 times slow in a process that is late. And each ballot had to last for two seconds of it to find that a disk hung, while rivals ended them sooner.

**Fix.** That wait goes by `Clock::unslowed`, and [the host itself says that its disk hangs](hung-hosts-pile-up-unnoticed.md).

**Test.** `BadDiskAfterPowerCut.IsDoneWithoutThoughLeadersKeepChanging`.
