# A backup with holes could replace the end of a whole chain

**Showed.** Only by reading, and then in a unit test. A full backup that lacked old history took the name of an incremental one, whose chain had it, and deleted that file. Likewise an old `--accept-lost` could excuse a new loss in an incremental backup, whose base held what the figure was given for.

**Found by** a model's test of the operator's tools in disasters at 4e677a79.

**Cause.** Both judged an incremental file without its bases.

**Fix.** The file that is to be replaced counts with its whole chain. An incremental backup that lacks history beyond its base succeeds only if `--accept-lost` is exactly what the chain lacks.

**Test.** `Files.TheEndOfAWholeChainIsKeptBesideABackupWithHoles` and `test_an_old_figure_excuses_no_loss_beyond_the_base`.

**Cost.** To replace an incremental file, its chain is read once.
