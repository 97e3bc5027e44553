# The promise check blamed versions that a replacement raises

**Found by** a model's run of the promise check at 6fba9d4d, with seed 9102. Another model traced it in the record.

**Showed.** `sets_in_order` and `last_copy_stays` were broken, though the pod had done what [the manual](../../docs/shards.md) says.

**Cause.** A try that would add a replaced server raises the version and keeps the servers. One rule did not know that. The other took a raised version of an empty list, which means any server, for a set that had lost them all.

**Fix.** The first allows only the next version with the same servers, after such a try. The second passes over empty lists. The record of that seed then breaks nothing.

The check also took the gRPC code on a watch's error output for an epoch, and died of it. It now reads that line as part of the complaint.

**Left.** With seed 9103 and `--serve --once`, `sets_in_order` still blames a replacement for a shard that was added later, whose draw the record lacks, and for a last copy that was given up. `changes_finish` blames a refused replacement whose advice, to drain, the act never follows. A model that read the record found the pod right in each.

**Test.** `tests/promise-check/self-test` still shows that each rule fails on a doctored record.
