# The default timeout on real machines

**Problem.** `init` chose 60 ms. With early failover a stall longer than the timeout always moves shards, where it used to be forgiven unless a tick fell in it.
Earlier VMs had stalled for 80 to 140 ms, and moved shards twice in 40 calm seconds at 52 ms.

We ran 48 VMs of 2 cores at six timeouts. [The figures](real-machines-before-the-redesign.md#the-timeout) are with the others.

**Our guess was that stalls would decide it. They did not.** This set of VMs never stalled for over 46 ms, and from 45 ms up no shard moved in calm. What moved shards was the pod's own work.
When 47 processes return to a lone survivor, it is so busy handing groups back that its new cell-mates find it silent. That happened after each of three returns at 45 and 60 ms, after two at 100, and after none at 150 or 200.
Those runs were of 34e61cc, before timeouts stretched after wrong verdicts. At 150, `doctor` later saw stalls of 90 to 149 ms in runs with such faults or with bad links, so the margin is thin.

| Option | For | Against |
|---|---|---|
| 60 ms | 25 silent in 94 to 166 ms | Needless failovers after a mass restart, and under jitter |
| 100 ms | 139 to 178 ms | Still after a mass restart, and under the stalls of earlier VMs |
| **150 ms** | None in any run. A failover still fits in about an epoch | 178 to 196 ms |
| 200 ms | More margin | 238 to 248 ms, and nothing that we saw needs it |

A second wrong guess: that a shorter timeout would buy its whole length. With a round trip of 3 ms the last takeover ends 70 to 145 ms after the fault whatever the timeout, so 30 ms is hardly quicker than 60.

Only `init` changed. `tenure up` and the bench choose by the cores of their one machine, as before.

## The lone survivor

It takes 275 to 850 ms here, at any timeout. `perf record -a` on one, for a failover of 614 ms, found its main thread running for about 480:

| Where | ms |
|---|---|
| First touch of fresh pages, which is dear in a VM | 117 |
| The rest of the kernel | 110 |
| Drawing candidates and choosing among them | 58 |
| The rest of our code | 125 |
| Signing and encrypting frames | 24 |

The tunnel took a third of the other core. Each row below is the same five faults, and a server's memory is its proportional share.

| Commit | Heap | Failover | Page faults of the survivor | A server's memory |
|---|---|---|---|---|
| 73c1dba | As it is | 499 to 792 ms | | 19 MB |
| | jemalloc's `thp:always` | 542 to 777 ms | | 27 MB |
| | 96 MB touched at the start, and never given back | 552 to 846 ms | | 115 MB |
| 94bf651 | As it is | 437 to 555 ms | 14,600 to 18,200 | 19 MB |
| | The same 96 MB, with `lg_extent_max_active_fit:40` | 405 to 462 ms | 650 to 690 | 114 MB |

The first reserve probably did nothing because jemalloc will not split a free extent that is over 64 times the request. The second works, and gains a tenth for six times the memory,
while the epochs are still missed. **We kept neither.** We do not know why the later commit was quicker, and the VMs may be the reason.

Not tried: every seal, and every check for failovers, draws the candidates of each shard that has no primary again. With 234,000 such shards that is some 15 ms in each epoch.
