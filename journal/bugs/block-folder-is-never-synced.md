# The block device never syncs the name of the folder that it makes

**Found by** a model's review of the design at 9247dd15.

**Showed.** Only in the code. A power cut soon after a daemon's first start could take its whole folder, with acknowledged writes.

**Cause.** The daemon synced the folder, which does not make the folder's own name last.

**Fix.** At each start it syncs every folder above its own that it could have changed.

**Test.** `test_a_daemon_syncs_the_name_of_each_folder_that_it_makes` in `tests/block/test_limits.py`.
