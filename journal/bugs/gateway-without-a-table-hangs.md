# A gateway whose table had ended hung at the next failover

**Showed.** Its token was retired, the primary died, and it asked the dead one for ever. Likewise a daemon whose `KeepAlive` was refused ran on, and was never a primary again.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Neither looked at the library's verdict.

**Fix.** While its table is not current, a gateway tries the homes in turn. The daemon exits, so that it can be started again.

**Test.** `test_a_gateway_whose_table_has_ended_finds_the_next_primary`, `test_a_daemon_exits_when_the_pod_takes_its_word_no_more`.
