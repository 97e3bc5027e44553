# A timely proposal lost its turn when the leader fell at the tick

**Showed.** The leader was killed 4 ms before the tick, and the asking process ran 60 ms late, well within the timeout. The next leader sealed without the proposal.

**Found by** the separate reviews of 0.2.0.

**Cause.** Proposals lie only in the leader's RAM, and the next waited for them for one round trip.

**Fix.** A leader tells its cell-mates and the next cell's leader who has proposals waiting (`Proposers`). The next holds a seal until those have sent them again or are dead, for the timeout at most. At first that held failovers too, which now go ahead of such a seal. To wait for everyone would have delayed every takeover, and to ask everyone would cost a mass fault a message for each pair of servers.

**Test.** `Script.proposers`.

**Cost.** A new kind of message: while proposals come, at most one in a beat to each of about eight processes. A seal after a takeover may be a timeout late, if a proposer is.
