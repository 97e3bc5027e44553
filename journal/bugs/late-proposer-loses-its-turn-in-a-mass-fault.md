# A late proposer lost its turn in a mass fault

**Showed.** Just before the tick, the leader's cell and the next were killed, and the asking process ran late by less than the timeout. A leader from a third cell sealed without the proposal.
An attempt to break [an earlier fix](timely-proposal-loses-its-turn.md) found it.

**Cause.** A new leader waited only for the proposers that it had been told of, also if nobody would have told it. The same went for a cell-mate that had restarted since.

**Fix.** A leader that may not have been told holds its first seal until all that live have shown it and have had time to send, for the timeout at most. Failovers go ahead meanwhile. After an outage of over a second it does not wait: those calls have given up, and the failovers would be dated back to its beginning. To tell more processes would have cost messages at every epoch.

A separate review of this fix found two faults in it. At first the wait always lasted the whole timeout, so a rolling restart missed epochs where that is longer than an epoch. And a process that had just started, and knew of no earlier leader, did not wait at all.

**Test.** `LateProposer.*` and `RollingRestart.HoldsNoSealWhileAllArePrompt`, in `tests/sim/late_proposer_test.cc`.

**Cost.** After such a takeover, one seal is up to three beats late, or up to a timeout if some process is late.

**Since.** A leader also waits [if word was lost, and after an outage](unawaited-proposer-loses-its-turn.md).
By reading, one that was not told still misses a proposer that stalls just after it has shown life, or one of another cell that is not yet suspected, if no death is known.
