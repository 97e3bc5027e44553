# A stand-in kept the place of a cell that returned

**Showed.** Two cells took no connections, and one of them restarted. From then on its servers answered for no other cell's shards.

**Found by** a separate review of [referrals round the ring](second-visitor-is-crowded-out.md).

**Cause.** While the cell was away, another leader took its place on the board before it. Every call renewed that visit, whatever had become of its reason.

**Fix.** A visitor that is out of turn watches the leader whose place it has. It stays away for eight timeouts at first, and whenever that one changes, restarts or takes connections again. Then it returns only if it is still needed.

Two more faults of referrals were found by reading. A query that was passed on could come back to the process of 0.2.0 that had asked it, which then sent its own call's answer away. It now travels in a field that 0.2.0 passes over.
And proposals that had outlived their calls could fill all 32,768 places of a helper. They now get half.

**Test.** `CellWithoutConnections.Gets*`, `Patrol.ProposalsThatOutliveTheirCallsLeaveAHelperRoomForCalls`.

**Cost.** Calls that need a stand-in wait, or are `UNAVAILABLE`, for those eight timeouts. A stand-in sends one check in each timeout. Two more fields in a referral. A process of 0.2.0 helps only with a query's first referral.
