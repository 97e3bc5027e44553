# A woken leader's old news vouched for blank processes

**Showed.** A leader froze just after a decision. The others went on with clocks 45 s ahead, and lost their files. It woke and told them of its decision, so the recovery asked for no epoch, passed over the one clock that was still ahead, and decided an instance again.

**Found by** a model's attempt to break [the fix for one fast clock](one-fast-clock-prolongs-a-recovery.md). With no fast clock left, it showed before that fix too.

**Cause.** Any news of a decision made a process believe that it knew more than its earlier runs had.

**Fix.** Only the third decision in a row from one leader does. The first may be old, and the second may have been in flight, but the third was written after the first was sent to this run.

**Rejected.** To have the news name each receiver's run, which a leader does not know for far cells. That would also stand against a network that keeps three datagrams from before a restart.

**Test.** `KeptWatermarks.TheOldNewsOfAWokenLeaderAnswersForNoEarlierRun`.

**Cost.** A process without its file follows a group after three times as long. Until then a recovery asks for `--after-epoch`.
