# A move through a relay of 0.2.0 never ended

**Showed.** In the middle of a roll, a removal moved groups to an upgraded memory with an archive. That memory was given everything and never counted as whole, though every program was up.

**Found by** a test of the operator's tools.

**Cause.** Such a memory is whole only once its losses have been read. A relay of 0.2.0 drops that read. It answers probes, so it was kept for ever.

**Fix.** A relay's answers say that it carries such reads. While the relay to a memory that may have losses does not, the others are probed too, and the first that does takes its place.
If only old processes reach the memory, the move waits until its own process is back, or a neighbour is upgraded.

**Test.** `test_a_move_to_a_memory_with_an_archive_leaves_a_relay_of_the_last_release`.

**Cost.** A trailing field in `RelayedOpDone`, and a probe of each neighbour in every beat while only an old relay is to be had.

**Still open.** That wait is `move-waits-while-only-the-last-release-reaches-a-memory`. To call the memory whole without the read could let the last copy of some history go.
