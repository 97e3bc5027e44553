# A crash loop kept the others out while memories were late

**Showed.** With a round trip of 70 ms and a timeout of 52, a process that died in every takeover was the only one to campaign, and its groups decided nothing for 40 s.

**Found by** `standoffs` seed 48 at d9f2a862.

**Cause.** Where every memory answers later than the timeout, every process is blind. A blind one left a group to whomever the routes named, for as long as that one answered probes, as each new run did.
The rotation of the ranks left out the blind too.

**Fix.** The routes keep a blind process away only for 21 timeouts after the group's last seal, which it learns from the watermarks or from the cell's row. Then it goes by the board and the ranks, like any other:

- The ranks rotate among those who are as blind as the first.
- A holder's blindness makes a group overdue only for one who sees.
- One whose memories answer late counts another as present by its last read, and may depose a stalled holder if the pre-vote shows that to be worth it. Otherwise contenders would not see each other's claims.

**Considered.** A claim that ends with its run would mend only crash loops. Turns of a fixed length from the last decision would depose every leader whose takeover outlasts a turn.

**Kept.** `Rescue::note_vacancy` only shortens a wait that is counted from the cell's last progress. A newcomer's regard for a rescuer ends 8 timeouts after its own start, and does not hold for a stalled one.
By reading, neither can keep anyone out for good.

**Test.** `LeaderAmongLateMemories.*`. Its crash loops fail without the fix. The seed passes.

**Cost.** In that state a group may wait 21 timeouts before the ranks begin. No format or message changes.
