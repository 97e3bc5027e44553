# A stopwatch in the simulator

**The problem.** The simulator had passed millions of seeds, and a review then broke the real pod in an afternoon. A fault that made 4% of the shards
fail over in 957 ms passed 3,000 seeds. A clock an hour ahead sealed that hour, and a power cut with one machine lost stopped groups for good. The reasons were four:

- **Its pods were not ours.** Of 100,000 seeds, 70% had 1 to 3 shards, 85% one cell, and none a 200 ms epoch.
- **Nothing was timed.** Progress meant "at rest within 60 timeouts of the last fault".
- **Nothing lasted.** A run took about a second, and the clock's bug needed a minute.
- **The oracle had been copied from the product.** It excused any seal that the worst clock could explain, and asked a group to resume only when the product's own rule said so.

[The manual](../docs/testing.md#the-simulator) says what it does now. Figures are from a busy 32-core Intel Xeon VM, Debian 12.

## Two kinds of run, not one

| Option | |
|---|---|
| Time the storms | A storm may rightly stop a group, in so many ways that the excuses would be a second copy of the protocol |
| Make every pod the real size | Such a seed costs 1 to 2 s, and a tiny one 20 ms. The races need the many seeds |
| **Keep the storms, and add runs with a few incidents, one at a time** | Chosen. What each incident excuses fits in 80 lines (`excuses.cc`), which read the machines and the wire and no process's beliefs |

One seed in a hundred is timed, which is nearly half of the work. Size and length are bought apart: `shipped` has the real size for 6 s, and `lasting` the real pace
for 100 s with four shards a server. A fault that needs both is not found.

## Does the oracle find what the review found?

Each mend is taken out by a planted bug, and `make test` requires that it is caught.

| Taken out | Kind | Seeds that catch it | What they say |
|---|---|---|---|
| Ticks by a majority of the hosts' clocks | `clocks` | 47 of 100 | An epoch was sealed 3,340 s early |
| Going on while the log is ahead | `lasting` | 4 of 50 | A group takes no move |
| Resuming on four disks of five | `lasting` | 5 of 50 | An epoch is late |
| Repair of the pod map's log | `lasting` | 3 of 50 | The pod can no longer be changed |
| The search of cells that had no groups | A script | | The examination finds a stall |
| (Put in) one shard in 25 fails over late | `shipped` | 8 of 24 | A group lacked a live primary for 301 ms, over 254 |

Storms catch our version of that last one too, in 21 seeds of 3,000.

## What work costs

Waking a program costs 20 µs, each thing sent or received 2 µs, and a byte 4 ns. Counting real CPU time instead would have been truer, and no seed would replay.
The figures are rough: a real operation on a sleeping host costs [31 to 37 µs](loop.md#where-the-time-goes) for both ends. A simulated pod of 48 servers uses 0.9 cores, and a real one 2.2 to 3,
with its API and its seals' passes over the shards, which are free here. So the model shows queues and their order, and predicts no figure.

Here are 48 servers on 16 cores, for 3 s, as all work is made slower:

| Work takes | As usual | 10 times | 30 | 100 | 300 |
|---|---|---|---|---|---|
| Cores used | 0.9 | 9.4 | 16 | 16 | 16 |
| Worst settle time, ms | 0.5 | 11 | 249 | 1,415 | 2,221 |

None of those five runs had a needless failover or a new ballot. An overload is timed only from a second after it ends: what must not happen is that lateness feeds itself.

## What it found

Five defects of the old failure detector, which went with [it](failure-detector.md). Incidents that failed often were kept apart in `--kind unmended`, so that they do not hide new failures.
Those that fail rarely stay among the usual seeds. We first moved those out too, and undid that: a million seeds that pass because the failing incidents were removed show nothing.

## A million storms, and 3,000 timed runs

They ran as `tenure sim --seeds A..B --kind KIND`, in parts that took turns among the kinds, each once. The build was guided by a profile, which saved 18% and gave the same counts of every event in 300 seeds.
A million of the usual mix would have had 10,000 timed runs, and costs 12 hours of one core.

| Seeds | Commit | Kind | Runs | Failed | Worst failover | Worst settle time |
|---|---|---|---|---|---|---|
| 20,000,001 to 21,000,000 | d12a13e | `races` | 900,000 | 0 | | |
| | | `clocks` | 100,000 | 0 | | |
| 21,000,001 to 21,003,000 | d990b02 | `shipped`, 48 servers | 1,818 | 0 | 239 ms | 77 ms |
| | | `shipped`, 104 to 1,000 | 182 | **3** | 290 ms | Over 300 ms |
| | | `lasting` | 1,000 | 0 | 439 ms | 115 ms |

The storms simulated 11.5 days and dealt 9.8 million faults. Their commit is from before the pod map's repair and the last changes for full disks and recovery, so they say nothing of those.
No timed run had a needless failover. Seeds 21000004, 21000719 and 21002502 missed an epoch under 45 to 79 ms of jitter, in pods with a hub. The next unused seed is 21,003,001.

## Wrong guesses

Three new checks asked for more than is promised. Each showed something that we had not known about the pod.

- **"A slow disk costs three syncs."** That is so with no load. A late seal follows a record of the proposals held for it, so an epoch that just misses a round waits for two of them. With syncs
  of 1.3 s one waited over 4.3 s. The bound is six.
- **"The pod map resumes when the groups do."** After a blackout its steward begins to wait for the lost disk a little later than they. One seed killed the steward in between, and its successor began
  the 60 s again. A wait is one process's own observation, and is stored nowhere.
- **"A memory that has been dead for `replace_after_ms` is replaced."** Each leader counts that time anew, also one that has just waited as long to resume without it. Leaders that change more often
  than that never replaced it. This guess was right and the code was wrong: at first the check was made to wait longer, and now silence is counted by the process, not by its term.

## The tails of 660,000 seeds

At acae4b1, nine of about 4,400 `shipped` runs failed. None broke safety. All but one had a lone survivor. No bound, plan or seed was changed.

| Seeds | What happened | What was done |
|---|---|---|
| 30080900, 30349900, 30451400, 30562400 | When 47 processes came back, all returns but the first waited a timeout for their shared record, and the survivor then needed up to 50 ms to write 48 of them. The same wait had raised the worst of `--kind daemons` from 53.8 to 64.3 ms | They wait for the time to suspicion. The four now take 43 to 83 ms, from 105 to 115, and the daemons' worst is 54.1. A long mass return may cost twice the records, which was not measured on a real pod |
| 30306700 | A leader that had just started sealed a proposal for a server that it had never heard of, so no incarnation went on record. The first news of that server looked like a restart, and its one shard got a new token | The seal waits for news. To take a first incarnation on trust instead could let two runs share a token. To refuse the proposal would break a promise |
| The same | That news took 35 ms from the takeover, because the neighbours remembered that its last run had ignored probes, and sent theirs to other members | A new run is forgiven. It then took 6 ms. Only this seed, at that commit, shows the difference: a hand-made return of a cell did not |
| 30149500, 30358600, 30425000, 30545200 | The lone survivor of 400 or 1,000 wrote and read eight boards of each rescued cell at every beat, which came to take most of its core | The table below |

With returns acted on sooner, the survivor of 30149500 wrote the records of 400 groups in one step, and was condemned for it. Sharing a step's work among the cells mends that.

| The survivor of 1,000 in seed 30545200, whose bound is 578 ms | Failover, ms |
|---|---|
| A rescuer reads two boards, as a member does | Over 597 |
| And it looks at more cells at once as it takes more | Over 597 |
| And it writes only those two | 518. Not chosen: a second rescuer could take its places |
| It writes the others just often enough to keep its places | 532 |
| **And a takeover first reads 1,024 bytes of a buffer, not 1,536** | **517**. A last record between those sizes costs one more round trip |

Afterwards 291 runs were given the death or exit of all processes but one as their only incident, by a passing edit of the plan. None failed. The worst failovers were 86 ms in 150 runs of 48 servers (the bound is 102 or more),
105 in 50 of 104 (130), 138 in 46 of 200 (178), 214 in 12 of 400 (278) and 546 in 33 of 1,000 (578).

**What is not mended.** The survivor of 1,000 is still short of CPU, and has only 6% to spare. Of its 500 ms, about 180 went on those first reads, 110 on reading boards and 70 on writing records.
The next step would be for a takeover to reuse what the pre-vote has read. And the seal's wait for news has a limit, so a leader that hears nothing for longer can still renew a token needlessly.
