# The map's log replaced a member that was merely slow

**Showed.** With a wait of 60 s, one change of the pod cost a member its place whose syncs took 0.7 s, and another that had been away for a second.

**Found by** a test that was written for the suspicion.

**Cause.** Nobody leads that log for long, so its leader waited for a second, whatever `replace_after_ms` said. That dates from before waits outlasted a ballot.

**Fix.** It waits as a group does. Its ballots add their waits up, and the reconciler tells it what the pre-votes have seen.

**Cost.** While a member is away, whoever makes a change goes on leading the log for two seconds, and no longer only after the first change.

**Test.** `MapRepair.KeepsAMemberThroughChangesThatIsSlowOrAwayForLessThanTheWait`.
