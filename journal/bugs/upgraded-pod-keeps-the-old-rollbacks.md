# An upgraded pod kept the old default of `rollbacks`

**Found by** a model's review of the limits at 4e677a79.

**Showed.** Releases up to 0.3.0 wrote `rollbacks = 1` into every `pod.toml`. Such a pod resumed by itself on four disks of five after a power cut, so two old copies could decide an instance twice.

**Cause.** The line looks like an operator's choice, and only the changelog asked for its deletion.

**Fix.** In a pod that was first formatted by such a release, and in its restores, 1 is read as today's default unless `rollbacks_is_chosen = true` stands beside it. No release wrote 0 unasked, so that stays.

**Rejected.** To refuse the file until somebody decides, which would stop every such pod at its upgrade.

**Test.** `ConfigTest.TheRollbacksThatAnEarlierReleaseWroteUnaskedAreRaised`.

**Cost.** After a power cut that leaves a machine dead, such a pod waits for `tenure vouch`, as a new one does.
