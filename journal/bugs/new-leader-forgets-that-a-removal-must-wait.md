# A new leader forgot that a removal must wait

**Showed.** A primary [was refused](removal-takes-a-last-copy-whose-set-it-refused.md), and the leader restarted. The removal ended before the primary asked again.

**Found by** a separate review that attacked that fix.

**Cause.** Only that leader knew of the refusal, and the first report without it ended the wait.

**Fix.** Once the map says that removals wait, they do for at least as long as a primary may take to ask again.
If the leader falls before the map has that note, only a prompt repeat stops the removal. The block device repeats after 10 ms.
[A later fix](leader-falls-before-a-removal-notes-its-wait.md) has taken its place.

**Test.** `LeavingPrimary.HoldsARemovalUpThoughTheLeaderFallsAtOnce`.

**Cost.** A removal that has had to wait ends up to 30 timeouts later. Maps of format 2 have one more field.
