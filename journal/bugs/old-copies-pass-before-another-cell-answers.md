# Old copies with their witnesses passed before another cell had answered

**Found by** a model's review of the limits at 4e677a79.

**Showed.** In the simulator, a cell's memories went back with their witnesses, and its processes restarted without their files. The other cell knew better but stalled for 200 ms, and epochs were decided again.

**Cause.** A process that starts waited only for its cell-mates' answers.

**Fix.** Until it hears of the group, it waits for all that it has asked, for as long as any inquiry does.

**What is left.** Whoever knows better is silent for longer, or an answer with less comes first. To wait without end would break promise 4.

**Test.** `OldCopiesWithWitnesses.AreRefusedIfOnlyAnotherCellHasRunOn`.

**Cost.** If every running process in reach has just started, and any other is down, the first takeover comes 250 ms later. That was so already if a cell-mate was down.
