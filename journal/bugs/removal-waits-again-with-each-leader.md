# A removal's wait began again with each leader

**Showed.** A removal that had once had to wait never ended while some leader restarted every few seconds. It came from [a fix](new-leader-forgets-that-a-removal-must-wait.md).

**Found by** a separate review that attacked that fix.

**Cause.** That fix wanted every group to have had one leader for 30 timeouts.

**Fix.** The map says since when removals wait, and the time counts from then.
[A later fix](leader-falls-before-a-removal-notes-its-wait.md) has taken its place.

**Test.** `LeavingPrimary.HoldsNoRemovalUpForGoodWhileLeadersChange`.
