# A late proposer lost its turn in a mass fault

**Showed.** Just before the tick, the leader's cell and the next were killed, and the asking process ran late by less than the timeout. A leader from a third cell sealed without the proposal.
An attempt to break [an earlier fix](bug-timely-proposal-loses-its-turn.md) found it.

**Cause.** A new leader waited only for the proposers that it had been told of, also if nobody would have told it. The same went for a cell-mate that had restarted since.

**Fix.** A leader that may not have been told holds its first seal for the timeout, unless no other process lives. Failovers go ahead meanwhile. After an outage of over a second it does not wait: those calls have given up, and the failovers would be dated back to its beginning. To tell more processes would have cost messages at every epoch.

**Test.** `LateProposer.*`, in `tests/sim/late_proposer_test.cc`.

**Cost.** After such a takeover, one seal may be up to a timeout late.
