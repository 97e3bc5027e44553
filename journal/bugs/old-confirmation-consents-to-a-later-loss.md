# An old confirmation consented to a later loss

**Showed.** A server froze with a confirmed `Recover`. The group was recovered elsewhere, and later lost its majority again. The server woke, and the
group was forked with nobody asked.

**Found by** the separate reviews of 0.2.0.

**Cause.** A confirmation named a group and nothing else, and its deadline was on a clock that leaves pauses out.

**Fix.** A preview has a name: the newest record, the incarnations of the memories, and how much is kept. A confirmation repeats it. One without a
name is stamped when it is taken, is good for two seconds (or ten timeouts) by the memories' clocks, unless the log has gone on since, and must keep as much as the last preview showed
(`pod/leading/previews.cc`). The server that is asked remembers that preview too, since the process that read the disks may die, and a server that has just woken stamps a call
with the time at which it froze (`pod/map/recovery_gate.cc`).

**Test.** `Preview.IsNoConsentToALaterLoss`, `FrozenConfirmation.*`, `Preview.BindsAConfirmationThatDoesNotNameIt`, `Preview.AlsoIfTheProcessThatReadTheDisksHasDied`,
`Preview.AConfirmationThatWaitedForAFrozenProcessIsOld`.

**Cost.** A confirmation without a name is refused through a server whose time is two seconds (or ten timeouts) off that of the group's memories.
