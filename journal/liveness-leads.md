# Leads about verdicts and rescuers

Models that tested 4e677a79 and e258ea16 left these leads.

| Lead | Outcome |
|---|---|
| No verdict while memories answer later than the timeout | [Mended](bugs/no-verdict-while-every-memory-is-late.md) |
| The first rank does not judge a cell while a stale route names a rescuer | By reading: `Rescue::has_other_rescuer` now ends with the cell's progress, and the first rank then comes and judges |
| A cut leader holds the places that proxies need | It now [takes turns](bugs/dead-primary-keeps-its-shards-while-no-message-crosses-cells.md) with them. That pair of faults has no test of its own |
| A server that keeps rebooting could renew `Monitor::follow_minority`'s wait for ever | Not shown, in three runs of real programs and 25 timings in the simulator. A guard was written, and dropped for that reason |
| Rounds are not split below 8,900 bytes, where fragments may be dropped | Not followed |
| Servers that join a cell are outsiders to its running hosts | Not followed |
| With 624 shards, 41 servers of 104 hold none | Not followed |
| A large pod keeps its network congested | Open, and nothing was tried. Its test needs a fortieth of the traffic in the dark, and a slow start after it |
| `races` seed 960412651 at 54c72496: a group "does not settle on time" | The group sealed on time. The checker's own watch waited for an old epoch that had rotted on every running memory, while two were dead. The checker excuses only its other watchers for that, and is unchanged |
| `pileups` seed 7100099: rescuers depose a slow leader | [Mended](bugs/visitors-depose-a-slow-leader.md) |
| `shards` seed 772000206, shortly after d9f2a862: "the number 3 was given twice" | By the trace and by reading, a false alarm. After a recovery, a row that the map added and nobody has held yields to a creation (`yields_to_lost_shard`). `ShardOracle::born` lacks that rule, and is unchanged |
