# `Additions` searched the map that it was erasing from

**Showed.** AddressSanitizer stopped the simulator at a read of an erased entry.

**Found by** CI, at d0daef9c.

**Cause.** The predicate of an `erase_if` looked its entry up in the same B-tree.

**Fix.** It judges the entry that it is given.

**Test.** `sim-some-seeds`, under that sanitizer.

**Cost.** None.
