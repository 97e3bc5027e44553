# A successor that detaches in a cut is forgotten

**Found by** a model's attempt to break [the fix for detached successors](held-write-replaces-a-detached-successors.md) at 9d9b309d.

**Showed.** A successor detached while its gateway was cut from the daemons for 5 s. After the cut, the earlier connection, on a Unix socket, wrote over its block.

**Cause.** A gateway gives a farewell up after 3 s. The primary then takes the successor for one whose gateway has died, from which a local client may take the volume back.

**Fix.** [Writer numbers](../writer-numbers.md). The successor's first write is stored with the volume, so no farewell is needed.

**Test.** `test_a_successor_that_detaches_while_its_gateway_is_cut_off_is_not_forgotten`.
