# A primary that was being removed could not drop its dead peer

**Showed.** The set was {X, Y}, X was leaving, and Y died. The set {X} was refused, so the volume waited for an operator.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A removal's last look at the sets and its last step are not one, so no set could be allowed to come to rely on a leaver.

**Fix.** While some group reports a shard with no other live copy, the map says that removals wait. Such a map removes nobody, and by it a set may shrink to leavers.
The last step takes a later map, and new reports by that.
[A later fix](leader-falls-before-a-removal-notes-its-wait.md) has taken its place.

**Test.** `LeavingPrimary.DropsItsLastPeerWhenThatDies` and `ChangesTest.AMapThatLetsSetsRelyOnLeaversRemovesNobody`.

**Cost.** A field in maps of format 2. That drop waits for a change of the map, and so needs its log.
