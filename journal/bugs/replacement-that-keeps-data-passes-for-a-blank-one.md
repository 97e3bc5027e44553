# A replacement that keeps the data passed for a blank one

**Found by** a model's reading of the reconciler at d9f2a862, and staged in the simulator.

**Showed.** Two operators replaced one server, the first with `--keeps-data`. The second was told that its replacement was decided, though the server had left no set.

**Cause.** Any replacement that was decided since a call's map counted as another try of that call.

**Fix.** For a blank machine, only a replacement by a blank one does. The other call is overtaken.

**Test.** `LastCopies.AReplacementThatKeepsTheDataDoesNotPassForABlankOne`.

**Cost.** None.
