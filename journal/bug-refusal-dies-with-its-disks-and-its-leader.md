# A refusal dies with its disks and its leader

**Showed.** As [before](bug-recovery-forgets-a-refusal.md), but the processes restarted too.

**Cause.** Nothing that is left knows of the refusal.

**Fix.** **Open,** and none is possible. Take a second run in which the proposal was never made before the loss. After the recovery every disk and process is the same in both, and so is the call.
In the first it must lose. In the second it is a timely proposal for a candidate, and must be able to win. To write off every epoch that may have been refused would end the group, since that is any of them.
To refuse only once every member has the record would leave a group with one memory down unable to refuse, and all disks can be lost too. `tenure recover` says so before it asks.

**Test.** `tests/defects/refusal-dies-with-its-disks-and-its-leader`, which is expected to fail.
