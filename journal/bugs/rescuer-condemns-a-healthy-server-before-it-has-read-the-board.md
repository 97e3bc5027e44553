# A rescuer gave a verdict before it had read the whole board

**Showed.** A server that reached only its own memory lost its shards when another cell's leader came to look.

**Found by** a model's test of the core at e258ea16.

**Cause.** A rescuer has no warm-up, and judged as soon as three memories had answered.

**Fix.** It only suspects until it has read every memory, or has been there for a timeout less one and a half beats.

**Tried.** With the suspicion time in its place, real programs on a crowded machine still showed it in one round of 45. A whole timeout made true verdicts late, in `Pulses.ARescuerJudgesOnTimeWhicheverMemoriesAreDown`.

**Test.** `Judgements.OfARescuerWaitForTheOnlyMemoryOnWhichAServerPulses`.

**Cost.** If a memory is down, a rescuer that comes late gives its first verdicts up to one timeout later.
