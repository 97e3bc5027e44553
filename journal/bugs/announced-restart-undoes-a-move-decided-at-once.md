# An announced restart brought back a tag that nobody had proposed

**Showed.** A shard had (3, tag 33), and (4, tag 44) was decided at once for the next epoch. In an announced restart, 4 stopped and 3 restarted. The epoch after that had (3, tag 33).

**Found by** a model's run of the promise check at b2ce55e9, with the seed 72.

**Cause.** Since 8a34961d a shard that stays keeps its tag. It did so even where its failover passed over another value.

**Fix.** Function 3 of the views gives tag 0 there. Stored views name function 2, and decide what they did. The simulator's plain copy of the rule has the same change, which a second reading accepted. 400 random logs did not reach this case. 12,000 reached it 183 times, and passed.

**Test.** `AnnouncedRestart.UndoesNoMoveAndBringsNoTagBackAfterAnotherValue`.

**Cost.** A C++ table of an earlier build cannot follow such a view, and falls back to listings.
