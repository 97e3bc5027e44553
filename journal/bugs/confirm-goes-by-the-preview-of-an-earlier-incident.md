# A confirmation went by the preview of an earlier incident

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** A group's recovery was previewed, and the operator vouched instead. In a later incident `recover --confirm` gave up that group's epochs, though the last preview had left it out.

**Cause.** The command kept its old note of a group wherever the new look showed no loss.

**Fix.** Each look that shows any loss replaces the notes of all the groups that it looked at.

**Test.** `test_a_confirmation_covers_no_group_that_the_preview_left_out`.

**Cost.** A group that the last look could not recover needs another look.
