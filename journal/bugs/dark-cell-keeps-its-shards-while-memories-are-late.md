# A dark cell keeps its shards while memories are late

**Open.**

**Showed.** While a round trip is longer than the timeout, a cell that has lost all its processes and memories is never condemned. `DISABLED_DarkCellAmongLateMemories` stages it.

**Found by** `standoffs` seeds 772000161 and 772000202. The second fails at d9f2a862 too.

**Cause.** A rescuer judges a cell that it cannot read only if it reads another, and memories that answer late do not count (`Monitor::look`).

**Tried.** Counting late answers from most of its own cell's memories, and giving the dark cell a second more. The test and both seeds still failed.
The trace shows blind visitors that come and go, so probably none stays for that second. The wait would have to outlast a visit.
