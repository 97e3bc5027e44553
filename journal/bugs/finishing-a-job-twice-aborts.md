# A job that is finished twice aborts the daemon, or finishes another job

**Found by** a model's reading of every check that a caller of the replica library can reach.

**Showed.** `tenure_replica_finish` aborted on an id that was no open job's. If the id had been given to a later job, that one counted as synced, so a write could be acknowledged before it was on the disk.

**Cause.** The user saw the core's ids, which are places in a table and are used again at once.

**Fix.** The C layer numbers jobs anew, and never repeats a number. It answers any other id with a line for the log, and changes nothing.

**Test.** `test_a_job_that_is_not_open_is_logged_and_finishes_no_other` in `tests/clients/test_replica_calls.py`.
