# An incremental backup on a link lost its base

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** After `backup monday --since latest`, the link was moved on, and `monday` could not be restored.

**Cause.** The backup noted the link's name as that of its base.

**Fix.** It notes the name of the file that the link leads to, if that is in the same folder.

**Test.** `test_a_backup_that_goes_on_from_a_link_outlives_it`.

**Cost.** None.
