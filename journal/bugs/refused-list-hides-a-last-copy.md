# A refused list hid a shard's last copy

**Showed.** The set was {Y}, and its primary was refused {X}, which was leaving. For 30 timeouts Y could then be replaced. It came from [a fix](refused-first-set-bars-every-removal.md).

**Found by** a separate review that read that fix.

**Cause.** The leader judged the refused list in place of the set.

**Fix.** It judges both.
[A later fix](leader-falls-before-a-removal-notes-its-wait.md) has taken its place.

**Test.** `LastCopiesTest.AListThatIsHeldHidesNoLastCopy`.
