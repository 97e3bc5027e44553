# A reboot of the process's machine put its daemon's runs in the wrong order

**Showed.** In a review. A daemon on another machine outlasts that reboot, which takes the list of runs. A run from before it had a higher stamp than its successor.

**Found by** a separate review of the fixes of 0.3.0.

**Cause.** Stamps came from the monotonic clock, which begins again at each boot.

**Fix.** They come from the wall clock, and never fall while the process runs.

**Test.** `test_stamps_go_by_a_clock_that_outlasts_a_reboot`.

**Cost.** If the clock is set back past a run's start, the process restarts, and the list is then lost, the older run may be the one that goes on. The two still share no token.
