# A catch-up that ended within an entry left a hole

**Showed.** A memory that was only slow got a hole in its log, and the group said that history was lost.

**Found by** the separate reviews of 0.2.0.

**Cause.** A write of the log was cut at 8 MiB. If a checkpoint came before the next, the rest was looked for from the middle of an entry.

**Fix.** Each such write ends at the end of an entry.

**Test.** `LongTail.*`.
