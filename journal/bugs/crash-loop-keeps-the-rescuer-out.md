# A crash loop kept the rescuer out

**Showed.** A cell's processes each died before they could lead, and started again. Its groups decided nothing, beside eight healthy processes.

**Found by** the separate reviews of 0.2.0.

**Cause.** Each newcomer seemed fit, so the rescue was dropped, and its wait began afresh.

**Fix.** [The patrol](dead-cell-waits-for-a-rescuer-that-cannot-reach-it.md) goes by whether the groups have had a leader that lasted. Its visit does not end because somebody might lead, and it does not wait for the members' turns again. On slow disks one looping process also deposed the rescuer before each takeover had ended, so a member that has just started now leaves a rescuer alone for 16 syncs.

**Test.** `Patrol.ACrashLoopKeepsNoRescuerOut`, `Patrol.OneProcessThatDiesInEveryTakeoverKeepsNoRescuerOut`.

**Cost.** On slow disks, groups go home that much later.
