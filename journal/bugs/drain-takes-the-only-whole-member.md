# A drain took the only member that had the old history

**Found by** a model's test of the operator's tools at 6fba9d4d.

**Showed.** Two of three members had lost their archives, and the pod knew that only the third was whole. `ok-to-stop` and `drain --for 0` released the third. Old epochs were then `UNAVAILABLE`, and were lost with its disk.

**Cause.** For a memory that was up, the check of history asked only whether it was a former member that others copy from. The check of a stop counted votes, and a member votes without its old history.

**Fix.** No voting member is drained unless a whole one stays in service. If none is whole, each may have a part that the others lack, so none is drained. Replacements asked for a whole majority already.

**The same in a removal.** The same test removed a running spare that had once been a member, while all members had lost their archives. Such members look for nothing, so they named no memory to copy from.
Now no running server is removed while a group has no whole member.

**And in a replacement.** A model's attempt to break that fix replaced the servers of a cell that the group had left, or removed them while they were down. So while a group that has moved has no whole member, every memory counts as a source of its history.

**Test.** `ChangesTest.NoDiskIsGivenUpWhileAGroupThatHasMovedHasNoWholeMember`, `ChangesTest.NoMemberIsDrainedUnlessAWholeOneStays`, `ChangesTest.ALiveServerIsNotRemovedWhileAGroupHasNoWholeMember` and `test_no_server_is_drained_while_no_other_reaches_the_old_history`.

**Cost.** While all of a group's archives are away, draining one of its members takes `--force`, and removals wait.
