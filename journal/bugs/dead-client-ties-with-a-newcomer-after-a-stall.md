# A dead client tied with a newcomer after a stall

**Found by** a model's attempt to break [the fix of a paused gateway](paused-gateway-writes-for-a-dead-client.md).

**Showed.** A dead client's queue lay at a stalled gateway, where a third client attached. The queue then replaced what its successor had written elsewhere.

**Cause.** Both were dated at the stall's start. A tie took the turn, and whoever has the turn follows the last holder's write, and so all that this one had followed.

**Fix.** No request is dated before its client attached, and only a later date takes the turn.

**Test.** `test_a_newcomer_after_a_stall_does_not_let_a_silent_clients_queue_in`.

**Cost.** None.
