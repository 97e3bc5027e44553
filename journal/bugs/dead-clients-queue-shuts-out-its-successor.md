# A dead client's queue shut out its successor

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** A client died in the wait before its first write, with more queued. Its successor at that gateway got an I/O error, and the dead writes landed.

**Cause.** One way out of a request did not note the time, so the gateway's own sleep passed for the client's pause.

**Fix.** Every request ends in `end_request`. A client also follows a write of the one that it replaced at its gateway, whose try may have been on its way.

**Test.** `test_a_silent_clients_queue_does_not_shut_out_its_successor` and `test_nor_does_its_try_that_was_on_its_way`.

**Cost.** None.
