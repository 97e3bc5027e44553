# A full /dev/shm killed each new leader, and every restart

**Showed.** Processes died of SIGBUS as they started, or as they first led.

**Found by** the separate reviews of 0.2.0.

**Cause.** The gauges and the exit word were sparse files, whose pages were sought only when they were first touched.

**Fix.** `map_whole` reserves every page that will be touched. A program that finds no room keeps its gauges in private memory and does without the exit word, and says so.

**Test.** `GaugeFile.HasRoomFromTheStartForAllThatItsProgramTouches` and `GaugeFile.IsPrivateWhereNoFileCanBeHad`.

**Cost.** About 28 KiB of /dev/shm for each program, and 32 bytes more for each server of the pod.
