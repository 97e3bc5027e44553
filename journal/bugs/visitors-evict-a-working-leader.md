# Visitors to one stalled group deposed the leader of its cell's others

**Showed.** One group had lost its majority. A second later the cell's leader lost four groups that still had theirs, for up to 120 ms, and an outsider took one.

**Found by** `Patrol.AGroupThatNobodyCanCommitDrawsNoOutsider`, when other first memories changed its timing. Its script failed for one seed of eight with the old memories too.

**Cause.** A stalled group draws visitors, and two of them need one place more than a memory has. A host then evicts an accessor that has been silent for the timeout, and between its records a leader is.
That is inferred from the rules of eviction and from the fix. The evictions themselves were not traced.

**Fix.** While a group of its cell is overdue and an outsider is on the board, a leader asks each memory about itself once in every suspicion.

**Left.** A host that never evicts the resident with the newest grant. That changes the host's documented rules.

**Test.** The same. With the fix, none of 48 seeds of its script deposes the leader of the first group that it lost.
