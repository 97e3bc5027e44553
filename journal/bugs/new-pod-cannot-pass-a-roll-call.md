# A pod that lost its memories in its first second could not pass a roll call

**Showed.** On a busy machine, three of five memories were wiped just after `tenure up`, and `tenure recover` refused. `test_recovering_groups_and_the_pod_map` failed once in this way.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A new process is like one that was reinstalled: it remembers no map until it has read the map's log, and one had not yet managed to.

**Fix.** Whatever makes a local pod writes `remembered` for each of its processes. The folders of `tenure init` are copied to their machines, where that file would count for nothing.
So such a pod, if it loses the map's log before each process has read it once, still needs `--restart-map --map-is-newest`, as the refusal says.

**Test.** `Files.TheProcessesOfANewLocalPodRememberItsFirstMapBeforeTheyHaveRun`.
