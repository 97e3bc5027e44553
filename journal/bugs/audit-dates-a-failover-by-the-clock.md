# The audit dated a failover by the clock

**Showed.** `outside-audit-lasting` failed once: seven shards of one server "lost their tag" in epoch 65. Full disks had stopped every group at epoch 63, and
every process was restarted half a second later. The new leader rightly renewed their tenures in the first epochs that it could.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The audit was wrong, and not the pod. It let a failover take only an epoch whose tick came after the harm. In a group that is behind, it takes an older one.

**Fix.** It may also take an epoch of that group that no watcher had yet seen settled when the server was harmed. In the failed record that adds epochs 64 to 68, and no other.

**Test.** `test_a_group_that_is_behind_renews_a_restarted_server_in_an_epoch_long_due`, with the two cases that must still be breaches.
