# A late seal kept a primary that the map had dropped

**Showed.** By reading. A value was decided at once, and `tenure shards` then dropped its server. If the next seal was late, every epoch that it passed over named that server too.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The rule that makes a late seal take one step first looked only at sets, and only at the values in force.

**Fix.** `Assigner::next_seal` goes by the candidates from any source, and stops a late seal one epoch after any value that names a former candidate.

**Test.** `AssignerTest.ALateSealPassesOverNoEpochOfAPrimaryThatTheMapHasDropped`.
