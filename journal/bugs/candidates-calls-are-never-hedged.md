# Only proposals and reads were hedged

**Showed.** Behind a cut, `SetCandidates` and `GetCandidates` stayed `UNAVAILABLE` however often they were repeated, while a read of the same shard was decided.

**Found by** the separate reviews of 0.2.0.

**Cause.** Hedging knew only of `Answers`. The other calls came back with status OK, so nothing moved the client.

**Fix.** `hedges.h` and `hedges.py` say for each kind of call what a second server may do better, and what to take from its answer. An operator's call is repeated whole.

**Test.** `GoingOn.*IsHedged`, `test_every_call_is_hedged`.

**Cost.** In a real outage those calls take up to half a second longer to say so, and an operator's up to 2 s.
