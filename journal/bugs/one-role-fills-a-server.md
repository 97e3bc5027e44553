# A crowd of one role kept that role's newcomers out

**Showed.** 8,192 connections with the read token and one watch each kept every other reader's watch out, for as long as they stayed. It was found by a check of the earlier limits on callers.

**Cause.** Only one who held more than the newcomer gave way, and callers were told apart by role and connection alone. Also, a burst of newcomers all asked the same connection, which was already leaving, so a server could stay over its limit.

**Fix.** `Places` tells callers apart by their address too, so a crowd pushes out nobody from elsewhere. With the same token and the same address, nothing tells the crowd from as many honest clients.
Those take turns: a connection that has nothing gets the place of the one that has had its own longest. A turn lasts a second at least, or a server that is simply too full would do nothing but start watches.
To push out the newest would not do, since the crowd would take the place back at once. What has been asked to give way counts as nobody's.
Likewise when connections run out: the oldest of the address that has the most is closed, where it was the newest of the role.

**Test.** `PlacesTest.CallersWhoAreAlikeTakeTurns`, `PlacesTest.ACrowdPushesOutNobodyFromElsewhere`, `PlacesTest.EachOfABurstOfNewcomersIsMadeRoomFor`, `test_a_crowd_of_readers_with_a_watch_each_keeps_no_reader_out`, `test_a_crowd_of_one_role_pushes_out_no_newcomer_and_nobody_from_elsewhere`.

**Cost.** At a full server a watch or a waiting call may be ended after a second, where before only newcomers were refused. The libraries resume or repeat it.
A crowd that renews every place each second leaves none to take over. A newcomer then has the same chance of a free one as each of the crowd's tries.
