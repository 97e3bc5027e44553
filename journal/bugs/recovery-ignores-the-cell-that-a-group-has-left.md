# A recovery ignored the cell that a group had left

**Showed.** A pod grew, and later every member of a group that had moved lost its disk. `tenure recover` forked at position 0, though three sound disks of the pod held the log up to the move.

**Found by** a separate review of the core.

**Cause.** A recovery, a refill and a read of history asked only the group's present cell. No map says where a group has been.

**Fix.** A preview, and a leader that finds history lost, ask every other memory of the pod whether it holds the group (`FormerMemories`). Those that do are read like spares, through relays. They have no vote and get no write.
Their branch is taken only if its record outranks the cell's, and the fork's ballot lies above theirs. No server is removed until most members have their copies.

**Cost.** Once the map has changed, a preview takes a beat or two longer, and the first three timeouts if a server is down. If the cell has no record left, another cell with a silent majority of `replicas` bars the recovery until `--without-unreadable`.
A leader whose group has lost history keeps probing the former memories, and those that are down. A group's status has a new field.

**Test.** `FormerCell.*`, `ChangesTest.NoServerIsRemovedWhileAGroupCopiesFromItsFormerCells`.
