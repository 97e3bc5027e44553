# Python's `leave()` hung in a signal's handler

**Found by** a model's reading of the libraries at 4e677a79.

**Showed.** A call of `Serving.leave()` that interrupted a request of the same thread never returned.

**Cause.** Its lock was not reentrant.

**Fix.** It is, and what it guards is whole between any two lines.

**Test.** `test_a_signals_handler_may_leave_in_the_midst_of_a_request`.

**Cost.** None.
