# A comma within a number changed other shards

**Showed.** `250,000-259,999 = 3,7,1` in a file for `tenure shards` was read as shards 250, 0 to 259, and 999. They lost their lists, and about 100 got a primary that had no copy.

**Found by** a model's test of the operator's tools at d9f2a862.

**Cause.** A comma also separates the shards of a list.

**Fix.** Every command that takes shards refuses a comma between up to three digits and three more, if those begin with 0 or the list does not rise (`parse_shards`).
`250,317` is still two shards: it is just what the manual tells people to write for those.

**Test.** `test_bad_input_gets_a_clear_error_and_changes_nothing`.

**Cost.** A list such as `300,120` must now be sorted.
