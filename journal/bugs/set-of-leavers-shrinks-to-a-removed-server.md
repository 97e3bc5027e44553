# A set of leavers could shrink to a server that was removed

**Showed.** Nothing in a run. A set of one server that was leaving and one that was removed could drop the first, and the last copy no longer held its removal up.

**Found by** reading.

**Cause.** Any set in which no server stays was free to shrink.

**Fix.** It is refused if only removed servers would be left.

**Test.** `LastCopiesTest.ASetOfLeaversDoesNotShrinkToOneThatIsRemoved`.
