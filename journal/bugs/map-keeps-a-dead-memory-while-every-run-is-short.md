# The map's log kept a dead memory while every run was short

**Showed.** Every process restarted every 800 ms. The groups replaced a dead memory. The pod map's log kept it, and `status` did not say so.

**Found by** a staged test, after [the fix for restarting reconcilers](map-keeps-a-dead-memory-while-its-reconcilers-restart.md).

**Cause.** A new process paused for a second before its first look at that log, and believed only its second look. No run lasted so long, and none could hand a look on.

**Fix.** The wait is [in the log](waits-begin-again-when-every-machine-reboots.md). A reconciler looks after one timeout. If it finds a memory absent already, it leads the log to note that.
The next one takes the note for its first look, so it reports the memory at once, and replaces it once the wait is over. A reconciler that saw the memory go leaves the log alone, as before.

A run must still last about six timeouts, since it takes that long to become the reconciler and to find a memory silent. In the simulator, with a timeout of 56 ms, runs of 300 ms replace the memory and runs of 250 ms do not.

The first version stuck at 4 s on a real pod of 24 servers. A run that only took the log's note over saw nothing new to note, and no more than 4 s count between two notes. The tests' own wait of 4 s had hidden that.

**Test.** `EveryRunIsShort.*`. `RestartingReconcilers.AndADeadMemberIsReportedAndReplaced` now asks for the report after 3 s and for the replacement after 9, where it allowed 6 and 12: by then the memory is gone.

**Cost.** A reconciler that takes over during such a wait leads the map's log about ten times in a minute.
