# A process with regular short stalls never took over

**Showed.** The last process stalled again and again for under half the timeout. It decided nothing, or led and left the silent servers their shards.

**Found by** the separate reviews of 0.2.0.

**Cause.** Each pause began a whole new warm-up, in which the process neither campaigned nor judged.

**Fix.** A pause no longer blinds it. Silence is counted up to the last read before the pause until the others have had time to wake, but never up to more than a timeout ago. So it is the accused's silence that ends the wait, and no gap between pauses is needed.

**Test.** `Waits.AProcessThatKeepsStallingTakesOverAndFindsTheOthersDead`, and `FailureDetectorTest.HoweverManyPausesExcuseOneTimeoutOfSilence`.
