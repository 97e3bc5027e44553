# A recovery that was refused was put to another server

**Showed.** A server answered a confirmed `Recover` with "it has a leader, and needs no recovery". The library sent it to a second server, which carried it out. Had that taken over 2 s, the caller would have been given the refusal.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The hedge took every answer that was not `possible` for no answer.

**Fix.** Only a `Recover` that no process answered is hedged, and a preview that found too few memories, which moves the client for the confirmation. The second server's refusal is not taken either, since the first copy may yet be carried out.

**Test.** `GoingOn.ARecoveryThatWasRefusedIsNotPutToAnotherServer`, `test_a_recovery_is_hedged_only_if_it_had_no_answer`.
