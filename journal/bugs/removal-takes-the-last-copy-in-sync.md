# A removal took a shard's last copy in sync

**Showed.** A server was removed for good though a shard had no other copy: when the set shrank during the removal, when two removals ran at once, and when the shard's group had no leader.

**Found by** the separate reviews of 0.2.0.

**Cause.** One check, from a status taken before the change was decided, in which silence counted as a yes.

**Fix.** It is a condition of the last step too: every group, by the newest map, must report no set that needs a leaving server. A copy counts only if its server is up, and the set is not in doubt. From that map on a leader
refuses a set that has only leavers, so the report stays true. A removal that finds another begun asks again. A list in the map that a set outranks no longer bars a removal.

**Test.** `LastCopies.*`, `LastCopiesTest.*`, `ChangesTest.TheLastStepOfARemovalAsksEveryGroupForLastCopies` and `AnUnheardGroupMayHaveALastCopy`.

**Cost.** Any group without a leader holds every removal up. A primary that is leaving cannot drop its last peer, so its writes wait until it has added another. A leader that lacks the map which its log names changes no set.
In format 1 the log names no map, so a new leader with an old one can still take such a set.
