# Any drain silenced `TenureSetsShort` for the whole pod

**Found** by a review of 0880c872.

**Problem.** While one server was drained, for up to a week, no short set raised the alert, whichever server it lacked.

**Cause.** The rule could not know which sets lack the drained server, so it was switched off while any drain lasted.

**Fix.** Each leader also counts the sets that would be short even with the servers that are within the time of a drain. The rule reads that count, `tenure_group_unplanned_short_sets`.

**Test.** `test_a_drain_silences_the_alert_only_for_sets_that_lack_its_own_server`.
