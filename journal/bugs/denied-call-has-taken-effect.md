# A call that was denied had taken effect

**Showed.** A reload lowered a caller's role while its creation was open. The library repeated it, and raised PERMISSION_DENIED, though the first try had made the shard.

**Found by** a model's test of the clients at 54c72496.

**Cause.** Both libraries allowed for an earlier try only after UNAUTHENTICATED.

**Fix.** After a try that may have been taken, PERMISSION_DENIED and UNIMPLEMENTED are reported as UNAVAILABLE. `create_shard` so raises `OutcomeUnknown`, with the request id.

**Test.** `GoingOn.ADenialOfARepeatedCallLeavesItsOutcomeOpen` and `test_a_denial_of_a_repeated_creation_leaves_its_outcome_open`.

**Cost.** None.
