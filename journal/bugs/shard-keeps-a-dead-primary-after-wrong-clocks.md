# A verdict was held back for 21 timeouts

**Showed.** `clocks` seed 960167377 at 54c72496: "shard 1 in epoch 86 has no live primary". Four of 21,000 new seeds failed alike at e258ea16: 71011497 of `races`, 71000852 of `zones`, and 71000677 and 71001010 of `shards`.

**Found by** sweeps of the simulator.

**Cause.** Not the clocks. `Monitor::lives_behind_cut` held the verdict back for as long as the slowest row may take. In the first seed the victim had really been behind a cut. In the other four the judge had its last sign from the board, give or take a beat: the monitor counted its own findings, also those that were never recorded, and took two of them for proof of a cut.

**Fix.** One rule replaces the counting: a process lives behind a cut if others have heard it a suspicion time after the judge first suspected it. A suspicion is news for followers after two timeouts, not nine, so a leader need only wait for four.

**Test.** `Judgements.SpareAServerThatOnlyOtherCellsHear` ends with the death of such a server. `PartialCut.*` and `LaterPartialCut.*` are unchanged. The four seeds pass with only the new rule added to e258ea16.

**Cost.** More rounds to followers while a suspicion lasts. A follower, whose verdict is in no row, still waits 21 timeouts.
