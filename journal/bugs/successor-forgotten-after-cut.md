# A successor that detaches in a cut is forgotten

**Open.**

**Found by** a model's attempt to break [the fix for detached successors](held-write-replaces-a-detached-successors.md) at 9d9b309d.

**Showed.** A successor detached while its gateway was cut from the daemons for 5 s. After the cut, the earlier connection, on a Unix socket, wrote over its block.

**Cause.** A gateway gives a farewell up after 3 s. The primary then takes the successor for one whose gateway has died, from which a local client may take the volume back.

**Left to try.** The gateway could keep unsent farewells until the volume answers.
