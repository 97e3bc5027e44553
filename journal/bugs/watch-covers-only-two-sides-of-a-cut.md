# A watch covered only two sides of a cut

**Showed.** A pod was cut three ways, and each side settled its own groups. A C++ watch that reached every server got the groups of two sides. It was found by a check of the earlier fixes to the clients.
Two watches of one client pulled their one spare link from each other. A Python watch had one side at a time, and moved the whole client every 3 s.

**Cause.** A watch had one main stream and one detour, which stayed with a server for as long as that helped with any group. Python had no detour.

**Fix.** In C++ the spare link goes on looking while any group has no help. A detour that it leaves behind lasts for as long as it is the first with some overdue group's epochs, so it needs no pings.
In Python, groups that have stalled take a detour until the client's own server brings them again. The client moves only if that server brings nothing.

**Test.** `CutFourWays.*`, `test_a_watch_has_every_side_of_a_cut_at_once`.

**Cost.** A stream for each side. While one group is down for everyone and another takes a detour, the search goes on, at last with a new server every 3 s.
