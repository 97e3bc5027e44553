# A removal could end while history lay only on a former member

**Showed.** It was found by reading the code. A recovery makes members of memories that are blank, and fills them from whichever has the history. If that one was leaving and no member, the group said that it no longer needed it, so a removal or a move could end before the copy had.

**Cause.** The last step asked only who the members were. And the scrub called history lost at once if only a silent memory outside them could have it.

**Fix.** A group needs its old members until a majority of the new has all the history. If none of them has some entry, it waits for a leaving memory that is away as it does for a member: for `replace_after_ms`.

**Cost.** After a recovery, a removal or a move waits for the copy. If history is lost, it may wait that long for a server that has just died.

**Test.** `FormerMember.*`.
