# A drain takes the history of a full disk

**Found by** a model's attempt to break [the rule on whole members](drain-takes-the-only-whole-member.md) at 468b167d.

**Showed.** The other members had lost their archives. The only whole one was released by `drain --for 0` once its disk was full. So was a whole one that was down, while the other whole one was drained. With the disks changed, old epochs were lost.

**Cause.** `why_history_needs` listed dangers, and allowed whatever it did not list. It applied that rule only to members that voted, and for a memory that was down it counted on drained ones.

**Fix.** The list is gone. [A disk goes only with proof](../proof-before-a-disk-goes.md).

**Tests.** `test_the_only_whole_memory_stays_until_the_others_have_copied_it_though_its_disk_is_full` stages the full disk, follows the refusal's next step, changes the disk and reads the old epochs.
`ChangesTest.ADiskGoesOnlyIfAMajorityOfOthersIsWholeAndInService` tries all 3,125 states of five members, among them the sibling with a drained member.
