# A new run's OutOfSync left only its blank disk

**Found by** a model's test of the storage daemons at 4e677a79.

**Showed.** A daemon came back on a blank disk, answered `DEAD` with an OutOfSync, and cut a set down to itself.

**Cause.** The request covered every shard that the daemon had been told of.

**Fix.** [It covers only shards that were taken over](out-of-sync-covers-shards-not-taken-over.md). The pod takes that for granted in one case, in which it knows that the daemon's own copy is whole: the log shows no earlier run of that server, and the shard is at version 0. After a checkpoint of an earlier format, no run counts as the first.
Nor does any [after a loss](new-run-after-a-restore-passes-for-the-first.md).

**Not taken.** The process's own list of runs is lost in the very power cut that blanks a disk. Sparing only servers that are `DEAD` fails for a daemon that drops a copy by its own timeout.

**Test.** `Served.ACopyLeavesOnlyTheSetsOfTenuresThatWereTakenOverBefore`, `Served.AFirstRunNeedsATakeoverOnlyWhereTheCandidatesHaveChanged`, and the planted bug `kServeDropsUnseen`.

**Cost.** A byte for each server in checkpoints, and one for each gain in a page.
