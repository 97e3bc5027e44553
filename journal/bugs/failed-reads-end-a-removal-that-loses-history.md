# Failed reads end a removal that loses history

**Showed.** A group was recovered from a cell that it had left. Before its members had copied the history, the two servers that had it were told to leave, and then their disks failed reads, or hung in them.
Within 12 s they were removed. Their disks were soon well again, but up to 32 of 73 noted epochs were `UNAVAILABLE` for good. With no fault nothing was lost, and a survivor of the group's own cell stayed.

**Found by** a separate review that attacked [the fix for a silent survivor](silence-ends-the-removal-of-a-survivor.md).

**Cause.** `Scrub::fill` takes a former memory's failed read for a loss, since nobody mends a bad sector there. The members then lack nothing that is known. And `GroupState::copies_from` named only the memories that are silent.

**Fix.** The scrub notes who could not read what it gives up, until it has copied that or tried again. `copies_from` names those former memories too, so their removal waits, and `tenure doctor` says why.

**Test.** `UnreadableLeaver.*`, `Diagnosis.SaysWhyARemovalWaitsForAServerThatCannotRead`.

**Cost.** Once the disk is well, the removal waits for the scrub's next try, which in a long log may take a round. A disk that stays bad needs `tenure server undrain`, and a removal with `--force` while its host is stopped. Nor can that server be replaced while its host runs.
