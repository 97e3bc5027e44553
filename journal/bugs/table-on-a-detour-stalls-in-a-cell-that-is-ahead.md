# A table on a detour stalled in a cell that was ahead

**Showed.** One cell's hosts went 20 s ahead, and the cell was cut off. A table at one of its servers got the other cells' epochs on time through a second server, and took them for 20 s old.

**Found by** a separate review of [the fix for caches](table-behind-caches-stalls-in-a-cell-that-is-ahead.md).

**Cause.** Both libraries judged every group by their first server's time, and only that server could excuse a group. It no longer heard of those groups.

**Fix.** A group is judged by the time of the server that brings it. The libraries ping each such server, and count their own server's lead over it as that group's lag.
The lead is fixed at each ping and lapses after 2 s, so a later leap of all clocks excuses nothing.

**Test.** `PrimariesTest.JudgesAGroupOnADetourByTheTimeOfTheServerThatBringsIt`, and `tests/clients/test_detours.py`, which is the script that showed it.

**Cost.** Pings to a server for as long as it carries a detour: two a second in C++, and one with each round of the standbys in Python.
