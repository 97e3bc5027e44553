# A dead client took its successor's write for its own

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** A client lost power while its write waited for a second copy. Its successor wrote that block once, and the dead write then replaced it.

**Cause.** A write counted as done if the count had risen by one and its bytes were in place. For a successor's empty write, that is true of anybody's.

**Fix.** Each client has a random id. Copies keep the last writer's beside the version, in the same sector, and a primary's replies give it.

**Test.** `test_a_silent_client_does_not_take_its_successors_write_for_its_own`.

**Cost.** Eight bytes of each file that were zero, and zero means unknown, so 0.4.0's files open as they are. Frames keep their size. While some daemons are of 0.4.0, a write whose answer a failover took may get an I/O error. Of two clients that wait at two gateways the dead one may still win, and the live one then gets an error.

**Not taken.** A longer frame would have ended rolling upgrades. The id took the place of the age in a write to a copy, and a takeover now believes the oldest age among equal copies.
