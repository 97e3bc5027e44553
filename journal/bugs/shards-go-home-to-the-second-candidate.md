# Shards went "home" to their second candidate

**Showed.** With daemons that keep their sets, and failback, the bench counted needless failovers in lumps far smaller than a server's share.

**Found by** the bench, when whole machines died and returned.

**Cause.** Failback sent a shard to the first server of its set. Once the primary had dropped the dead home, that was the second candidate.
So a shard on its third candidate was taken from a healthy server, and moved again when the home was back. Few shards are there: a failover picks the third only if
the second is dead or in doubt, or if the third is all that a set has left. In six runs of 16 servers, nearly all of about 1,600 needless failovers were such moves. The bench was right.

**Fix.** A shard stays where it is while its set has dropped the first of its drawn candidates. The simulator's rule that shards must go home has the same exception.

**Test.** `GoingHome.AShardWaitsWhereItIsWhileItsHomeIsOutOfTheSet`.

**What is left.** A shard with an operator's list still goes to the first of its set, since the log forgets the list's order at the first set.

The bench also counts a move home that is called off more than a second after any fault, and we left that rule alone. We saw such lumps only on an overloaded machine, and traced one, of 21 shards.
The primary's request to drop the dead home took 1.6 s. Meanwhile the home was back, and the leader asked for the release. Then the drop was decided, so the shard could not go, and got a new token.

**Wrong guess.** We first suspected that a new leader, which knows nothing of the last one's plans, calls the moves off. It can, but those that we saw fell within the second that a fault excuses.
