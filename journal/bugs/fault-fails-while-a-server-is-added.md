# `tenure fault` failed while a server was being added

**Found by** a separate review, with the promise check's seed 931013.

**Cause.** It opened every program's file of gauges, and a server is listed a moment before it has made one.

**Fix.** Such a server is left out. Only the bench, whose counts must be whole, still needs them all. The test is `test_a_fault_needs_no_gauges_of_a_server_that_has_yet_to_start`.
