# A change that its leader held added a blank machine

**Found by** a model's attempt to break [the fix for late changes](late-change-of-a-set-adds-a-blank-machine.md).

**Showed.** A group's disks stalled while a server was replaced by force. A request to add that server was refused, and then took effect.

**Cause.** The leader worked out which servers had been replaced when a try arrived, so the first try knew of none.

**Fix.** It does so whenever it judges the request.

**Test.** `RulingsTest.AChangeThatItsLeaderHasHeldIsJudgedByThePresentMap`.

**Cost.** None.
