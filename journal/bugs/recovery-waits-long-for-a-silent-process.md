# A recovery waited long for a silent process

**Showed.** With one fast clock and a process down, each call of a recovery took 1 s or five timeouts, group after group, though it had `--after-epoch`.

**Found by** a model's reading at 6b0a3bfc.

**Cause.** It asked the silent process for as long as when its answer is needed. With the operator's word, that answer only shortens the wait for the lost epochs.

**Fix.** With that word, the processes get one round of 250 ms or one timeout. The groups are still asked in turn.

**Test.** `LossBesideAFastClock.WaitsOneRoundForASilentProcess`.

**Cost.** A process that misses that round lets the fast clock count.
