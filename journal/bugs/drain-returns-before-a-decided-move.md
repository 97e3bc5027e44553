# `server drain` returned before a decided move, and waited for one that could not come

**Showed.** A value decided `at_once` named a server for a coming epoch. `server drain` returned, and the server then gained the shard, perhaps in the middle of its restart.
And where a shard's only other candidate had no storage daemon, the command waited in vain and failed, where it should have said that the shard stays.

**Found by** a reading of the command.

**Cause.** It looked only at settled epochs, and only at other servers' processes.

**Fix.** A group's status lists the drained servers that its decisions for coming epochs name, and the command waits for those. It counts a candidate only if its daemon is on time.

**Test.** `test_a_drain_outlasts_a_value_that_was_decided_at_once` and `test_a_drain_waits_for_no_candidate_whose_storage_daemon_is_gone`.

**Cost.** A field in a group's status. A drain may take as long as that epoch is away. A leader of 0.2.0 lists none.
