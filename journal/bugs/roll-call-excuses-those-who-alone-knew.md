# A roll call excused the only servers that knew of a change

**Showed.** Three machines with most of the map's memories were cut off, and the process of one was down. The other two added servers. Then all three disks were lost, and those two stayed off.
The roll call excused them, and the old map passed for the newest.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The asker had heard them before the cut, and had had company ever since. It was enough to hear any one other process. And after a power cut with `durability = "memory"`,
files that showed no change excused the silent too, though they might lack half a minute of writes.

**Fix.** A change takes a majority of the map's memories. So the asker must never have missed that many map replicas' processes since it last heard the silent. A host syncs the map's log as soon as it has saved it.

What is left has no fix while a lone process may change the pod and a dead server bars no recovery: a change that is made and carried out unheard, and lost from its disks before anyone looks at them, leaves
the rest of the pod just as a death would. The look comes each second, and the sync within a quarter of one.

**Test.** `Reinstalled.NoSilentServerIsExcusedThatWasCutOffWithMostOfTheMapsMemories`, `Syncs.TheLastingSpaceIsSyncedWhateverTheDurability`.

**Cost.** If three map replicas' processes were down together, the map's disks are lost, and a server has stayed down since, a recovery waits for `--restart-map --map-is-newest`.
