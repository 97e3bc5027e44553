# A recovery that found no checkpoint hid history that came back

**Showed.** The simulator found it, at seed 5345 of `--kind forks`. A recovery found only a few entries from the middle of the log. A memory with all of it came back, and every member was made whole. Epoch 1 still read as UNAVAILABLE, for ever.

**Cause.** With no checkpoint to go on from, the fork began the index afresh. A reader took the first checkpoint of the index for the start of the log.

**Fix.** Only position 0 is the start. Before any other first checkpoint the logs are searched backwards, as they are before one that cannot be read.

**Cost.** In such a log, a read of an epoch that is lost waits for that search. Its result is kept for a minute.

**Test.** `Holes.ARecoveryThatFindsNoCheckpointHidesNoneThatComesBack`, and the seed.
