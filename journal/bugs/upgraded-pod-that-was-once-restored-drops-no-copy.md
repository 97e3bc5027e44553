# An upgraded pod that had once been restored dropped no copy

**Found by** a model's test of the core at 54c72496.

**Showed.** After a restore by 0.3.0 and an upgrade, every shard had a primary and `doctor` was content. But an OutOfSync did nothing, in silence.

**Cause.** Such a loss leaves sets in doubt without withholding their shards. Only withheld shards were reported, and no event told of a set that was passed over.

**Fix.** The status names such a shard too, and `doctor` advises `tenure resume`. The daemon gets `SKIPPED`, with the step that ends the doubt.

**Not taken.** To end those doubts at the upgrade would give an operator's word that nobody has given.

**Test.** `MapRecords.ADoubtOfFormat2IsReportedThoughItsShardHasAPrimary`.

**Cost.** In a group that has had a loss, each status passes over one byte for each shard.
