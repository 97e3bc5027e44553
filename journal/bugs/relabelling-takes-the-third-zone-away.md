# A mistyped zone took the third zone away

**Showed.** `tenure server zone 7=0` gave the only tie-breaker a feed's zone. That feed's loss would then have stopped every group, and `doctor` found nothing.

**Found by** a separate review, in a storage team's week.

**Cause.** A relabelling was not judged as a removal is.

**Fix.** It needs `--force` if a cell that has groups, and could bear the loss of any zone, no longer could. The test is `test_only_a_forced_relabelling_takes_the_third_zone_away`.
`doctor` still does not warn of two zones: that would never end in a pod that has only two feeds.
