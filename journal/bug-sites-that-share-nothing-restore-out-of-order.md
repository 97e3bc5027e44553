# Sites that share nothing can restore out of order

**Showed.** Two sites each take their own backups. A restores twice, and is lost. B restores without `--after-epoch`, a year behind A's second.

**Cause.** B's restore reads its backup, its count, its home and its clock. All four are the same whether A has restored never, twice, or after an epoch of its choice. So B chooses the same epoch in each of those runs.

**Fix.** **Open.** Only two kinds of rule would be right in all of them.
One makes epochs a function of the clock alone, so steep that a restore a second later is a year ahead. But clients work out ticks from the genesis, which leaves room for about 50 years in all.
The other refuses every restore that lacks `--after-epoch`, a pod's first too. That breaks every script for restores, on the day that it is needed, and the flag would soon be given as 0 by habit.
To note the first folder in the pod itself would mend one order only: the first site still cannot know of the second's restores. What can be seen [is refused](bug-restores-that-share-no-count-go-back.md).

**Test.** `tests/defects/sites-that-share-nothing-restore-out-of-order`, which is expected to fail.
