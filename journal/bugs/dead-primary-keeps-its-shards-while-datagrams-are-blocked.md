# A dead primary kept its shards while datagrams were blocked

**Showed.** A firewall dropped UDP in a pod of four cells. A killed server stayed the primary in one cell's groups.

**Found by** a model's test of liveness at 4e677a79.

**Cause.** Rows crossed cells only by datagram. Each leader had to read every board itself, and a board has too few places for that.

**Fix.** Once the next cell on either side has ignored probes for `Pace::hearsay` and is not found dead, it becomes a partner by connection, so news goes round the ring. The tests are `BlockedDatagrams.*`.
If connections between all cells are cut as well, and only the memories are in reach, a leader without a place on the victim's board learnt nothing, until [they took turns](dead-primary-keeps-its-shards-while-no-message-crosses-cells.md).

**Tried.** By reasoning only: a connection to every silent cell would feed the congestion of a large pod. Taking turns at the spare place would interrupt a proxy's mail, and a leader that had left would not see the victim come back.

**Cost.** One byte more in a round, and up to two more connections for a leader while its neighbours are silent.
