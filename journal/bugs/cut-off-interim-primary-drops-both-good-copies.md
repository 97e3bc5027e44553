# Interim primaries kept each other from serving, and one that was cut off dropped both good copies

**Found by** a search for a hang of a minute that `test_an_interim_primary_follows_an_operators_set` had once shown. With no processes on a volume's homes, it cut one daemon after another from the others, and mended each cut.

**Showed.** Within ten cuts, the daemon that was cut off made itself the only copy. Writes then waited until the cut was mended, though two copies in sync lived and reached each other.
The test that first hung has no cut, so it may have had another cause. Some hundreds of kills of an interim primary did not show one.

**Cause.** There were three.

1. A daemon remembered that it had passed the volume on until its own next set, though others had served since. At the next cut it went on alone at once.
2. The two good daemons deposed each other. Each takeover waited for the silent copy for longer than their turns lay apart, and a fence did not count as a sign of a primary.
3. The daemon that had passed the volume on had its next turn in the same round as the others' first.

**Fix.** A change of the set clears that memory, and the patience that had grown with it. A daemon whose copy was just fenced waits for one pause, which is less than lies between a rival's turns.
One that has passed the volume on waits twice as long as the others, and then gives the silent 2 s to answer.

| Tried | Runs of two minutes that hung |
|---|---|
| The first cause alone | 4 of 4, each within six cuts |
| All three, but the patience stays grown | 1 of 2 |
| All three | 0 of 6, in some 230 cuts |

The 2 s are for links that take 0.7 s to connect. Without them a daemon there went on alone for a while after each kill of its primary. Such a failover now takes 9 to 10 s, where it took 4 to 8.

**Test.** `test_a_daemon_that_is_cut_off_again_gives_the_others_their_turn_again` for the first cause, and `test_no_daemon_claims_a_volume_that_a_rival_is_taking_over` for the second. Only those runs show the third.

**Cost.** If a volume has no processes and only one copy is left, its reads go on some seconds later than before.

**Left.** [The others can still be too slow](cut-off-daemon-outwaits-two-slow-ones.md).
