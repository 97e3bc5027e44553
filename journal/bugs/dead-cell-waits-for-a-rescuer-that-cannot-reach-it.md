# A dead cell waited for a rescuer that could not reach it

**Showed.** A cell's processes died while the next cell was cut off from its memories. Its groups stopped for good, though eight other processes reached them. So did the groups that lay beyond the reach of a cell's survivors.

**Found by** the separate reviews of 0.2.0.

**Cause.** Only the leader of the next fit cell rescued, and fitness was judged at home. Nothing looked at whether the groups had a leader afterwards.

**Fix.** The ring stays, since it is quick, and `Patrol` checks its result. Every process notes when each group last had a leader and each server was last heard of. If that is too long ago it probes, and then visits the cell, in its turn.

**Test.** `Patrol.ALaterCellRescuesOneThatItsSuccessorCannotReach`, `Patrol.TheLastFollowerRescuesACellThatNobodyElseReaches`, `Patrol.GroupsBeyondTheReachOfACellsSurvivorsAreRescued`. `Patrol.NobodyVisitsACellThatIsWell` holds it back.

**Cost.** A cell with a group that nobody can resume has a visitor most of the time, who takes the spare place. A large pod sends a few more probes. Such a rescue takes six timeouts, and three more for each process that comes earlier and cannot help.
