# A Python watch stalled in spite of its detours

**Showed.** A table whose server was cut off from a group never went on after that group's recovery. And while one group had been down for a minute, half of the tables took no detour around a new cut.
A separate review of the [detours](watch-covers-only-two-sides-of-a-cut.md) found both. The C++ client had neither.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Any end of a detour's stream only dropped the detour, also `DATA_LOSS`. And all stalled groups were judged by the detour of the first. If that was near the others, no server seemed nearer, so they waited out the dead group's back-off.

**Fix.** A status that ends the watch does so from any server. Each group is judged by its own detour.

**Test.** `test_a_loss_that_only_a_detour_tells_of_ends_the_watch`, `test_a_group_that_is_down_keeps_no_other_from_its_detour`, `GoingOn.ALossThatOnlyADetourTellsOfEndsTheWatch`.

**Cost.** None.
