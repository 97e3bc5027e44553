# Two cut leaders buried a third, healthy cell

**Showed.** With the messages of two leaders cut, a cell that no fault touched lost all its shards, and its groups changed leader without end. One cut was enough if that leader could not get onto the cell's first two memories.

**Found by** the separate reviews of 0.2.0.

**Cause.** Both went to rescue the cell. The second got places only on memories that carry no beats, and took their silence for death. The members never looked there.

**Fix.** An outsider without a place on the first two memories is blind until the members have had time to find it, and for as long as a memory is too full to take it. Meanwhile it gives up its other places.
Members visit any memory whose host names an accessor that they do not see. A host evicts a leader last, since outsiders whose requests arrive though no reply does kept breaking its grants.

**Test.** `CutLeaders.*`, `Accessors.OfTheSilentResidentsALeaderGoesLast`.

**Cost.** A dead cell whose first two memories are dead too is rescued about 100 beats and a timeout later. Where beats are rare that was over 60 timeouts (`forks` seed 1492),
so a host is now asked at least every 16: `RareBeats.*`.
