# A fork left out a member that a lost change would have dropped

**Showed.** The newest record was a change of members that never won. The member that it dropped got no fork, and later resumed the old branch with a silent one.

**Found by** the separate reviews of 0.2.0.

**Cause.** The fork went only to its new members, who were chosen by that record.

**Fix.** A fork names every memory that answers as its members before, and needs them all. A memory that holds one branch has no vote in another.

**Test.** `ForkOnMembersOnly` and `VoteAcrossBranches` in `tests/planted`, and `spec/fork.pml`.

**Cost.** Spares get the fork and the log since the last checkpoint, and each must take them.
