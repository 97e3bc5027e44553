# After a power cut, third copies take half of the effort while most shards take no write

**Found by** a rerun of the staggered power cut, once [`tenure_replica_next`](replica-next-never-returns-0.md) was mended.

**Showed.** 48 servers with 250,000 shards shared six cores of a busy machine. The pod no longer stayed down, but 50 s after its return 145,000 shards had taken no write, in both of two runs.

**Cause.** Every shard needs one fill before it takes writes, and another for its third copy. The two kinds had 16 places each, and the pod could do about 6,000 fills a second in all.

**Fix.** While shards that take no writes stand in line, the others keep only an eighth of their places. Two runs of the same test left 117,000 and 69,000 after 50 s, and the count kept falling.

We also let shards gather for one lookup while the last was under way. By itself that left 126,000, and with the fix 364, in one run each under other loads. It can delay a claim, so it was taken out. It is worth measuring on a quiet machine.
The first 17 s are still spent in asking every server for its stamps.

**Test.** `ShardsThatTakeNoWritesAreFilledBeforeOthersGetTheirThirdCopies` in `tests/replica/copies_test.cc`.
