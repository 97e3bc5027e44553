# After a recovery, a server that was gone could not be removed

**Showed.** Every shard in doubt waited for the daemon of every server. The logs advised a removal, which was refused while shards were in doubt, with `--force` too.

**Found by** a model's test of recoveries and restores, at 9247dd15.

**Cause.** A shard in doubt may have its only good copy on any server, and only a replacement could overrule that.

**Fix.** `remove --disk-is-lost --confirm` removes the server and leaves the shards in doubt, so the daemons then compare the copies that are left. The refusal names that flag. `--force` alone is still refused, since the lost records may have moved a shard to that server.

**Tests.** `test_a_server_that_is_gone_is_removed_while_shards_are_in_doubt`.
