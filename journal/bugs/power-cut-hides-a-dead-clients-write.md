# A power cut hides a dead client's write from its successor

**Found by** a model's attempt to break [the writer numbers](../writer-numbers.md) at 0e969f8f.

**Showed.** A new writer opened a volume without `block-preempt`, and read a block. Every copy then lost power during a dead client's write to that block, and kept the bytes without the label. The new writer's first write succeeded, though what it had read had changed.
No acknowledged write was lost, and a preempt prevented it.

**Cause.** One sync made the bytes and the label durable, in no order. The design handled a label without its bytes, and not bytes without their label.

**Fix.** The first write after an opening or a takeover [syncs its label before it stores its bytes](../writer-numbers.md#power-cuts).

**Test.** `tests/block/test_power_cuts.py`. Six of its cases show the wrong answer without the fix.
It replaces a script that put the old labels back after the write, and so also took away a label that had been synced, which no power cut does.
The daemons now record what each sync makes durable, and the test keeps the bytes of the first sync that had them, with the label of the sync before. Without the fix, those are the files that the script made.
