# A recovery kept a blank machine beside a removed server

**Found by** a model's test of the operator's tools at 6b0a3bfc.

**Showed.** A shard's list had two servers, and one was removed. The shard got another copy, and the first server was replaced. A recovery lost both steps.
The operator repeated the list and ran `tenure resume`, with no `--force`, and the blank machine became the primary.

**Cause.** A shard's only copy is never evicted, and the eviction did not count removed servers. The [two guards](repeated-list-after-a-recovery-keeps-the-blank-machine.md) for that case did count them.

**Fix.** All three ask `is_only_copy`.

**Test.** `test_a_removed_server_in_its_list_does_not_hide_that_a_blank_machine_is_the_only_copy`.

**Cost.** `tenure resume` reads the pod map whenever a shard is in doubt.
