# A dark cell keeps its shards while memories are late

**Showed.** While a round trip is longer than the timeout, a cell that has lost all its processes and memories is never condemned.

**Found by** `standoffs` seeds 772000161 and 772000202. The second fails at d9f2a862 too.

**Cause.** A rescuer judges a cell that it cannot read only if it reads another, and memories that answer late do not count (`Monitor::look`).

**Tried.** Counting late answers from most of its own cell's memories, and giving the dark cell a second more. The test and both seeds still failed.
The trace shows blind visitors that come and go, so probably none stays for that second. The wait would have to outlast a visit.

**Fix.** Late answers from a majority of the judge's own cell now show that the fault is not its own. The wait has two parts, so that it fits into a blind rescuer's stay of one second.
The dark cell's memories get half of that stay to answer. The silence of its processes counts from their last sign, which outlasts any visit, and must be longer than the slowest hearsay.

**Test.** `DarkCellAmongLateMemories.*`. Its second case checks that a cell which is only cut from its judge is spared.

**Cost.** Such a verdict takes 21 timeouts, and a second at least. A cell that is cut off from all others on so slow a network now condemns them, as it does on a prompt one.
