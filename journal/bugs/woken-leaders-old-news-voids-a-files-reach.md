# A woken leader's old news voided a file's reach

**Showed.** As in [its sibling](woken-leaders-old-news-vouches-for-blank-processes.md), but the processes kept their files. The epochs of the seconds since those were written were decided again.

**Found by** the same attempt.

**Cause.** A process that had heard of a decision no longer allowed for what its earlier runs may have decided after their last write.

**Fix.** The sibling's, and it now allows for that in any case.

**Test.** The sibling's.

**Cost.** After clocks that were far ahead, a later recovery may ask needlessly.
