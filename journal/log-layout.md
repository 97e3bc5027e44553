# Two buffers and a log of decided bytes

**Problem.** A group's log must take torn and late writes, keep history for ever, find an old epoch without a
scan, show gaps, and be repairable, on a host that cannot parse it.

**Options.** These were weighed on paper; only the last was built.

1. *Append accepted records to the log.* One write for each record. But a loser lies in the log and must be
   written over, which is the rewrite that tears the only good copy, or be superseded by a later append, and then
   each memory's log has its own offsets. Every memory needs its own index, repair must parse and re-append, and a
   reader must prove of each record that it won.
2. *Fixed slots by position.* Offsets agree, but records run from 18 bytes to tens of kilobytes.
3. *Accept into two alternating buffers; copy to the log when decided.* Every byte is written twice.

**Chosen: 3.** The log is then identical on all memories, and that one fact removes most of the rest:

- A sound entry anywhere is decided, so history is read without permission from any memory. Takeover, old reads,
  catching up, refilling and scrubbing share one function, `fetch`.
- Writing log bytes again is harmless, even torn, even by a deposed leader. Repair is a copy.
- A position can simply be the byte offset.
- A checkpoint can be an ordinary record. It needs no region and no rank of its own, and it can carry the index,
  a skip list, because offsets mean the same everywhere.

The second write rides in the same request as the next record, so it costs bytes but no round trip.

**What we got wrong at first.** We meant to let a lagging memory skip to the latest checkpoint, vote at once, and be
backfilled later. That breaks promise 2. Record *p* is decided on A, B and C. C is cut off with *p* only in a buffer,
returns, skips, and has both buffers written over. Now *p* is on two memories, and the crash of a minority loses it.
So a memory that kept its incarnation never skips. Only a new incarnation starts from a checkpoint, since it has
nothing to lose, and it is admitted with a gap only while a majority is whole. The cost: a memory that was away for an
hour votes again only when it has copied that hour.

**Regaining a grant.** With the ballot alone as the key, one lost request or one restarted host would force a new
takeover on every memory. The key is (ballot, attempt) instead. That reopened a hole: a process restarted with no state
can pick its former ballot again, and attempt 1 would then succeed where its former life held attempt 0. So only first
attempts count towards a takeover's quorum.

**Heirs.** The first rule for a power cut was that all members must answer the takeover, after which heirs count as
ordinary voters. The model refuted it with a single rolled-back disk ([model.md](model.md)). Heirs now count only all
together, for every purpose, until they are admitted.
