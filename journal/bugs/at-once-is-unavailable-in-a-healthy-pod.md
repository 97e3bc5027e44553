# One entry at once made its whole group UNAVAILABLE

**Showed.** A call at once had one entry for a server that a set leaves out. After a second all its entries were `UNAVAILABLE`, though the others were decided.

**Found by** the separate reviews of 0.2.0.

**Cause.** The leader held the whole request for the seal, and the asking process did not know that there was a tick to wait for.

**Fix.** The leader answers with what is decided. The asking process proposes the rest again for the tick, and waits for that.

**Test.** `Refusals.AnEntryAtOnceThatASetLeavesOut…`, with a short deadline and a long one.
