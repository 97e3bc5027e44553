# An OutOfSync never dropped a drawn copy in a large group

**Found by** a model's test of the guards at 4e677a79.

**Showed.** Beyond a group's first 262,144 shards, five drawn candidates could not become four.

**Cause.** A first set was compared with an empty one, so it counted as growth past the limit of three.

**Fix.** It is that of [a removed server in a list](removed-server-in-a-list-blocks-out-of-sync.md).

**Test.** `OneSet.DrawnCandidatesThatAreTooManyForALargeGroupMayShrink`.

**Cost.** None.
