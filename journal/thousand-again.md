# 1,000 servers again: heirs, gathering and starved daemons

`thousand` had taken 308 to 345 ms, and [then took 444 to 477](late-daemons.md#in-turn-with-050). With daemons, some runs also had thousands of needless failovers that nobody had traced.
The first is mended, and the second has a cause and a remedy. **The targets with daemons are still missed by far,** and [the floor](#the-floor) says why.

All runs were on virtual machines of 32 EPYC cores, with one fault in 4 or 8 s and nearly all with the trace of [this patch](alternatives/heirs-and-gathering.patch), which applies to 0b00f7fa. It has a switch for each option below, and the scripts that read the trace.
Times are in ms, with the seconds that the host stole in brackets. The fault's place in its beat moves each time by up to 50 ms. No run had a violation.

## An heir had no share of packets

The [scheduler](packet-scheduler.md) gave a cell's new leader its share only after a timeout, unless it led a group. But 77 of 125 cells have no group. In the trace, every ask that had to wait was of a process without a share.
The heir of a hub greets about 160 processes, which takes most of a follower's burst. So its verdicts waited, with those of its whole arc, and each group wrote about three views instead of one.

| `thousand` | Seed 9300 | Seed 9301 | The last verdict | Views |
|---|---|---|---|---|
| Before | 476 (1.4) | 455 (2.7) | 415, 398 | 125, 154 |
| No quota at all, as a check | 306 (13.5) | 352 (1.1) | 265, 274 | 48, 48 |
| **An heir has its share at once** | 351 (2.9) | 338 (0.4) | 256, 263 | 48, 48 |

The last row is of another machine. Seed 9302 then took 385 (5.0). `thousand-watched` went from 545 (0.3) to 383 (4.4), and from 539 to 414 at the servers. None of these four runs missed an epoch, where each of the three before had missed one.

At first we gave the share only to an heir that had read its own pulse throughout the last timeout. That failed when a rack died: the leader's machine also has the memory that the cell watches, so its heir had always missed some.
The heir's reads were then left out, and it withheld its verdict until 665 ms. This was probably the second view at 670 ms that [an earlier entry](crowded-thousand.md#the-table) had not traced.
Now it is enough to have been steady within the last two timeouts. `tests/sim/heirs_test.cc` has both cases: they took 380 and 590 ms, and now take 240. The tests of narrow networks pass as they were.

## A cell's cache gathers for longer

The leaders had written their pages by 400 ms, but those trickled to the cells until 700. So each server got about ten deliveries, and each woke its process, its gRPC thread and its daemon.
A cell's cache now waits three times as long for the other groups' failovers, and an epoch's first seal no longer ends that wait. Nothing changes at the usual heartbeat.

| Row, seed | Before | After | Missed epochs | Responses to daemons |
|---|---|---|---|---|
| `thousand-served`, 5441 | 944 (13.7) | 628 (1.6) | 4, 1 | 6,300, 3,800 |
| 5452 | 960 (4.3) | 649 (1.7) | 3, 2 | 6,000, 4,000 |
| 5453 | 680 (1.5) | 666 (2.3) | 3, 2 | 6,100, 4,100 |
| `thousand-writable`, 5454 | 715 (3.9) | 689 (1.9) | 2, 0 | 6,800, 7,100 |
| `five-hundred-served`, 5450 | 375 (8.3) | 312 (1.0) | 1, 1 | 3,200, 1,800 |
| 5451 | 308 (2.3) | 304 (1.4) | 1, 0 | 2,100, 1,500 |

**The large differences are not this change's.** The first, second and fifth runs before it were the first of their size on a fresh machine, and a profile of such a run had 1.9 core-seconds of clearing pages.
Other runs of `thousand-served` without it took 708 to 820. So the gain is probably about 50 ms and one epoch. We did not time the longer wait and the rule for seals apart.

## The needless failovers are starved daemons

Two runs had them: 8,859 in `thousand-served` and 5,214 in `thousand-writable`, each about one server's shards. No live process was condemned. Healthy daemons had been silent for 264 to 545 ms while the machine was full.
A daemon gets [a grace](giving-way.md#daemons-that-were-only-late) when it or its process has lately been late. But three of these had a grace of at most 6 ms, since nothing had warned their processes.

Now a death is the warning. Where the heartbeat is over 10 ms, a daemon that calls within a second after a death counts as late by three times that excess. Among 1,000 it may then be silent for about 500 ms.
Daemons that hang together make no call after the first death, and so are found as soon as before. **Only the simulator has run this rule,** in `tests/sim/crowded_daemons_test.cc`. We take the 8,914 of 500 servers to have had the same cause, but our nine runs of that row had none.

## Not chosen

| Option | Result |
|---|---|
| The highest priority for the slices' caches, and a middle one for groups' leaders | The pages reached the cells by 470 ms, and `thousand-served` took 604 (1.0). But with the next option a rack's death took 982 (5.6), with late verdicts, probably since the memory hosts waited longer. The shipped unit also has no room for two more levels. It deserves more runs |
| Followers hear of deaths a moment later, all at once | 727 (4.6), and as many responses as before |
| The slices' caches gather too | Run only together with all the others: 699 (4.1) with 1,000 servers, 657 (12.6) for a rack, and 515 (5.7) beside 384 (10.1) with 500 |

## One exit waited for the gathering too

The longer gathering had been timed only in mass faults. [The last figures](figures-of-0.6.0.md#one-of-a-thousand-in-turn-with-050) then showed 165 to 173 ms for one exit, which is the everyday fault.
On seed 9601, 0.5.0 took 97 and 47 ms, and the longer gathering 165 and 167, with under 1 s stolen. A cell's cache was waiting 150 ms for failovers that never came.
It now waits so long only once eight servers have just died. Seed 9601 then took 86 ms and seed 9603 took 37, each with 11 s stolen. The rows of mass faults were not timed again.

## The floor

These are core-seconds from 230 to 700 ms after the fault, by a profile of the whole machine before the longer gathering. The machine has 15.0 in that time.

| | Nodes' threads | gRPC threads | Pulses | Daemons | Memory hosts | Bench | Sum | The target leaves, from 230 ms |
|---|---|---|---|---|---|---|---|---|
| `thousand-served` | 6.9 | 2.4 | 0.5 | 2.6 | 1.1 | 0.5 | 14.1 | 5.8 |
| `thousand-writable` | 7.1 | 2.0 | 0.6 | 2.4 | 0.8 | 0.7 | 13.7 | 4.2 |

A calm pod with daemons already keeps 12 or 13 cores busy. Over a third of the time is the kernel's, much of it for waking threads, and no function of ours has more than about 2%.
So 60 to 70% of the work would have to go, and no order of it reaches the targets. Epochs that tick meanwhile are missed for the same reason.

## Still open

- One start of `thousand-writable` gave no report in 45 s. It was the first on a fresh machine, whose host stole 59 s. We did not trace it.
- Pages seem to be about a quarter larger than what reaches the servers. We take the rest for the dead servers' losses, which nobody reads.
- Starved memory hosts still delay a verdict by up to 100 ms at times, and every group then writes a second view.
