# Refusals that would last for years filled a group

**Showed.** A client proposed 65,536 values for epochs that were years away, as one with a wrong clock would. From then on the group could refuse nothing at once: a far proposal was
`UNAVAILABLE`, one for a non-candidate waited for its tick, and every checkpoint held them all.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** [A refusal](refused-try-wins-later.md) stays until its epoch settles, and all shared one limit.

**Fix.** One for an epoch over 16,384 ticks away is recorded only while less than a quarter of the room is taken. None can be forgotten sooner, since its proposal could then win.

**Test.** `Refusals.AFloodOfThemThatWouldLastForYearsLeavesRoomForOthers`.

**Cost.** Once that quarter is full, proposals for such distant epochs are `UNAVAILABLE`, and the group's checkpoints are up to about 200 KB larger.
