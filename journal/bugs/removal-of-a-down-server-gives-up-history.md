# The removal of a server that was down gave up history

**Showed.** A recovered group had yet to copy its history from servers that were down for a while. A plain `tenure server remove` of them exited 0, and that history was gone, though their disks came back.

**Found by** the separate review that attacked [the fix for former cells](long-silence-ends-a-removal-that-loses-history.md).

**Cause.** To remove a server that is down was taken as the word that its disk is gone.

**Fix.** The removal is refused if a group lacks history, and the server is in its cell or is one that it may copy from. A group lacks history if no member but those servers has it all,
or if a member has looked for some in vain (`GroupStatus.has_lost_history`). The refusal names both ways on: start the memory host, or give `--force`. A refill from a whole member bars nothing.

**Cost.** Nobody can tell what a silent disk has. So where a group has lost history for good, each removal of a dead server of its cell takes `--force`.
`ChangeRequest` and a group's status each gain a field. A process of 0.2.0 does not refuse, and a leader of 0.2.0 does not say that it has looked in vain.

**Test.** `ChangesTest.OnlyForceRemovesADownServerThatMayHaveWhatAGroupLacks`, `ChangesTest.OrThatWasTheOnlyMemberWithAllHistory`, `LeavingFormerCell.OrIsRemovedAnewWhileItIsDown`, `LeavingSurvivor.OrIsRemovedAnewWhileItIsDown`.
