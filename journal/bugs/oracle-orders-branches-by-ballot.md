# The simulator's oracle orders branches by their ballots

**Showed.** Seed 192 of `daemons`, at 4c0d9405: "group 0 logs an entry that was not decided".

**Cause.** A clock was 548 ms ahead during a recovery, so that fork had a high ballot. Every trace of it was then lost, and a second recovery forked with a lower one.
[The protocol](../../docs/protocol.md) allows that, and all three memories had the second fork. The oracle ignored it as a record of an old branch.

**Fix.** In the oracle only. A lower fork counts as the later branch if the group could not resume, both when its ballot began and when it was proposed. It must pass the same checks as any fork.

**Test.** `Loss.IsRecoveredAgainThoughAFastClockGaveTheFirstForkTheHigherBallot`, which also brings back a disk of the first fork.
