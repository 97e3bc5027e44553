# A cell of stuck loops is not rescued

**Showed.** With all loops of 48 but one stuck, the survivor took its own cell's groups at once, and the others' only after a second and a timeout. Calls were `UNAVAILABLE` meanwhile.

**Found by** the promise check's `stuck_loops`, once [pulses](../pulses.md) had come.

**Cause.** Only the board said that a loop was stuck. Other cells go by probes, which the pulse thread answered as before.

**Fix.** A stuck process counts as unfit to lead, in its answers to probes and on the board, so the ring's usual rule applies. A loop that is always late gets three times the lateness of its last step first.

**Wrong guess.** The first fix went by the worst recent lateness. A loop that had hung a few seconds before then never called itself stuck, and two cells of six stayed late.
With the last step's alone, the promise check held through three such faults at 48 servers.

**Left.** If a rescuer's own loop sticks, another rescuer still waits until its pulses stop.

**Test.** `Pulses.TheOnlyLoopThatIsNotStuckLeadsEveryGroupLongBeforeTheOthersStopPulsing`, `Pulses.EarlierHangsOfAStuckLoopOrOfItsRescuerDelayNoRescue`.
