# A process took a stub for the map, and forgot a swap

**Showed.** As it stopped, a process of 0.2.0 wrote [its stub](old-process-stops-an-upgraded-pod.md) over a notice. A process of this release read it there, knew of no swap, and let a set gain the replaced server. The blank machine became that shard's primary.

**Found by** a separate review of the latest fixes.

**Cause.** A stub has the version of the map, and was passed over only in the kept file.

**Fix.** `is_stray_stub` bars it wherever a map is taken: from the disk, a notice, a message or the log. A notice that has one counts as damaged.

**Test.** `Stubs.*`.

**Cost.** Such a notice is of no use until the map changes, or a process that has the map and is in charge of the cell reads it anew.
