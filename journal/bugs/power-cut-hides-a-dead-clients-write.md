# A power cut hides a dead client's write from its successor

**Open.**

**Found by** a model's attempt to break [the writer numbers](../writer-numbers.md) at 0e969f8f.

**Showed.** A new writer opened a volume without `block-preempt`, and read a block. Every copy then lost power during a dead client's write to that block, and kept the bytes without the label. The new writer's first write succeeded, though what it had read had changed.
The script stages the power cut by putting the old labels back. No acknowledged write is lost, and a preempt prevents it.

**Cause.** One sync makes the bytes and the label durable, in no order. The design handles a label without its bytes, and not bytes without their label.

**Left to try.** Sync the label before the bytes, which costs every write a second sync. Or let a takeover from a restarted copy fail the first write of every connection that opened before it under the bare name, which costs live clients an I/O error.
