# A rescuer's back-off outlived its rescue

**Showed.** A dark cell came back and died again. Its second death was judged up to 20 beats late.

**Found by** the separate reviews of 0.2.0.

**Cause.** The back-off from the first rescue still ran.

**Fix.** It ends as soon as the cell needs no rescue.

**Test.** `Patrol.ASecondDeathOfADarkCellIsJudgedAsSoonAsTheFirst`.
