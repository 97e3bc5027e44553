# A slow restore decided epochs again

**Showed.** Another restore was made and used while the first still ran. The first then started unasked.

**Found by** a model's attempt to break the fixes at 5f94e853.

**Cause.** Its word was dated when the folders were finished.

**Fix.** It is dated when the command starts.

**Test.** `test_a_restore_that_another_has_overtaken_does_not_start`.

**Cost.** A restore that takes over a minute always needs the word again.
