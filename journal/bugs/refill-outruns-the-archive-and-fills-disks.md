# A refill outran the archive, and filled its disk for good

**Showed.** A memory with a new disk was refilled faster than its archive took the history on. The disk filled, and stayed full.

**Found by** the separate reviews of 0.2.0.

**Cause.** Nothing held a fill back. The mover ran only at writes, which a full disk refuses. And a move frees room only through a new journal, which needs room, and lay behind writes that needed more.

**Fix.** A host says when it is [short of room](../../docs/memory-host.md#room), and a fill asks before each piece. The mover is driven by the archive's own thread too. A full disk still takes moves, saves them ahead of the waiting writes, and drops a ballast file to make room for the journal.

**Test.** `RoomTest.*` and `SmallVolume.*`.

**Cost.** A refill that is larger than half the free room goes at the pace of the archive. Each piece takes one more small read, and a memory with an archive some 10 MiB of disk.
