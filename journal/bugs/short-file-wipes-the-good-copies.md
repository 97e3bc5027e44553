# A short file wiped the good copies

**Found by** a model's test of the clients at 54c72496.

**Showed.** All daemons stopped, and one file was cut short. The volume then read as zeros, and the whole files were refilled from the short one.

**Cause.** The daemon padded the file, and believed its version.

**Fix.** A file that has a version and is shorter than the volume counts as blank and as spared. It is neither padded nor refilled, and the log asks an operator for the whole one.

**Test.** `test_a_file_that_is_cut_short_is_neither_served_nor_changed`.

**Cost.** If every copy in sync has restarted, the volume [waits for that step](volume-goes-back-to-one-old-file.md). Whoever raises a volume's `bytes` must extend its files.
