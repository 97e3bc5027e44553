# An old hole and one memory that was down stopped every backup

**Showed.** A pod's backups had gone on with `--accept-lost`. With one server of five stopped, none could be made, and the reason given was false: "no leader has a majority".

**Found by** a model's test of the operator's tools at d9f2a862.

**Cause.** A leader passed over a hole only if every member had said that it lacks that history.

**Fix.** It does so once most have, and says that a silent one may have it. The command waits for that memory once, and then saves the rest. It exits with 0 only if the loss is exactly the accepted one.

**Test.** `test_an_old_hole_and_a_memory_that_is_down_stop_no_backup`.

**Cost.** Such a backup takes `--wait` longer. One field in `LogPiece`.
