# A recovery that was given a copy of the first folder let the pod begin again

**Found by** a model's test of 0880c872.

**Showed.** An instance had two values. After the recovery the machines were reinstalled, and a command with the original folder let them begin.

**Cause.** The recovery ended the copy's `unbegun`, and took that for the original's.

**Fix.** The file [names its own inode and birth](../copied-folders.md). A copy lets no server begin, and does not answer a recovery's question.

**Test.** `test_a_copy_of_the_folder_does_not_pass_for_the_original_in_a_recovery`, `test_a_copy_lets_servers_begin_only_on_the_word_that_it_is_the_only_one`.
