# The block device shows a write that only one disk has

**Found by** a model's test of the block device at 9247dd15, and a review of the first mend of such reads.

**Showed.** The other copies died during a write, which then waited on the last one. A reader saw it. That disk was lost and given up, and the block went back.

**Cause.** The library had learnt to hold such reads, but the block device turned that off with an option, since its manual promised reads on any last copy.

**Fix.** The option is gone from the library. It was never released.
The block device's tests then showed that a last copy held its reads whenever its primary had died within a tick of an acknowledgement. So a primary whose set has no copy to spare now tells the others that a write is safe in the step that acknowledges it, and not at the next tick. And a copy that has been filled knows that it is a second disk.

**Cost.** With one copy left, reads and openings wait if that copy cannot know that its last write is on a second disk: after its restart, or if the others died during the write. A set with no spare copy sends one more small message for each write that no other follows at once.

**Test.** `test_no_read_shows_a_write_that_only_one_disk_has` in `tests/block/test_two_copies.py`. The simulator's oracle now judges such reads on every seed.
