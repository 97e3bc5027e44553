# The last loop that runs rescued stuck cells late

**Open.** `DISABLED_LoopsThatKeepSticking` stages one way to it.

**Found by** the promise check at 6b0a3bfc, with `--seed 931012 --servers 48 --serve --tls --seconds 100 -- --zones=3`, at a load of 7 on 32 cores.

**Showed.** With the loops of 47 processes stuck, four proposals at the last were `UNAVAILABLE` after 1.6 s. The timeout was 300 ms.
Its log shows that it led its own cell, the cell before 0.8 s later, and the other four only after a second, when their pulses had stopped.

**Cause.** Not traced. It looks like what [an earlier fix](cell-of-stuck-loops-is-not-rescued.md) was meant to end.

**Tried.** Seventeen more such faults in the promise check, some against wrong clocks, did not show it again.
Ten in a row on a real pod of 48, four seconds apart, showed a relative: in six of them the last process led its *own* cell only after 1 to 1.5 s, as the simulator confirms.
A stuck leader that returns makes its replacement look needless, so the margin doubles each time, as with [leaders that keep freezing](leaders-that-keep-freezing-miss-epochs.md). No fix was built, for the same reason.

**What the run was for.** It was a try at the healthy servers that [once lost shards as `daemon_late`](../reviews/0.4.0-features-check.md) with that seed. `healthy_keep_shards` held in all 3,216 cases, while the recorder noted 60 times that it had kept a daemon silent itself. That fits starvation, and does not prove it.
A second run tried for the unavailable proposals of [seed 840205](../reviews/0.4.0-promise-check.md), with `--servers 48 --nemesis clocks grow --seconds 100`. Its 46,268 calls and 83 steps of clocks broke nothing, but it played no addition. The first sighting was at a load of over 110, which was not repeated.
