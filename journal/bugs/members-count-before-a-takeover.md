# The members of a shard that nobody had taken over counted as copies

**Showed.** After a power cut two of three members were blank, and the shard rightly waited. `ok-to-stop`, `drain` and `replace` gave up the third, and `shard list --short` was empty.

**Found by** models' tests of the replica library and of the commands that change servers, at 9247dd15.

**Cause.** Only the primary's own process knew that the takeover was missing.

**Fix.** That process [reports it to the group's leader](../proof-of-copies.md), and no member of such a shard counts.

**Tests.** `test_a_member_that_has_restarted_blank_is_no_copy`, `ConfirmedCopies.NoMemberCountsUntilTheShardIsTakenOver`.
