# Sites that share nothing can restore out of order

**Showed.** Two sites each take their own backups. A restores twice, and is lost. B restores without `--after-epoch`, a year behind A's second.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Take two runs. In one, A never restores, and B's is the pod's first restore. In the other, A has restored after an epoch of its choice, and is lost. B's restore reads its backup, its count, its home and its clock,
and all four are the same in both, since A acts only after B's backup was taken, and tells nobody. So B does the same in both. In the first it must go on. In the second, whatever epoch it takes, A may have chosen a higher one.

**Fix.** **Open.** The one safe rule refuses in both runs: every restore that lacks `--after-epoch`, a pod's first too. That breaks every script for restores, on the day that it is needed, and the flag would soon be given as 0 by habit.
The others that we weighed mend only some orders:

| Rule | What is left |
|---|---|
| Note in the pod where it was first saved, and ask for the flag everywhere else | A restores a copy with the flag, and B, the first site, restores without it. That is the second run again |
| Go by the clock alone, and count nothing | Restores come in order, unless one was given a higher `--after-epoch`. But a later one leads only by the time between them, so two that both run soon decide the same epochs. A slope that makes a second a year does not fit: clients work out ticks from the genesis, which leaves room for about 50 years |
| Give the first site's restores several years each, and fit the others' in between | It needs the first rule too, and leaves room for about seven restores. A restored pod that is saved at its new site is a second first site |

What can be seen [is refused](bug-restores-that-share-no-count-go-back.md).

**Test.** `tests/defects/sites-that-share-nothing-restore-out-of-order`, which is expected to fail.
