# A late repeat of a creation made a shard

**Showed.** After 16,384 other refusals in its group, a request id that had been told `CONFLICT` made a shard. So did one whose shard had been deleted.

**Found by** a model's test of the operator's tools in disasters at 4e677a79.

**Cause.** `Registry` forgot by count, and a forgotten id passed for new.

**Fix.** An id that leaves the exact list goes into a Bloom filter, which is a part of the table. A request that the filter knows is refused. If it names another group's number, that group is asked only for an outcome that it has.
The tests are `Turnovers.RememberEveryLivingShardAndRefuseAnIdWhoseOutcomeIsForgotten`, whose last line used to assert the bug, and `Turnovers.CreateNothingForAnIdThatItsOwnGroupHasForgotten`.

**Left aside.** Keeping every id lets a checkpoint outgrow its one write. A time in each request would be exact, but `--request-id NAME` and every existing caller have none to give.

**Cost.** Format 4. A checkpoint grows by up to 2.9 MB, and not at all before 16,384 ids have been forgotten. By arithmetic, with 2^24 bits and four marks, a new id is wrongly refused once in 500 after a million forgotten ids in one group,
once in four after five million, and nearly always after twenty million. The remedy is the usual one, another id. A pod of 48 groups that deletes a shard each second reaches the first figure in a year and a half.
