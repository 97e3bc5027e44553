# A restart of the pod map wrote a checkpoint that was never decided

**Showed.** `tenure sim --kind forks --seeds 914200468` at affa60e1: "group 65536 logs an entry at 225 that was not decided". The checker was right.

**Cause.** A recovery rebuilds a checkpoint that has rotted everywhere, by replaying the entries before it. Without a matching checksum it still takes the result, if a record says that a checkpoint lay there
and the log goes on just where the result ends. That needs a state which follows from the log alone. The map's does not: it is the newer of the log's map and the process's own. Here the process had version 2,
the checkpoint had held version 1, and both were as long.

**Harm.** We found no wrong answer. The false checkpoint held a map that had been decided, and lay before the restart's own checkpoint. But two memories could hold different sound entries at one position of one branch.

**Wrong guess.** We first suspected the operator's word and the watermarks, which were new. Neither takes part.

**Fix.** A log that needs no history rebuilds no checkpoint but its empty first one. The restart reads on beyond the hole, and loses nothing by that, since each change is a whole map.
To take the snapshot from the log alone would not do: a checkpoint before the first change holds a map that no entry has.

**Test.** `LostMap.ARestartMakesUpNoCheckpointThatHasRotted`.
