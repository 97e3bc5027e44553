# A flood of refused proposals filled the log

**Showed.** A seal listed a refused proposal once for each time that it had come, where a winning one is stored once. So repeats multiplied the history, and used up the seal's room for others' refusals.

**Found by** a model's review of [the fix that made refusals final](refused-proposal-is-later-told-that-it-won.md), which reported twenty times the usual growth. Its load is not on record.

**Cause.** `refusals_through` went through the waiting requests, and not through their distinct values.

**Fix.** A seal lists each refusal once, and none that the log already has.

**Left aside.** Distinct refusals still cost their bytes, since a refusal that is not stored cannot be final. On a real pod one cost 3.9 bytes with tag 0 and 5.9 with a random tag, where a move cost 1.2 and 5.2. A refused creation cost 31.
A writer can make up to 131,072 in a group and an epoch, which in a small group is many times what it can move. A limit by the group's size would tell more non-candidates `DECIDED` in place of `REFUSED`.

**Test.** `Outsider.IsLoggedOnceHoweverOftenItComesAndSoLeavesRoomForOthers`.

**Cost.** None.
