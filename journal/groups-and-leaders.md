# Groups, leaders, durability and transport

Four settings, each run once on `majority-dies` for 21 s at cf91617 (`tools/measure majority-dies 13 -- --seconds 21 --set …`),
three or four side by side on a 32-vCPU AMD EPYC VM. No run had a violation, a missed epoch or a needless failover. Worst
settle times were disturbed by the neighbours, so they are left out.

| | Worst failover | Median settle | Median commit | Ballots | Permission changes | Cores |
|---|---|---|---|---|---|---|
| **The defaults** | 211 ms | 11.2 ms | 1.2 ms | 120 | 141 | 3.4 |
| 4 groups a server | 205 | 12.2 | 2.1 | 512 | 159 | 3.9 |
| 8 leaders a cell | 200 | 6.2 | 0.8 | 147 | 398 | 6.1 |
| `durability = "disk"` | 207 | 13.6 | 7.5 | 120 | 150 | 3.6 |
| TCP, not rings | 209 | 10.5 | 1.8 | 125 | 149 | 4.5 |
| `permission_us = 1200`, `attach_us = 10000` | 201 | 7.4 | 1.3 | 120 | 145 | 3.3 |

None moves the worst failover, which the epoch and the roll call set. So each was chosen by cost.

**One group for each server.** More groups spread nothing further, and each costs a record in every epoch and a query in every
call. Fewer would make a takeover's read and an old epoch's segment longer.

**One leader for each cell.** We had expected to spread a cell's groups over its 8 processes. That does settle 5 ms sooner, but
a call of 128 shards then wakes 45 leaders instead of 6, and the pod takes 80% more CPU; at the ceiling of load it misses epochs
sooner ([hot-paths.md](hot-paths.md)). One leader also takes all of a cell's permissions in one request to each host. The setting,
`leaders_per_cell`, is removed; 9f3d8f0 has it. We never measured it on separate machines, where the idle cores are real.

**Durability** is the operator's choice, since it changes what a power cut means. Syncing costs 6 ms for each commit here, and
nothing in failover. The default acknowledges from RAM, as the hardware would.

**No storms.** A fault of 25 processes cost 20 ballots and 24 permission changes on average: one ballot for each group that
lost its leader, and one change for each memory of its cell. Four times the groups take four times the ballots and about the
same permission changes. Neither depends on shards or on contenders, since only the first in line stands. With permissions at
1.2 ms and attaching at 10 ms, `lone-survivor` also missed no epoch, and failed over in 282 ms.
