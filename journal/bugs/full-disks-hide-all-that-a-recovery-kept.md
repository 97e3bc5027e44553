# Full disks hid all that a recovery had kept

**Showed.** A staged test found it. A group was recovered, its disks filled before the next record, and its leader changed. Nothing of its history could be read.

**Cause.** A [reader](../full-disks.md#reading) starts from the last checkpoint, which holds only decided state whether it wins or not. A fork's checkpoint also writes epochs off, so the reader gave up.

**Fix.** It takes the fork if every memory that the fork names has acknowledged it under one ballot. Otherwise it reads the old branch, from the checkpoint before and up to the fork or a hole.

**Cost.** None.

**Test.** `ForkOnFullDisks.*`.
