# A standby that was begun in two batches decided epochs again

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** Four servers were begun and switched off, and then the fifth. The pod had decided nothing, and later took the epochs of another restore.

**Cause.** The guard counts on a pod deciding once most of its servers have begun, and [it did not](restored-pod-without-one-server-demands-a-recovery.md).

**Fix.** It does now, so the operator's next `--after-epoch` covers its epochs.

**What is left.** A first batch that has most of the servers, and a majority of no group.

**Test.** `test_a_restored_pod_begins_with_most_of_the_servers_that_it_still_has`.

**Cost.** None.
