# A Python watch went to and fro between two servers

**Showed.** While groups of two cells were down, a watch opened all its streams again every 3 s, without end. If no other group went on, the whole client moved each time, and repeated its calls.

**Found by** a review of the client.

**Cause.** A move to a server that is near a stalled group waits for no back-off. But it took every stalled group along, and so each move gave the reason for the next.

**Fix.** A group that comes from a server near it stays there. So each such move brings one more group to its place, and they end.

**Test.** `test_a_watch_does_not_go_to_and_fro_between_groups_that_are_down`.

**Cost.** A watch may have a stream for each cell that is down.
