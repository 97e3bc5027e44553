# A replacement that failed had evicted a healthy server

**Found** by a model's attempt to break the fixes at 5f94e853.

**Problem.** A value decided at once held a replacement up in one group. The command failed, and the other groups had dropped the server's good copies.

**Cause.** Only each group's last word looked at values ahead.

**Fix.** The first look does too, and refuses before anything changes. A value that is decided between the two still leaves the change partly done, and the answer says so.

**Test.** `LastCopies.AReplacementThatAValueAheadWouldHoldUpChangesNothing`.

**Cost.** One more field in a group's status.
