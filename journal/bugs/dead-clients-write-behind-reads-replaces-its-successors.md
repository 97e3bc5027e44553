# A dead client's write behind reads replaced its successor's

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** A client lost power with 63 reads and a write queued at a slow gateway. The write landed on that of its successor.

**Cause.** Every read counted as a sign of life, even one from a queue.

**Fix.** One rule for reads and writes: a request is dated back by as long as the gateway has been more busy than idle since the client's last pause. So that a failover does not cost a client with two paths its turn, 10 ms count as a pause if a prompt reply has just shown that it missed no write.

**Test.** `test_a_silent_clients_write_behind_reads_does_not_replace_its_successors` and `test_a_short_pause_after_a_reply_that_was_held_up_shows_no_life`.

**Cost.** A client that reads without a break while another writes looks like a queue. It must pause, or attach anew, before it writes.

**Not taken.** If only a pause of 250 ms showed life, a standby that polls a block more often could never take over. nbdkit gives a plugin no way to see whether the socket is empty, which would be exact.
