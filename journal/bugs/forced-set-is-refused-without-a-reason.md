# A forced set was refused without a reason

**Showed.** `tenure shards 7=4 --force` said that the shard "was answered REFUSED", and that it was safe to repeat. A value that had been decided at once for a coming epoch named server 3.

**Found by** a review.

**Cause.** The command printed only the verdict's name.

**Fix.** It gives the reasons that can apply to an operator's list, and a next step for each.

**Test.** `test_a_forced_set_that_is_refused_says_why_and_what_to_do`.

**Cost.** None. A verdict carries no reason, so the command cannot say which of them it was.
