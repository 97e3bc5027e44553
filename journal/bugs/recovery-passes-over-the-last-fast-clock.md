# A recovery passed over the last fast clock

**Showed.** Two of a group's three memories were 45 s ahead, its cell's processes hung, and a rescuer sealed by those clocks. Both memories lost their disks, one clock was set right, and the rescuer's cell went away.
The recovery wrote off too few epochs, and an instance was decided twice.

**Found by** a model's attempt to break [the fix for one fast clock](one-fast-clock-prolongs-a-recovery.md). No release had that fix.

**Cause.** The fix took a process that had run on for proof that the pod's time had not gone back. But one that has heard nothing since before a leap proves nothing.

**Fix.** That fix is undone. To ask every process of the pod would not be enough, since the one that knew may have forgotten.

**Test.** `Loss.IsCountedFromOneFastClockThoughNoProcessHasSeenALeap`.

**Cost.** One fast clock prolongs a recovery again, by up to a minute.
