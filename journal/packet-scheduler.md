# One scheduler for background packets

Loss looks like deaths, and what processes send about deaths causes more loss. 0.5.0 had a congestion mode for pods of over 64 servers, and a back-off in each of the prober, the rescuer and the dialer.
On real programs that was not enough: with links that carry twice the calm traffic, a pod of 48 neither started nor recovered from an outage within 15 s. On one machine, late answers made each of 1,000 processes [probe each of 48 leaders at every beat](crowded-thousand.md#what-stands-in-the-way).

[The manual](../docs/failover.md#a-congested-network) has the rules that replace the mode.

## On real programs

`tests/network/narrow-network` gives each server a namespace, and caps each link of four servers. It starts a pod, cuts everything for 2 s, and waits for every group to be on time again.
These are single runs on a machine of 32 cores that other work kept busy. At 96 servers the heartbeat and the timeout are three times the defaults.

| | Start | Recovery | Verdicts | Calm packets a second, for each server |
|---|---|---|---|---|
| 48 servers, cap 2,100, before | Not within 8 s | | | 1,418 in an earlier run |
| The same, with the scheduler's first rates | 2.3 s | 1.9 s | 0 | 651 |
| 96 servers, cap 900, with those | 3.5 s | 3.3 s | 0 | 250 |
| **48 servers, cap 2,100, as built** | 2.8 s | 1.1 s | 0 | 642 |
| **96 servers, cap 900, as built** | 1.8 s | 1.6 s | 0 | 245 |
| 48 servers at a third of the pace, cap 700, as `make test` runs it: before | Not within 30 s | Not within 30 s | 0 | |
| The same, as built | 2.7 s | 2.3 s | 0 | 254 |

No shard moved in any run that recovered. We did not time the scheduler, the fewer pulses and the dials apart. A draft also ran on [250 VMs](thousand-on-machines.md).

## Failovers

The slowest failover of each run in milliseconds, at a timeout of 56. Old and new took turns on a quiet machine of 32 cores, with runs of 10 s and seeds 7100 to 7102. The host stole at most 1.3 s of a run.
The new build also had the first passing of daemons' changes through the caches. No run had a violation, a missed epoch or a needless failover.

| Scenario | Before | After |
|---|---|---|
| `majority-dies` | 80, 65, 78 | 64, 66, 63 |
| `lone-survivor` | 86, 84, 79 | 92, 81, 76 |
| `crash` | 29, 33, 33 | 30, 37, 29 |

## The rates

The simulator ran 128 servers with a timeout of 56 ms, an outage of a second, and room for twice the calm traffic, which is 13.8 packets for each server in a beat.

| First asks and repeats in a beat: follower; leader | Packets in a beat afterwards | Does it clear? |
|---|---|---|
| 2 and 2; 8 and 6 | 27 | No |
| 1 and 1; 3 and 3 | 17 | In 0.5 s, with 17 wrong verdicts |
| 1 and 1; 4 and 3, and a follower's burst of 128 | 17 | In 2 s |
| **The same with a burst of 256, and shares that do not flap** | 16 | In 0.5 s, with 1 to 5 wrong verdicts |

## What went wrong on the way

| What we built first | What happened | Now |
|---|---|---|
| A process that lost its share owed nothing for it | Under loss every follower leads for a moment, and each time got a new burst | The debt stays for 16 timeouts, and a cell's leader has its share only after a timeout |
| Only probes were counted before a verdict | Requests for places waited, so healthy cells looked dark. Every server of 96 lost shards | Memories count as silent only when they have been asked |
| Probes counted since the last answer | Those from before a newer pulse counted too, and so did the one that was just leaving. The simulator's check found both | They count since the last sign of any kind |
| The oldest wish went first | 300 probes kept a process from asking for its own board | Repeats go round the kinds |
| Every probe through a relay was an ask | Groups did not move while messages between cells were cut | Only the search is, once for each neighbour. A relay that answers is followed like a board |
| Findings were forgotten after 32 beats | A process that hears nobody forgot the start of the ring before it reached the end | It forgets 16 times more slowly while asks wait |
| One rate for every leader | A rescuer of a dark cell needs twice that, but then the narrow network did not clear, since under loss most processes lead | A leader that loses no pulses has two shares |
| Every probe of a judge was urgent | On a slow network a judge probes its living cell-mates for ever, and that starved its rescue | One that keeps answering gets repeats |
| Rounds that had waited left at a beat | Two refreshes then crossed every time. A rescuer's own row of a dark cell was always the newer, so it dropped the cell's signs and condemned it. That could happen before, by chance | It takes the signs from a member's older row |
| A probe that had waited was given twice its peer's longest round trip | After a cut that was six timeouts, and a true verdict came as late. Two random seeds showed it | A judge gives it one timeout |
| A late memory was asked once in a round trip | It dropped out of reach between its answers | It is asked as before, and stays in reach while its ask waits |

## What differs from the first design

- **Three pulses in a beat, and not two.** With two, a memory would show a living process as silent for 70 ms, which is over a suspicion. Every memory now gets a pulse within the suspicion time, so no rule of ranks or verdicts had to change. A timeout of 56 ms needs five.
- **A process without its board keeps its rank.** A prototype that took its role away failed five tests, since somebody must speak for a cell whose memories are dead. It loses its share instead.
- **Silence still closes a link, after 500 ms.** Only Linux 6.15 lets a socket limit the kernel's back-off, so a link that was kept through a cut of 10 s could stay unused for 10 s more.
- **Dials take turns in the fabric.** The pulse thread dials too, and the scheduler belongs to the main loop.
- **A long silence is still probed once in 8 beats.** The scheduler would allow more, and a crowded machine would pay for that.
- **Not under the scheduler:** questions about watermarks, clients' requests and subscriptions, and the logs' own operations.

## What is still open

**Fixed rates need a fixed amount of room.** With the default timeout, 128 simulated servers and room for twice their new calm traffic, which is 9.6 packets in a beat, a late draft still lost 14% of its packets after 5 s.
With the 8% to spare of `DISABLED_CongestedNetwork` it sent three times what fits, and gave wrong verdicts. So [the known issue](bugs/large-pod-keeps-its-network-congested.md) stays, for networks that narrow.
The next step would be rates that shrink with the measured loss. The second share of a leader that loses no pulses is a beginning of that.

The manual's limit of 40 packets in a beat is no proof. The simulator's worst second had 33, at a loss of 10%.

**`standoffs` seed 226 fails, and passed before.** With a crash loop, parted cells and a slow network, a group keeps changing its leader. We did not trace it. Late memories use up a follower's two asks in a beat, which is the first thing to look at.
It is the known issue `leaders-duel-in-parted-cells-on-a-slow-network`. Seeds 1 to 40 and 312 pass, and the others have not been run.
