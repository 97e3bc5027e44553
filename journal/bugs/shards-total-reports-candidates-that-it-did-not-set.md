# `tenure shards --total` reported candidates that it had not set

**Showed.** While the processes restarted, `shards --total 20 10-19=3,4 --force` succeeded, and created shard 12 kept its set.

**Found by** a model's test of the operator's tools at 4e677a79.

**Cause.** As [for `resume`](resume-after-begin-overlooks-created-shards.md): a group between leaders seemed to have no created shards, so no set was looked for.

**Fix.** The command takes its status from `full_status`.

**Test.** `test_added_shards_overrule_a_created_ones_set_though_its_group_is_between_leaders`.

**Cost.** Shards can be added only while every group has a leader.
