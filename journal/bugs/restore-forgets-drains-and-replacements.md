# A restore forgot drains and replacements

**Showed.** A restored pod no longer awaited a swap, nor kept a drained server's memory. It replaced the very server that the drain counted on, which the original refused.

**Found by** a model's test of the operator's tools in disasters at 4e677a79.

**Cause.** A backup's closing part lists the map's fields one by one, and nobody had added the newer ones.

**Fix.** It now has the swaps, the machines, the leavers that were alive, and the drains with their owners. A new field of the map fails the build until that list has been looked at.

**Test.** `Files.KeepTheChangesThatAreUnderWay`.

**Cost.** Five fields at the end of the closing part. Older backups still open, and lack them.
