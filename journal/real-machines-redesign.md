# The redesign on separate machines

**The questions.** With `init`'s settings, 0.3.0 took up to 577 ms when 47 of 48 servers went silent, and 771 ms for 501 of 1,000. Both missed epochs.
The targets for 0.4.0 are 200 and 250 ms, with no missed epoch, no violation and no needless failover. One machine cannot say whether they hold:

| Question | Why one machine cannot answer it | The least that can |
|---|---|---|
| How long does the last process of 48 need? | There it has 32 cores, rings in place of TCP, and a round trip of microseconds | 48 machines of 2 cores, and one for clients |
| Do the pulses, the ranks and failover by the server keep the promises? | They have never met separate clocks, a real partition, or a disk that drops unsynced writes | The same |
| Is a timeout of 150 ms still the right default? | It depends on how long such machines stand still, now that pulses have their own thread | The same |
| How long do 501 deaths among 1,000 take? | There the 1,000 servers and the bench share 32 cores, so its 400 ms are mostly a wait for a core | 2 cores a server: 250 machines of 8, once, for some minutes, after 48 work |

**The answers.** No run had a violation. **Both targets are missed.** The last process of 48 takes 185 to 676 ms. A pod of 1,000 with `init`'s settings never came out of its start, where 6c51a194 did. The timeout stays.

## Method

It is [the earlier one](real-machines-before-the-redesign.md): a new pod for each run, with TLS, synced disks, `failback_after_ms = 0` and the units' priorities, under `tenure bench --pod` on a machine of 8 cores.
Each machine set its clock by the bench's, and struck its own processes by a timetable, 1 to 150 ms before a tick. A *full* run has six faults each of 25 silent, 47 silent and 25 exits, and three each of one silent and one exit.
[The reports](reports/redesign-on-machines) have every run's timeline, stolen time and stalls.

There were four sets of VMs: A and D of 48 with 2 cores, and B and C of 250 with 8. Their network is a tunnel on their own cores, with a least round trip of about 2 ms. We chose none of them, but replaced one of A that lost a whole core to its host.
Figures from two sets do not compare two commits. Failover is by the client's table, but for 6c51a194, which has only watches.

## 48 servers

| Set | Commit, seed | 47 silent, ms | By a watch, at worst | 25 silent | 25 exit | One silent | One exits | Missed epochs, of 490 |
|---|---|---|---|---|---|---|---|---|
| A | 6c51a194, 3401 | 519 to 811 | 811 | 172 to 215 | 61 to 121 | 159 to 168 | 42 to 66 | 25 |
| A | 3cee2362, 3401 | 543 to 721 | 944 | 168 to 190 | 45 to 216 | 162 to 177 | 54 to 111 | **57** |
| D | fda110c1, 3461 | 222 to **676** | 685 | 174 to 213 | 65 to 132 | 170 to 199 | 38 to 65 | 11 |
| D | fda110c1, 3462 | 229 to 299 | 347 | 165 to 205 | 45 to 103 | 166 to 168 | 25 to 35 | 7 |
| D | fda110c1, 3463 | 185 to 383 | 622 | 167 to 210 | 47 to 65 | 165 to 178 | 27 to 66 | 14 |

None had a needless failover. The two worst faults of fda110c1 left the same machine alone.

### The redesign had made the survivor worse

At 3cee2362 a survivor that stayed alone missed nearly every epoch. Profiles of its main thread showed two causes.

- **A seal names no orphan, so each replay works them out again.** A rescuer drew the candidates of 234,000 shards for every seal, and for every seal that it replayed for a reader of history. That was a third of the thread, and went ahead of failovers.
- **Fresh memory costs 3 to 6 ms a megabyte on these VMs** in huge pages, and 1 to 8 in small ones. That was a quarter. The largest share went to a vector of answers to itself, each as large as the largest kind of reply.

These runs on set A had six faults of 47 each. Each row includes those above it, unless it says otherwise.

| Change | Seeds | Median | Worst | Missed epochs in a run |
|---|---|---|---|---|
| None, with `perf` on half of the survivors | 3400 | 409 | 668 | 33 |
| A sweep keeps what it draws; small answers are encoded; rescued groups read history only between seals. With `perf`, and the starved machine | 3400, twice | 349, 319 | 1,472 and 2,137 | 30, 28 |
| The same programs, with neither | 3400, three times | 282, 268, 291 | 694, 309, 370 | 15, 11, 12 |
| All of a rescuer's groups put history off; a seal asks last whether an orphan stays | 3421, 3422 | 308 | 944 | 16, 16 |
| Reads wait while a rescuer decides, and it draws ahead once it leads | 3421, 3422 | 282 | 565 | 7, 16 |
| No huge pages, without the row above | 3421, 3422 | 262 | 396 | 10, 9 |
| **Both** | 3421, 3422 | **234** | **316** | 7, 7 |

Three runs of the second and third rows had no huge pages either. The changes within a row were not timed apart, and the encoding of answers and the size of pages have no test.
Huge pages now begin at a heap of 77 MiB, and not 11. That should cost a large heap about 25 ms once on a machine whose pages are cheap, which we did not time. A rescuer's reads can wait 300 ms, and those of history twice that.
[The patch](alternatives/survivor-trials.patch) has the switches and the trace.

Wrong guesses: that a profile would cost the survivor little, and that the huge pages which help on one machine would help here.

**What is left.** The floor is the timeout and some four round trips, or about 165 ms, which one silent server reaches. The survivor's profile is now flat. Its takeovers end after 140 to 460 ms, and the views or seals take about 90 ms of its thread.
An epoch that ticks just after the fault is held for the verdicts, and so has 50 ms for all of that. Listing 250,000 moves for plain watches then takes up to 100 ms more, and does so again when the others return.

### The timeout

In three calm minutes, 31 of 892,512 gaps between pulses were over 25 ms, and none over 100. The longest stall was 93 ms. During faults, healthy machines stood still for 100 ms, and the starved one for 156, which cost its server a verdict. So **150 ms stays.**

### Faults

The method is that of [the last check](faults-on-machines.md): the outside audit records one pod and the bench loads another, on the same machines.

| Commit | Faults | Audit | Bench |
|---|---|---|---|
| 3cee2362 | Kills and pauses of up to 47, clocks wrong by an hour, seven partitions, empty and old disks | Every rule held in 78,721 calls | No violation; 333 of 1,120 epochs missed; 10,708 needless failovers, the first example on the starved machine |
| 290e5add, before a rebase | Losses of power of one rack, two, and twice all; a paused rack; 200 disk operations a second; loss, jitter and reordering. One VM vanished near the end | Every rule held in 61,571 calls | No violation; 139 of 850 missed, nearly all under slow disks or the worst links; none needless |
| fda110c1 | As in the first row, on set D | Every rule held in 80,639 calls, with 1,016 sets decided | No violation; 132 of 1,120 missed; none needless |

Neither of the first two decided a set of candidates: the recorder calls as a storage daemon, and its address was not in `daemon_hosts`. A first run of the losses of power was abandoned, because our script had not synced the servers' settings to disk.
The losses of power were not repeated with fda110c1. Full disks, vouches and the runbook were not repeated.

## 1,000 servers keep their network congested

| Set | Programs | Heartbeat, timeout | What happened |
|---|---|---|---|
| B | 290e5add, with a trace | 10, 150 | Most groups had a leader after `begin`. Within 6 s the leaders had lost their memories, and the bench could never join |
| C | fda110c1, before a rebase | 10, 150 | Hardly any group had a leader in 100 s |
| C | The same, with every process restarted after `begin` | 10, 150 | 119 cells had a leader, and had lost it 4 s later |
| C | 6c51a194 | 10, 150 | It started. 501 silent took 1,009 ms twice, with 16 of 120 epochs missed and 94,659 needless failovers |
| C | fda110c1, before a rebase | 100, 1,000 | It started. 501 silent took 2,030 ms twice, with 6 missed and none needless |

The hosts of set C took 0.6 cores from the average VM under 6c51a194, and 4.7 of 8 from the worst. So these machines could not have shown 250 ms. **But the collapse is the redesign's.**

A process whose probes go unanswered takes the other cells for dead, and so ranks first in them. It probes their members and dials their memories. On set B a few dozen processes did so at first, and two seconds later over 600 of the 800 whose logs we have.
On set C each VM then sent 17,000 packets a second, which seems to be all that its tunnel carries, against 5,000 under 6c51a194. A start invites this, since no memory answers before `begin`.

`kMostUnproven` was meant to limit it, but counted a cell as proven once a timeout had passed. Now a cell counts only once one of its memories answers, each failure narrows the limit from 8 cells towards 2, and the long silent get 8 probes in a beat between them.
One process of 320 that is cut off sends 817 datagrams a second and not 3,988, and dials at most 56 memories and not all 320 (`DarkNetwork.*`). Pods of up to 64 servers behave as before.
The price: a last process of 1,000 may take a minute to find the only cell whose memories answer.

**We expected that to be enough, and it was not.** Fruitless visits fell to a third or less, and the tunnels stayed full. We did not count their packets by kind.
The simulator collapses too, with 320 servers, an outage of a second, and a network that loses whatever exceeds twice the calm traffic (`large-pod-keeps-its-network-congested`).
With room for a thousand times as much, it recovers within 3 s. A run with ten times did not end within our 70 s.

The calm pod sends 513 packets in 20 ms. Three seconds into the collapse it sends 21,206:

| Kind | To other cells | Within the cell |
|---|---|---|
| Requests to memories | 8,118 | 2,666 |
| Datagrams, mostly probes | 5,350 | 107 |
| Messages | 4,858 | 107 |

So no rule of ranks alone would pass that test: the requests within cells are five times the calm traffic by themselves. Not tried:

- backing off the attaches and reads of a process whose own memories are silent;
- letting only one process of a cell go abroad while that cell cannot read its own board;
- a longer pause between dials, which is 10 ms after a refusal and at most 100 ms in silence.

We also did not trace why both faults of the last run took two timeouts. In the first, every verdict had come after one. `doubt_ends_` is the wait of that length.
