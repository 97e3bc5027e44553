# A chain never fetched history that had come back

**Showed.** Epochs that were out of reach at one backup were missing from all later ones, which reported no loss.

**Found by** the separate reviews of 0.2.0.

**Cause.** Only the ends of the base were known, and not its gaps.

**Fix.** `--since` reads the whole chain, asks the pod for each gap, and reports those that remain. A restore merges the files by position. So a damaged file anywhere in the chain is noticed too.

**Test.** `test_an_incremental_backup_fetches_what_its_base_had_to_leave_out`, `test_no_backup_goes_on_from_a_chain_that_is_damaged`.

**Cost.** Each incremental backup reads all of its chain from the local disk. 0.2.0 cannot restore a chain in which a gap was filled.
