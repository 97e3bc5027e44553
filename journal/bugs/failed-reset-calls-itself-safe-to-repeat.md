# A failed reset called itself safe to repeat

**Found by** a model's reading of `tenure shards` at 8629ae68.

**Showed.** When a reset had no verdict, or one of several failed, the command said "It is safe to repeat". A repeat then reset those shards again that had been reset, which can give up the writes made since.

**Cause.** A repeat of the call is safe, since it names the set's version. A repeat of the command reads the versions anew.

**Fix.** The command says which shards were reset, and for one without a verdict, which version shows that it was not. It also sends at most 4,096 entries in a call, so that a group still remembers the first when it answers.

**What is left.** The pod cannot tell a second command from a second wish, so one that is typed again all the same resets again.

**Test.** `test_a_reset_of_several_shards_that_fails_says_which_were_reset`.
