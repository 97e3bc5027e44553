# A kept watermark stopped a recovered group

**Showed.** A group was recovered while the processes that knew of epochs far ahead were down. They returned, and the next takeover stopped it.

**Found by** a model's attempt to break the fixes at 5f94e853.

**Cause.** The mark in their files was held against the new branch.

**Fix.** A file's watermark yields to that of a later branch on which epochs have settled. A process that returns when no other runs has not heard of that branch, and still refuses.

**Test.** `test_a_file_from_before_a_recovery_does_not_stop_the_recovered_group`.

**Cost.** Such a file no longer exposes a false `--after-epoch` afterwards.
