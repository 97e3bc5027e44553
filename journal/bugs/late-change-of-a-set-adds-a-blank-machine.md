# A late change of a set added a blank machine

**Found by** a model's reading of the one check of 0.5.0.

**Showed.** A request to add a server to a set waited in a process that was cut off. The server was replaced meanwhile, and the request then added its blank machine.

**Cause.** A replacement bars gains only until the new machine starts, and raises the versions only of the sets that had the server.

**Fix.** A request carries the version of the map at which it reached a process. The leader refuses a gain of any server that a later map has given a blank machine.

**Later.** That missed repeats, and [one rule](repeated-change-adds-a-blank-machine.md) has taken its place.

**Test.** `LastCopies.AChangeOfASetThatOutlastsAReplacementAddsNoBlankMachine`.

**Cost.** One field in `ChangeSetsRequest`. A process whose map is from before the replacement cannot add that server until it has caught up.
