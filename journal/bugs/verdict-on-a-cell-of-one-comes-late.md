# The verdict on a cell of one server came late

**Showed.** `races` seed 941311221 at 4e677a79 and 54c72496: "shard 0 in epoch 195 has no live primary, but 8". The verdict came after 23 timeouts.

**Found by** a sweep of the simulator.

**Cause.** The size of the cell did not matter. The last sign of server 8 was dated 14 ms after the first probe that it had ignored. `Rescue::may_judge` took that for life behind a cut, and waited for news that may take 21 timeouts.

**Fix.** A sign shows a cut only if it is a whole timeout later than both that probe and the last pulse that the rescuer read itself.

**Tried.** The first guess was that the last process was a mere visitor. It ranked first.

**Test.** `CellThatGoesDark.*`.

**Cost.** None.

**Left.** A cell that has really lived behind a cut from its judge, and then goes dark, is found by that judge after 21 timeouts, or sooner by the next rank.
