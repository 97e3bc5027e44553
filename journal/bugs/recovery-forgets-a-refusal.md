# A recovery forgot a refusal

**Showed.** A far proposal was `REFUSED` while two of five memories were down. The other three disks were lost, the group was recovered, and the proposal was sent again and won.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A recovery kept only what the disks showed, though the process that carried it out had made that refusal itself.

**Fix.** A process keeps a group's refusals when its term ends, and puts them into the fork. That is the process which recovers, unless it has died.
[The rest](refusal-dies-with-its-disks-and-its-leader.md) has no fix. A refusal that lies [beyond a hole](recovery-stops-at-a-hole-in-the-last-segment.md) is kept too.

**Test.** `LostRefusal.StillHoldsAfterARecovery`.
