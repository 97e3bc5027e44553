# A proposal for a shard that was being added crashed a restored leader

**Showed.** After a restore and a higher total, a proposal `at_once` for a new shard ended the leader with SIGSEGV, in pods of 500,000 shards or more.

**Found by** a model's test of the guards at 4e677a79.

**Cause.** Between the roster and the Growth, `Table::is_withheld` read a row beyond the table.

**Fix.** Such a proposal [waits for the Growth](added-shard-is-called-vacant-and-refuses-its-candidate.md), and `is_withheld` answers for any index.
The test is `Turnovers.WithholdARowThatHasYetToBeAddedAfterALoss`.

**Cost.** None.
