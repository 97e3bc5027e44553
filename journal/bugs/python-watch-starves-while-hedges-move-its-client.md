# A Python watch starved while hedges moved its client

**Showed.** Three cells were cut from each other, and a client read shards of two. Its table got nothing of the third for as long as the cut lasted. With one cut it said `Stalled` a third of the time.

**Found by** a separate review of the clients.

**Cause.** Each hedge that helped moved the client, about every 2 s. The 3 s before a detour counted from the last move, and each move lost the groups of the side that it left.

**Fix.** The wait for a nearer server counts for each group, from when the watch itself last chose a server for it.
When the client leaves a live server for a better one, the groups that came from there stay, as a detour, until the new one brings them.

**Cost.** After such a move the streams are opened again once more, or a few times.

**Test.** `test_a_watch_finds_a_stalled_group_however_often_its_client_moves`, `test_a_move_to_another_side_takes_no_group_from_a_watch`.
