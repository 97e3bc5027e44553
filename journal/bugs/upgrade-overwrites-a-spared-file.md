# An upgrade overwrites a file that 0.5.0 had spared

**Found by** a model's test of the block device at 9247dd15.

**Showed.** 0.5.0 left a file with given-up writes in its place, beside an empty `volume-V.spared-E-N`. Seconds after the upgrade, the file was filled in place.

**Cause.** The new daemon did not know that mark.

**Fix.** A file whose label matches such a mark is set aside when it is to be filled or deleted.

**Test.** `test_a_file_that_release_0_5_0_has_marked_is_spared` in `tests/block/test_forks.py`.
