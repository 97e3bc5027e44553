# A memory that had seen 126 groups took no other

**Showed.** Only in a unit test. A host refused the grant that would make its 129th space, for good. That takes a pod of more groups than that, and many moves through one cell. Reshards and recoveries make no spaces.

**Found by** a separate review, by reading.

**Cause.** A cell has at most 32 groups at a time, but a host keeps the space of a group that has moved on.

**Fix.** There is a space for every log of the largest pod, and a `static_assert` ties the two together. To free a space would take a new verb, and would forget the highest key, which fences old leaders.

**Cost.** A memory keeps the room of every group that it ever had, as before, and now beyond 128. 0.2.0 would drop those beyond, so such a memory cannot go back to it.

**Test.** `Limits.EveryGroupOfALargePodHasASpace`.
