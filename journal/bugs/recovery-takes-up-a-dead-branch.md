# A second recovery took up the branch that the first had given up

**Showed.** A disk that had missed a recovery came back with a longer log than the new branch had, and the new branch's last disk lost its journal. The
next recovery kept the dead branch, and wrote over the live one. So did one that found a dead branch of a higher ballot in a log, though the records showed it replaced.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The search ended at the last sound checkpoint of any log, and never looked at shorter ones. It also went over to any branch above the newest record's ballot.
And a preview compared only positions, which say nothing across branches.

**Fix.** What a log holds beyond its memory's own record is searched for forks in any case, [however much that is](recovery-takes-up-a-long-dead-branch.md). Only a branch above every record's ballot is followed.
A preview names its branch.

**Test.** `DeadBranch.*`, `WithSpare.ABranchThatALowerBallotHasReplacedStaysDead`.

**Cost.** A preview reads more of each log whose journal is old or lost.
