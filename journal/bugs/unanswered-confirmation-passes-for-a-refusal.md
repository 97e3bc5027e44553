# A confirmation that had no answer passed for a refusal

**Showed.** With syncs of 3 s, `tenure recover --confirm` said "cannot be recovered now" and "try again". The group was then recovered, and a second try said that none needed it. The operator never heard that its sets were in doubt.

**Found by** chance, and then staged in a separate review.

**Cause.** The server stops waiting after a few seconds, and the fork goes on. The command took every answer that was not `possible` for a refusal.

**Fix.** The answer says that the recovery may yet take effect. So does the command, also if its call fails, and it names the shards that are then in doubt. Nothing was ever done without a confirmation.

**Test.** `BadSpareInMidFork.LeavesTheCallerWarnedThatItMayYetBeDone`, `test_a_confirmation_that_is_not_answered_is_not_called_refused`.
