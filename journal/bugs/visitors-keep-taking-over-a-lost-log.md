# Visitors kept taking over a log that nobody could load

**Showed.** A group whose log was damaged on every memory asked for no recovery. Its status said that a process was about to take it over, and a recovery got no answer.

**Found by** `races` seed 960608866 at 54c72496.

**Cause.** A campaign remembered that its ballot could not load the log, and then refused. But a rescuer has a new campaign at each visit, so it took a new ballot each time, and the cell's own processes withdrew for it.

**Fix.** The process keeps that ballot among its `Waits`, which outlast campaigns. With the like change, the seed passes at 54c72496.

**Test.** `LostTail.IsNotTakenOverAgainAtEachVisitOfARescuer`, which counts 26 more ballots in 10 s without the fix.

**Cost.** None.
