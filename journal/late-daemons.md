# Late daemons, and the collapse of a dense pod

## The problem

In `dense-rack` the first rack's death stalled writes for about 420 ms, and the second for over 1,500, until the fault was undone. [An earlier entry](giving-way.md) had limited the growth of sets, and guessed at the rest.

We traced each leader's listings, and each daemon's pages. From 300 ms after the fault on, every leader spent 50 to 70% of its time in listing, for epochs that lay one, two and at last six behind its table.

1. **A page was written for all daemons, and then given to one.** To write it used up the group's turn. The other daemons waited until the seven other groups had written their pages.
2. **By then a seal had emptied the leader's cache,** so the next daemon had the whole group listed again.
3. **That page reached further than the first one had.** So the daemon now stood at a topic of its own, and shared no page from then on. Forty daemons in eight groups, at 7 ms a page, are 2.2 s of work for each epoch.
