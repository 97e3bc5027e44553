# `tenure resume` overlooked the created shards of a group that had no leader yet

**Showed.** Just after `tenure begin` on a restored pod, `resume` missed a changed set and did not refuse, so a dropped copy became a primary. It exited with 0 and left every created shard in doubt.

**Found by** a model's test of the operator's tools at 4e677a79.

**Cause.** It took the shards' numbers from one status. A group without a leader reports none, which passed for having none. A shard whose set was unavailable was no bar either.

**Fix.** `full_status` waits until the leaders of the groups in question have answered, and otherwise fails and names them. `resume`, `shards` and `watch` use it.
Unforced, `resume` also refuses while any set cannot be read. With `--force` it resumes the groups that answer, and exits with 1.

**Test.** `test_a_group_without_a_leader_is_not_taken_to_have_no_created_shards`.

**Cost.** While one group is down, an unforced `resume` must name shards of the others.
