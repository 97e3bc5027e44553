# The largest calls held up all others

**Showed.** While a server took in the largest `SetCandidates`, every other call there waited 220 ms. It was found by a check of the earlier limits on callers.

**Cause.** gRPC's one thread measured, parsed, converted and freed a request in one go. So it did with the answer to the largest `GetCandidates`.
And a caller could hold back the last bytes of thousands of smaller requests, to have them all parsed in one turn.

**Fix.** A request of over 256 KiB, and an answer with over 16,384 lists of candidates, go to the `SideThread`, at which connections take turns. Their bytes and places are counted while they wait.
A smaller request that came in parts is parsed in the loop's time for backlogs. So a turn parses little more than it has read.
To parse in slices would have needed a parser of our own, since all of a `Change` lies in one field.

**Test.** `test_a_small_call_does_not_wait_while_large_ones_are_parsed`, `test_the_largest_list_of_candidates_comes_whole`, `test_the_largest_calls_hold_up_no_other_and_move_no_shard`.

**Cost.** One more thread in a process that has had such a call, and two wake-ups for each. A small call may overtake a large one of the same connection, as gRPC allows.
