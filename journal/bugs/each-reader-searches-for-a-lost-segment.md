# Each reader of a lost segment waited for a search of its own

**Showed.** `tenure sim --kind forks --seeds 914203429` at affa60e1: "p2 never answered a call made at 981.610 ms".

**Cause.** A recovery left a segment with a hole, and 126 requests for its epochs waited at the new leader. A segment that is not found whole is not cached, since it may come back, and a search answered only the
requests for one epoch. So the leader asked all eight memories again for each epoch, at 6 ms a time, and told the others that their answers would follow. The queue did shrink, and every answer was right.

**Wrong guess.** We first blamed an idle memory that still reported a slow sync, which also makes a leader ask for patience. The call went on waiting after that memory had gone.

**Fix.** A search that finds a segment lost answers all who wait for any of its epochs. To cache the loss would also do that, but would hide history that has returned.

A segment that is only unavailable was at first still searched for once for each epoch, since the next search might fare better. Staged with its only copy on a dead memory, that took 294 reads of the hole, against 3 for a lone reader.
It now follows the same rule, at the price that one failed search makes all of those readers ask again.

**Test.** `LostSegment.IsSearchedForOnceForAllWhoWaitForItsEpochs`: 348 reads of the hole before, against 14 for a lone reader.
