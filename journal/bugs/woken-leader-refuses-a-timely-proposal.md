# A leader that had just woken refused a timely proposal for good

**Showed.** A lone leader stood still for 20 s. A proposal for the next epoch but one was waiting when it woke, and was `REFUSED` as over 64 ticks away. So was every repeat.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Its readings of the memories' clocks had expired, so it counted from its last seal. Since [refusals are recorded](refused-try-wins-later.md), the leader alone had judged the distance.

**Fix.** The process that takes the call says whether the epoch is far by its own clock, and only then may the leader refuse it for that. If they differ, the answer is `UNAVAILABLE`.

**Test.** `Refusals.ALeaderThatHasJustWokenRefusesNoTimelyProposal`.

**Cost.** A flag at the end of a proposal's message.
