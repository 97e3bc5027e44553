# A second fork lost more than was confirmed

**Showed.** The disk with the only sound copy of some old epochs hung in the middle of a recovery. The process [forked again](disk-that-fails-in-mid-fork-needs-an-operator.md) without it, and those epochs were lost, though the operator had been shown them as known.

**Found by** a review, and staged in the simulator.

**Cause.** The consent that passed to the second fork said nothing of `also_lost`, which then allows all.

**Fix.** It passes on the `also_lost` that was confirmed.

**Cost.** Such a group waits for the disk or for an operator. Status names the disk, and a new `tenure recover` shows the greater loss.

**Test.** `BadMemberInMidFork.*`.
