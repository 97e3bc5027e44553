# The simulator's auditor misses a renewal by a seal

**Mended.** It was in the checker only.

**Showed.** `tenure sim --kind shards --seeds 9301387` at c28464d1, and one seed before: "leaves shard 1 under the token of its primary's last life". That is 1 seed in 1,500.

**Cause.** The primary restarted in epoch 9. The seals of epochs 15 and 18 began new runs of it, and so gave the shard new tokens. `Auditor::given_at` did not count those.

**Fix.** `given_at` is set for the shards that a seal's `new_runs` renew.

**Test.** `ShardSeeds.ThoseThatOnceFailedPass`.
