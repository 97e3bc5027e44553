# A second recovery blamed the clocks

**Showed.** The simulator found it, at seed 731422 with `--changes`. A group was recovered, took a checkpoint while its lost epochs passed, and lost its majority again. `tenure recover` refused until they had passed, and said to set clocks that were right.

**Cause.** A record's mark was known for one that had been written off only in the fork's own segment. After that it passed for an epoch that had settled before its tick.

**Fix.** The head of a buffer says so. To doubt every mark of a recovered log would have needed no new field, but would have hidden clocks that really are behind.

**Cost.** A few bytes in each head until the first seal. It needs format 2.

**Test.** `SecondLoss.*`.
