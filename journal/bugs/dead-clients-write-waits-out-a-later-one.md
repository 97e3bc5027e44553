# A dead client's write waited out a later one

**Found by** a model's attempt to break [the rule on successors](held-write-replaces-an-attached-successors.md), which had caused it.

**Showed.** A client sent its first write and lost power. The writer before it, at the same gateway, wrote that block 0.7 s later, and lost that write.

**Cause.** Whoever takes a gateway's turn follows any write of the client that it replaced. That client no longer took the turn back before it wrote again.

**Fix.** Its newer request ends that right.

**Test.** `test_a_write_that_waits_for_its_turn_does_not_replace_a_later_one`.

**Cost.** None.
