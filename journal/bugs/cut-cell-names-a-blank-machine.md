# A cell that missed a replacement named the blank machine

**Found by** a model's test of the operator's tools at 6fba9d4d, in about two heals of five.

**Showed.** A shard had copies on S and Y, and S was dead. Its group's cell was cut off while an operator replaced S with `--force`. When the cut healed, the blank S was the shard's primary for an epoch.

**Cause.** A leader takes a replaced server out of its sets once it has the new map. It heard that S lived before it had fetched that map, and could not tell the new machine from the old.

**Fix.** A sign of life names its machine, and so does a cell's row. A process counts a machine that is newer than its own map as dead, where it chooses primaries and counts copies.

**Not chosen.** To wait while a newer map is known of. Answers to probes carry no version, a process with an old map passes signs on, and a leader that cannot fetch the map must still fail over.

**Test.** `LastCopies.AGroupThatMissedAReplacementNamesNoBlankMachine`, which heals only the datagrams, so that the map cannot come.

**Cost.** A byte in each sign and in each of a row's details, and a few more for a server that has been replaced. Such a server gains a group's shards only once the leader has the map.
