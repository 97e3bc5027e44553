# One lost checkpoint hid the sound segments before it

**Showed.** With the 16th checkpoint lost everywhere, the sixteen segments before it read as unavailable for ever. A 256th would have hidden 256.

**Found by** the separate reviews of 0.2.0.

**Cause.** An old segment was found only through the index of a later checkpoint.

**Fix.** Where a checkpoint cannot be read, the archive searches backwards from it for the last one that can (`consensus/search.cc`), and that one's
index stands in. Walking forwards from the earlier checkpoint would have read every segment in between, and stopped at the next hole.

**Test.** `Holes.ALostCheckpointHidesNoSegmentBeforeIt`, `Holes.NorDoSeveralInARow`, `Holes.NorDoesOneThatOnlyADeadMemoryHas`.
