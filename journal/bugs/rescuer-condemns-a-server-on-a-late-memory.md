# A rescuer condemns a server that pulses on a late memory

**Found by** a change that only shifted the simulator's timing. `Judgements.OfARescuerWaitForTheOnlyMemoryOnWhichAServerPulses` then failed. Without that change it failed at 9 of 15 neighbouring phases.

**Showed.** A healthy server lost its shards. It reached only its own memory, which answered 16 ms late, and its cell's datagrams were cut.

**Cause.** The rescuer read that memory once. The pulse there was already too old for presence, so the rescuer did not follow it. A verdict waits only for the memories that are prompt.

**Fix.** A judge goes on reading a late memory for a timeout after it last saw a process there.

**Tests.** `Judgements.OfARescuerFollowAServerOnALateMemory` tries ten phases, and failed before.
