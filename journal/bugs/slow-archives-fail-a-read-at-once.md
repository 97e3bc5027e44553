# With every archive slow, a read of history failed long before its deadline

**Showed.** Each archive stalled for 3 s. A read with 15 s to spare was `UNAVAILABLE`.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A host gave up on a block after a second, and so did the server that had asked the leader. On a busy machine the thread that reads also ran at background priority.

**Fix.** A host still reports its archive after a second, and leaders then ask it last, but it lets a reader wait until one block has taken 5 s.
A leader whose memories are slow to yield a segment says `Delayed`, so the call lasts to its deadline. Only the thread that copies is in the background.

**Test.** `test_a_read_waits_for_archives_that_are_all_slow`.

**Cost.** A read that meets an archive just as it hangs waits 5 s for the next memory, where it was 1 s.
