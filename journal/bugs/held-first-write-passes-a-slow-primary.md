# A held first write passed a slow primary

**Found by** a model's attempt to break [the rule on successors](held-write-replaces-an-attached-successors.md).

**Showed.** A dead client's first write replaced an attached successor's, if the primary took 2 s to answer it.

**Cause.** The gateway took the earliest time that the last write could have had. It then seemed older than the attachment, and nobody asked for a successor.

**Fix.** It takes the latest.

**Test.** `test_a_write_that_the_network_held_does_not_replace_a_successors`, the case `slow primary`.

**Cost.** None.
