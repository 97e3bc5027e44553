# The bench counted a move that was called off as a needless failover

**Found by** a model's runs of the bench at 4e677a79: 53 to 490 needless failovers in a pod of over 70 servers, with `keepalive`, failback, disks and clients' moves, while racks were killed and restarted.

**Reproduced** at d9f2a862 with 80 servers on a crowded machine, with a line printed for each. One run had 3,285. **Every one named the primary that the shard already had,** and in the 30 that we read the shard was away from home.

**Cause.** The pod asks a primary to release a shard that is to go home. If the home dies before the release is recorded, or a client names the primary, or the leader changes, the move is called off.
The primary has stopped serving by then, so it gets the shard anew, as [the protocol](../../docs/protocol.md#hand-overs) says. The bench knew only the hand-overs that go through.
A small pod records its releases within a few milliseconds, and seldom meets this.

**Fix.** The bench counts these as `moves_home_called_off`. A new token is still needless if the shard is at home, or if a client placed it.
So it is if the home is well and the server keeps no tenure in the group, which is what a wrong verdict or a needless new run looks like.

The next run left 224. They were moves home that reached the bench only after the home had died and returned once more, and so seemed to come too soon. The bench now remembers that earlier life.

On an idle VM, with 80 servers and two racks killed every 2.4 s, d9f2a862 counted 2,342, 0 and 313 needless failovers. The fix counted none with the same seeds.

**Not chosen.** A new leader could send a released shard home without having planned that. But the primary may have prepared another successor, for a drain that has since ended.

**Test.** `WithFailback.AMoveHomeMayArriveAfterTheHomeHasRestartedAgain`, `AwayFromHome.*` and `OnlyShardAwayFromHome.*`.

**Cost.** None in the pod. The report has one more key.
