# A confirmation gave up a group that was never shown

**Showed.** The preview showed a loss of group 0 only. By the time of `--confirm` group 1 refused too, and its whole history was given up.

**Found by** a model's attempt to break the fixes at 5f94e853.

**Cause.** The command picks its groups anew, and only previews that existed were remembered.

**Fix.** A preview that advises `--confirm` also notes the groups that it looked at and showed no loss of. Those are refused until they have been shown.

**Test.** `test_a_confirmation_covers_no_group_that_the_preview_left_out`.

**Cost.** A small file for each group, until all are well.
