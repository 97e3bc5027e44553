# A leader that could not commit kept outsiders away

**Showed.** One member's disk was full, and no live process of the cell reached two other members. The group decided nothing, though the processes of other cells reached four sound ones.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Such a leader keeps its claim, to answer reads, and gives way only to those on its board. To every patrol the group looked led.

**Fix.** The leader calls the processes of other cells, one by one, and names the memories that it lacks. One that is called visits the cell, and is fit there only if it reaches any of them. So where they are dead, nobody is deposed.

**Test.** `Patrol.AGroupWhoseLeaderCannotCommitIsTakenByAnOutsiderThatCan`. `Patrol.AGroupThatNobodyCanCommitDrawsNoOutsider` holds it back.

**Cost.** A new kind of message, `CallForHelp`, which older releases pass over.
