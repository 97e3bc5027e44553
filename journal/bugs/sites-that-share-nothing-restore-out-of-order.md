# Sites that share nothing can restore out of order

**Showed.** Two sites each take their own backups. A restores twice, and is lost. B restores without `--after-epoch`, a year behind A's second.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Take two runs. In one, A never restores, and B's is the pod's first restore. In the other, A has restored, and is lost. B's restore reads its backup, its count, its home and its clock,
and all four are the same in both, since A acts only after B's backup was taken, and tells nobody. So B does the same in both, whatever the pod or the backups recorded beforehand.
In the first run a plain restore must work (D103), and so B takes some epoch. In the second that epoch must be beyond A's (D88). The numbers are [those of the promise check](../../tests/promise-check/promises.md).

**Fix.** There was none without an operator. If A may give `--after-epoch`, it can pass whatever B would take. And if it may not, the clock alone must put the two in order, whichever comes first, and keep them a year apart.
Then restores that take turns between the sites each minute gain a year each minute, and so does a site that has seen none of them. Clients work out ticks from the genesis, in 64 bits of nanoseconds, which leaves room for 50 years: under an hour of such a clock.

The one safe rule refuses in both runs: every restore that lacks `--after-epoch`, a pod's first too. The others that we weighed mend only some orders:

| Rule | What is left |
|---|---|
| Note in the pod where it was first saved, and ask for the flag everywhere else | A restores a copy with the flag, and B, the first site, restores without it. That is the second run again |
| Go by the clock alone, at a slope that fits | Restores come in order, unless one was given a higher `--after-epoch`. But a later one leads only by the time between them, so two that both run soon decide the same epochs |
| Give the first site's restores several years each, and fit the others' in between | It needs the first rule too, and leaves room for about seven restores. A restored pod that is saved at its new site is a second first site |
| Have clients bring the highest epoch that they have seen | The pod has begun by then, and an epoch's tick cannot be moved. Storage that fences refuses its primaries, and the remedy is the same: restore again, with the flag |

What can be seen [is refused](restores-that-share-no-count-go-back.md).

**Closed** [since](../operators-word.md).
