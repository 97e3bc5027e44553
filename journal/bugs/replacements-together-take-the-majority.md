# Replacements that were each safe took a majority together

**Showed.** With no fault and no `--force`, `server replace` was accepted for three of five servers in turn. Once the machines were swapped, every group had lost its majority. With all five, all history was gone.

**Found by** a separate review of the operator's tools.

**Cause.** A memory whose replacement was decided still ran, and so counted as whole in the check of the next.

**Fix.** Every running memory whose swap is awaited counts as gone. And since a spare may become a member meanwhile, at most a minority of `replicas` may be awaited in a group's cells, or among the map replicas.

**Test.** `ChangesTest.ReplacementsThatAwaitTheirSwapsLeaveEveryLogAMajority`.

**Cost.** A cell's machines are replaced two at a time, or one with three replicas. A map of format 1 records no swaps, so until `tenure upgrade` [only a server that is down is replaced](old-leader-keeps-a-replaced-server-in-its-sets.md).
