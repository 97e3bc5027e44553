# A judge behind a partial cut condemned healthy servers

**Showed.** With nothing passing between two cells of three, one leader condemned the whole other cell and took it back 20 ms later. Likewise a server that was cut from only its own cell lost its shards.

**Found by** a model's test of the core at e258ea16. The second case was a known cost of [an earlier fix](shards-keep-moving-under-a-partial-cut.md).

**Cause.** News by way of a third cell comes every three timeouts, and a verdict takes one. A rescuer that could not read the board wrote no row before its verdict, so its suspicion drew no sign either.

**Fix.** `IndirectProbes`, as in SWIM. The next cell's leader probes whomever a row suspects, and so does every partner of a blind rescuer. They tell the judges of an answer. Such a rescuer writes its row as soon as it suspects.

**Tried.** The probes alone changed nothing between cells, until the rescuer's row left earlier.

**Test.** `CutBetweenTwoCells.*`, `Judgements.SpareAServerThatOnlyOtherCellsHear`.

**Cost.** `Round::refutation`, in wire version 7. One more probe of each suspect in each beat, for a timeout at most.

**Left.** A server that neither its judge nor the next leader reaches may still be condemned once, though some other process hears it.
