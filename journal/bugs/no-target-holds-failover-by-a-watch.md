# No target held the failover time of plain watches

**Found by** [a model's reading of the tests that 0.4.0 changed](../reviews/0.4.0-redesign-tests.md).

**Showed.** Since 0.4.0 `failover_ms` times one client's table, where it had timed the slowest of eight watches. For `last-of-thousand` the two were 911 and 1,808 ms. The targets stayed with the name, and so became easier.

**Fix.** `tools/targets` holds `failover_by_watch_ms` to every target of `failover_ms`. The key keeps the meaning that 0.4.0 gave it, since reports and scripts of that release go by it.

**Test.** `test_a_target_for_failover_holds_for_plain_watches_too`.

**Cost.** More targets read "missed".
