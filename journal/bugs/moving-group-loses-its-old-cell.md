# A moving group stopped when its old cell lost its memories

**Showed.** Four of its five members had arrived and every process lived, yet its leaders deposed each other for ever.

**Found by** the separate reviews of 0.2.0.

**Cause.** The succession order is read from the old cell's board. Without it each process saw only itself, and through relays each won its pre-vote.

**Fix.** A process that cannot read the board leaves a group to the one that the routes name, while that one answers probes.

**Test.** `MovingGroups.ComeToRestWithoutTheBoardOfTheirOldCell`.
