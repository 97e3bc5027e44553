# Telling of a failover before sealing it

## The problem

`production` had become slower at the servers, and `dense` took twice its timeout. A timestamp at each hop, in shared memory, showed why.
In `dense` every view was decided by 75 ms after the fault. But a tick had passed meanwhile, so each leader then applied 8 seals, and only after those listed the moves.
The client's table got those seals in one batch with the last views. In `production` a group's 2,700 moves counted as a short listing,
so a leader answered some 70 watchers of its first group before it decided its second.

## What each change gains

One idle VM with 32 cores (AMD EPYC) ran the variants in turn, on seeds 41101 to 41103, with two faults a run. Times are each run's worst, in ms.
The host withheld 4 to 43 s in each batch of 140 to 157 s. [The patch](alternatives/traced-failovers.patch), on "Work out a group's time once in a step", has the traces and every variant.
Its script prints times only, so these runs say nothing of violations. Each row adds to the one above it.

| | `production`, by table | At servers | `dense`, by table | At servers | `lone-survivor`, by table | `quick`, by table |
|---|---|---|---|---|---|---|
| Before | 89/98/96 | 98/102/103 | 131/134/120 | 164/191/154 | 86/125/104 | 41/45/44 |
| A failover of 256 moves is listed only after all groups have decided | 82/89/84 | 107/110/116 | | | | |
| Seals wait until those listings are out | 74/98/91 | 100/112/93 | 114/133/118 | 190/170/152 | 90/98/146 | 38/64/48 |
| Left out: gathering across a beat | 83/92/85 | 93/118/104 | 118/125/117 | 144/149/135 | | 53/37/40 |
| The client's table keeps touched memory | | | 107/100/103 | 136/136/139 | 86/96/97 | |

So tables gain 10 to 25 ms, and **`production` gains nothing at the servers.** `quick` shows no change beyond its spread.

| | `production-writable`, by table | Writable | `dense-writable`, by table | Writable |
|---|---|---|---|---|
| Before | 178/127/146 | 366/244/238 | 230/301/256 | 780/515/672 |
| The first three changes | 153/99/111 | 325/235/244 | 145/127/102 | 494/343/301 |
| Primaries lie beside the rows in `CopyIndex`, and seals wait for `OutOfSync` too | 115/128/131 | 299/244/198 | 116/124/115 | 296/303/294 |
| Left out: `OutOfSync` waits for views and listings, to take fewer records | 112/103/164 | 238/297/238 | 99/91/105 | 1,505/1,505/249 |

The two halves of the third row were not timed apart. A profile gave the first 20 ms of a leader's 150, which is the whole gain, so only that was kept.
Nor were two changes that every row has. By profiles, judging copies in the order of the rows takes 33 ms in place of 71, and working out a group's time once in a step saves a leader about 4% of its CPU.

## What was left out

- **Seals that wait** were taken out again, since [they missed epochs](bugs/seals-wait-for-news-and-miss-epochs.md).
- **[Gathering across a beat](alternatives/gather-across-a-beat.patch)** makes one view of victims whose last pulses lay a beat apart. It helped only `dense` at the servers, and holds up a death by 10 ms whenever another server is suspected just after it.
- **Holding `OutOfSync` back** halved the records. But in two runs of three some shards were not writable until the victim returned. That was not traced.
- **Letting a flood fill 60% of an epoch,** in place of 40%, took `flood` from 5.7/5.4/5.3 million values a second to 7.6/7.1/7.3, in runs of 6 s. One of them missed 2 epochs.

## Each miss

The floor is the best single fault that was measured, unless it says otherwise. [The manual](../docs/performance.md) has the current figures.
Earlier designs are in [the waits](failover-hops.md), [deciding before listing](deciding-before-listing.md) and [copies](out-of-sync.md).

| Figure | Target | Floor | Bottleneck | Designs built and timed |
|---|---|---|---|---|
| `majority-dies` | 62 | 57 | A victim that pulses just before the fault costs all 56 ms. Verdicts, the gathering, one record and the page take 1 to 3 each | A gathering that goes on; helper threads for the table |
| `crash` | 20 | 20 | The bench's 25 kills are known by 9 ms. Each new leader then takes 8 groups over, in 5 to 10 | A poller for each client; the exit word at real-time priority; a roll call by probes |
| `lone-survivor` | 70 | 57 | One thread has 45 ms of work for 48 takeovers, a sixth of it page faults. The same code took 60 to 66 on a machine whose memory had been used before, and 64 to 97 on a fresh VM | An early rescue; seals that wait; touched memory |
| With 5 million shards | 120 | About 150, by its parts | One thread loads and settles 48 tables, in 100 MB of fresh memory | Deciding before listing; look-ups that link fewer moves |
| `production` | 70 | 63; at servers 77 | Views are decided by 66. Each leader then needs 8 ms for 400 answers over TLS, and for its own daemon | Both of the first two changes above; gathering across a beat |
| `dense` | 100 | 84; at servers 94 | Views are decided by 75. Each of 6 leaders then lists 430,000 moves twice, for servers and for plain watches | A leader for each group; seals that wait; gathering across a beat; touched memory |
| `flood` | 10 million | About 8 million: 300 ns a value, on 6 leaders, in 40% of the time | No part of a leader's work is over a seventh of it | A leader for each group; 60% of an epoch |
| `production-writable` | 80 | 165; 62 by its parts | Daemons speak at different times, and again for the shards that they gain, so a group writes about 10 synced records | The last two rows of the table above |
| `dense-writable` | 81 | 185 | A leader judges 75,000 changes of sets in 33 ms and applies them in 45, and most of that is cache misses | The same; [an index by primary](alternatives/copies-by-primary.patch) |

## A wrong guess

That a checkpoint fell between the records of `OutOfSync`. It was in the profile's window, but after the last of them.
