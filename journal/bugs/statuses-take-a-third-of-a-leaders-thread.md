# Statuses that came back to back took a third of a leader's thread

**Showed.** `server-floods` measured 30% of the thread, where its bound is 20%. At 9247dd15 it had failed twice with 20.4%.

**Found by** `test_scrapes_get_a_small_share_of_a_leaders_thread`, once copies were counted by proof.

**Cause.** The rest between two statuses was 100 ns a shard, which was meant to be twenty times the pass. That holds for a pod whose shards are spread over many leaders. The only leader of a small pod takes about 40 ns a shard, and took about 25 before the count needed proof.

**Fix.** The rest is ten times one leader's pass. It is as before in a pod of four cells or more.

**Test.** The same, unchanged.
