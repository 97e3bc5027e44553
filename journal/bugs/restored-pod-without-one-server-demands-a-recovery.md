# A restored pod that lacked one server decided nothing

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** With four of five servers begun, every group asked for a recovery, which was refused.

**Cause.** A restore left each log's fork as its last record, and only all of its members decide a fork.

**Fix.** The restore puts the fork into the logs, and leaves the record that would follow it in the buffers.

**Test.** `test_a_restored_pod_begins_with_most_of_the_servers_that_it_still_has`.

**Cost.** None. Folders that an earlier restore wrote still need all their servers.
