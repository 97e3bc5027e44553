# A removal could end without the proof for its disk

**Found by** a model's reading of [the proof before a disk goes](../proof-before-a-disk-goes.md) at dc738f3a. It was staged in a unit test, and not on a real pod.

**Showed.** A memory voted, but its cell had yet to report it as up. Its removal began although it was the only whole member, and ended although no member was whole.

**Cause.** Two tests of whether a memory runs disagreed. The check put the proof off until the last step, because the memory voted. The map left it out of `leaving_alive`, which the last step goes by, because its cell had not seen it.

**Fix.** Both use `is_memory_up`.

**Test.** `ChangesTest.SoDoesThatOfAMemoryThatVotesThoughItsCellHasNotSeenIt`.
