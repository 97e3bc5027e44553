# A move seemed not to finish

**Open.**

**Showed.** `zones` seed 960153145 at 54c72496, and 72000218 later: "a change is not finished: group 10 is moving".

**Found by** sweeps of the simulator.

**Cause.** Six groups moved one after another, and each replaced five members at two or three beats apiece. With a beat of 50 ms and a timeout of 80 that is 850 ms a group, and the 60 timeouts ran out 46 ms after the last member of the sixth had changed. No move stood still.

**Tried.** Adding 21 beats to the checker's deadline for each group that arrives. A separate reading refused that, since every other complaint got the time too, and it was undone.
A growth, the removal of two cells and a change of zones all finish within the limit.

**Staged.** At 6b0a3bfc the first seed no longer shows it, and the 4,001 `zones` seeds from 72000000 pass. But moves are no faster.
`DISABLED_MovesWithASlowBeat` needs no seed: eight groups leave a badly placed cell one at a time, with that beat and timeout. They all arrive, but after the limit.
