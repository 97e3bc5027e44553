# An event that names a huge server's id aborts a replica

**Found by** a model's reading of every input that the replica library takes.

**Showed.** With a process that was made to send one. No real process does.

**Cause.** The library keeps a row for every server up to the highest id, and tried to allocate four billion. Look-ups and messages had their ids checked, and events did not.

**Fix.** Such an event ends the replica with an error.

**Test.** `test_an_event_that_names_an_impossible_server_ends_the_replica` in `tests/clients/test_replica_calls.py`.
