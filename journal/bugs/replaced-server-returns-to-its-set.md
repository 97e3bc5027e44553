# A replaced server returned to its set before the machines were swapped

**Showed.** The replacement of X left the set {Y}. X's old storage daemon still ran, so Y added it again. The blank machine then passed for a copy in sync.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A set names ids and not machines, and the map did not record that a swap was to come.

**Fix.** The map notes the server and its memory's incarnation, and a leader lets no set gain it. The replacement is decided only after a look at the sets by that map.
The note goes when the memory is seen in another incarnation that began blank, or when the server is undrained.

**Test.** `ReplacedServer.*`.

**Cost.** A field in maps of format 2. A replacement always makes a new map, and takes an epoch longer. If the blank machine came before the command, it takes `tenure server undrain` to end the wait.
