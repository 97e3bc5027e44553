# The bench took a renewal for a wrong answer

**Showed.** `thousand-real-servers-given-16-cores` failed once on a busy machine: a restarted server's watcher "was not told just what concerned it" in one group.

**Found by** a run of the tests.

**Cause.** The checker was wrong. A `Settled` lists a shard that is `renewed` even if its value stays the same. The check of a server's watch is older than that, and expected only changes.
It seldom showed, since a restarted server's renewal is usually in its watch's first epoch. It comes later if the leader seals that epoch before it hears of the restart.

Restarting 6 of 104 servers for 200 ms, with epochs of 200 ms and beats of 500 ms, gave 169 such violations, and each of those streams had a renewal. The first failure left only a digest,
so it is not proved to have been the same.

**Fix.** The history keeps the renewals that the watchers of all shards were told. A server's watcher must be told just those of its shards, marked as such. That run now has no violation.

**Test.** `Renewals.*` in `tests/bench/own_shards_test.cc`. A renewal that is left out or not marked used to pass, and now fails.
