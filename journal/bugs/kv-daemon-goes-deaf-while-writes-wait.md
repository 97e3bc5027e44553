# The key-value daemon went deaf while writes waited

**Found by** a model's test of the replica library at 9247dd15.

**Showed.** While writes waited for a second copy, clients' repeats used up the primary's descriptors. It then accepted no connection again, and kept its shards.

**Cause.** A call that waited had no deadline, and the first `accept` that failed ended the listening thread.

**Fix.** The library answers a call as busy once it has been kept waiting for 10 s. A write that has begun cannot be taken back, so the example bounds its own wait too. It goes on after a failed `accept`.

**Tests.** `ReplicaCalls.ThoseThatAreKeptWaitingAreAnsweredAsBusyAndHaveNoEffect` and `test_a_daemon_that_has_run_out_of_descriptors_accepts_again`.
