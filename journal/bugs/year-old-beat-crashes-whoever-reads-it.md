# A beat that seemed over a year old aborted whoever read it

**Showed.** A process whose clock was a year ahead aborted at every start. So did the last survivor of a fault, a year after another process had died.

**Found by** the separate reviews of 0.2.0.

**Cause.** Such a beat was no newer than "long ago", so `Board::take` left the presence that it had just made empty. A later check found no claims in it.

**Fix.** The first beat of a process always fills its presence. A quarter of the simulator's `clocks` runs now have clocks that are wrong by up to 57 years.

**Test.** `Boards.MayHoldABeatThatSeemsDecadesOld`.
