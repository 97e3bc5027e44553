# Changes of the map stopped a slower group's epochs

**Showed.** One caller set lists back to back. A group that they did not concern, with syncs of 150 ms, settled nothing and failed nothing over for all of 15 s.

**Found by** a model's test of the core at d9f2a862.

**Cause.** Each version of the map costs every group a roster, which went before all other records.

**Fix.** A roster that differs only in its version no longer comes twice in a row while another record is due. One that changes a server's standing still goes first, and its caller waits for the groups.

**Test.** `PodMap.ListsThatComeBackToBackStopNoEpochOfAGroupOnSlowerDisks`.

**Cost.** A list may wait for one record more.
