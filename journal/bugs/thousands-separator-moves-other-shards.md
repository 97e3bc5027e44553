# A comma within a number changed other shards

**Showed.** `250,000-259,999 = 3,7,1` in a file for `tenure shards` was read as shards 250, 0 to 259, and 999. They lost their lists, and about 100 got a primary that had no copy.

**Found by** a model's test of the operator's tools at d9f2a862.

**Cause.** A comma also separates the shards of a list.

**Fix.** `shards`, `propose` and `resume` refuse a comma before three digits that begin with 0. They also refuse a list that does not rise, and that could be one number or range (`parse_shards`).
`250,317` and `0-1,999` are still lists: they are just what the manual tells people to write for those shards.

**What failed.** The first version refused any unsorted list with such a comma, even for a read. A model's attempt to break it showed that this stopped plain commands such as `tenure read 17,523,88`.

**Test.** `test_bad_input_gets_a_clear_error_and_changes_nothing` and `ListOfShards.*`.

**Cost.** A list such as `300,120` must now be sorted.
