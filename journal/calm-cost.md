# What a calm pod costs

## The problem

After [early failover](failure-detector.md), one run of `steady` took 2.3 cores against 1.9 before it (af90538), and its p99 settle time was 4.6 ms against 3.8. One run of `full-churn` took 3.4 cores
against 3.0. Neither was to get worse.

## Where it goes

The profile is flat, and two fifths of it is the kernel. So we counted each process's steps by what had woken it, in `steady` on a busy 32-core VM.

| Woken by | Steps a second, over all 48 processes | The step takes |
|---|---|---|
| A memory's reply, at a follower | 7,200 | 23 µs |
| Its beat, at a follower | 4,200 | 67 µs |
| A memory's reply, at a leader | 3,300 | 25 µs |
| A message or a call | 3,200 | 20 to 170 µs |
| Its beat, at a leader | 540 | 270 µs |

The steps came to 0.9 cores, and their threads used 1.65. The rest is falling asleep and being woken, about 50 µs each time. The memory hosts wake 9,500 times a second, at 70 µs each.
**So the bottleneck is the number of wake-ups,** and most of them are for beats. af90538 has the same beats and boards, but beats every 11.2 ms where we now do every 10. It has no probes between cells, which add 1,200 wake-ups a second.

## Options

| Option | Verdict |
|---|---|
| **Visit the cell's other memories only while a member is missing** | Chosen. A visit is for finding someone who uses other boards, and while all are seen there is nobody to find. It saves a fifth of the boards' requests. The price: a memory that is not a board and carries none of a process's groups may be dead for 64 beats before that process knows, and not 16 |
| **List a cell's contenders once,** and not once more for each group | Chosen. It was about 3% of the profile |
| **Let a new pod's ticks fall between its beats** | Chosen. An epoch is 20 beats, so a pod's ticks fell at the same point of a beat for life, by the luck of its genesis. Where the two met, each seal waited behind 48 beats. `init` and `up` now round the genesis |
| Move the beats instead | Not built. It would help old pods too, but in an upgrade the processes of two releases would beat at different moments |
| Let followers read the board less often | Not built. Any of them may be the next leader, and its timeouts would then add up |
| Let the second board's reply wake nobody | Not built. It helps only over shared rings, and the replies' latency is what fitness and the clocks are judged by |

## Figures

An idle 32-core AMD EPYC VM ran each build for 12 s, in turn, three times over. In the first round its cores waited two minutes in all for their host.

| `steady` | Cores | Median settle time, ms | p99, which is the worst of 60 epochs |
|---|---|---|---|
| af90538 | 2.15, 2.27, 2.08 | 3.0, 3.0, 2.7 | 4.3, 4.6, 3.9 |
| **As chosen** | 2.55, 2.18, 2.07 | 3.2, 3.1, 3.0 | 6.4, 4.3, 6.4 |
| With ticks on beats | 2.38, 2.25, 2.06 | 3.6, 3.6, 3.5 | 7.1, 5.6, 6.2 |
| With visits at all times | 2.90, 2.19, 2.21 | 3.6, 2.9, 3.0 | 12.3, 4.1, 4.7 |

| `full-churn` | Cores | p99 settle time, ms |
|---|---|---|
| af90538 | 3.89, 3.29, 3.32 | 58, 38, 38 |
| **As chosen** | 3.73, 3.44, 3.42 | 35, 38, 39 |

In the two quiet rounds `steady` costs what it did, with 16,200 wake-ups a second in its processes against 18,600. `full-churn` still takes 3 to 5% more.
The median settle time is 0.1 to 0.3 ms longer. The p99 was longer in two rounds of three, and runs so short cannot say whether that is more than chance.

**A wrong guess** was that there were 0.4 cores to find. af90538 itself took 1.9 in one run and 2.3 in another, so a single pair of runs had measured the machine as much as the change.

## Stalls

`stalls` settled in 74 ms where 70 were asked. That was not the pod: a watcher waited three fifths of the timeout for its paused server before it went to another. It now waits two fifths (d656bd0).
