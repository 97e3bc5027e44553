# A long silence ended a removal, and history went with it

**Showed.** Running servers were told to leave while a recovered group had yet to copy its history from them. They fell silent for over `replace_after_ms`. The removal ended, and no later return of theirs could bring those epochs back.

**Found by** a review of [the fix before](removal-ends-while-a-former-cell-is-silent.md), and staged in the simulator.

**Cause.** Time alone gave their disks up, so that dead servers could be removed.

**Fix.** The pod map notes which servers were up when they were told to leave. A group that has lost history names the silent memories of former cells, and such a server stays until it has answered and been read.
To remove a server that is down [with `--force`](removal-of-a-down-server-gives-up-history.md) is the operator's word that its disk is gone. So `tenure server undrain` and such a `remove` are the way on, and the command and `doctor` say so.

**Cost.** Such a removal may wait for an operator. The pod map and `Status` have a new field each. [Format 1 and the group's own cell](silence-ends-the-removal-of-a-survivor.md) were mended later.

**Test.** `LeavingFormerCell.*`.
