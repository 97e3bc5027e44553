# A reset outside the set left two primaries

**Showed.** The members' processes were dead, and their daemons served on. After a reset to another server, the last primary read old data and acknowledged a write that was lost.

**Found by** a model's test of the key-value store at 9247dd15.

**Cause.** The takeover of a reset set fenced only its one member, and the command did not look at the old ones.

**Fix.** That takeover fences every server that answers. The command refuses the reset while no member has a process, unless `--daemons-stopped` says that their daemons do not run. A primary also stops once a lookup shows a set that has none of its copies. A set that is too small for writes needs no flag, since the pod confirms each of its reads.

**Tests.** `AResetOutsideTheSetFencesTheLastPrimary` and `test_a_reset_beside_members_out_of_reach_needs_the_operators_word`.
