# 501 restarts on the cores of the living

*Superseded by [early failover and one failure detector](failure-detector.md).*

**Problem.** After [the head start](head-start.md), `thousand` still missed epochs while its 501 dead were killed and started again: in one run of five on a
32-vCPU AMD EPYC VM, and three of four on a 32-core Intel Xeon 2.6 GHz VM. We had blamed the 4,000 threads that end at once. They were one cause of three.

Figures are from the Xeon, which shows more, unless they say EPYC. Other work ran beside a few of these runs, and single returns differ by more than most
changes do, so we chose by what the traces showed and not by the table alone. To get four faults and returns from one run:

```sh
build/bin/tenure bench scenarios/thousand.toml --seconds 16 --json report.json \
  --set 'fault=[{at_ms=695,do="power",pick="random:501",for_ms=1600,every_ms=4000}]'
```

## Three causes

1. **The kernel.** Ending the 501 took 2,400 ms of CPU within 250 ms (`perf record -a -g`). A third of that was spent spinning for the list of tasks with interrupts off,
   and the living waited another 600 ms for those cores to flush their TLBs. Much of the time the list was held by `mm_update_next_owner`, which searches
   all the children of a program's parent *thread*, up to once for each thread that ends. The launcher had 2,000 children.
2. **The hub.** In one of the worst traces 124 cells had sealed within 74 ms, and only the hub's cell was late. The hub needs 12% of a core, and
   everyone whom it wakes takes the core from it: in gaps of 45 to 77 ms it had run for 1.5 to 7. So it was deposed, its successor had to take on 125 followers, was starved
   in turn, and so on. One such epoch had 1,005 changes of mind about who the hub was.
3. **The host.** A trace of the scheduler showed cores that stayed *idle* for 26 to 39 ms with a woken process on their queue. The Xeon VM gives freed memory back to its host,
   which may be why. We can do nothing about this one but leave slack.

## Options

| Option | Slowest epoch of each return, ms | |
|---|---|---|
| As it was | 60, 112, 187, 147 | |
| Time slices of 300 µs for the busy threads | 103, 74, 229, 260 | Never committed |
| Four threads in a process, not eight | 42, 142, 262, 78 | |
| A parent thread for every 32 programs | 62, 89, 367, 73 | |
| **Both** (f9ff120, 45e46ba) | 75, 43, 126, 63 · 49, 74, 101, 71 · 47, 70, 313, 85 | The 313 was the hub's doing |
| And the hub at nice −10 (341900b) | 47, 44, 63, 188 · 112, 108, 195, 68 · 112, 112, 42, 70 | Changes of hub fell from 1,500–2,500 a run to 400–900. A run beside other pods had a 307 |
| And the rings of the dead unmapped two seconds later | 147, 130, 59, 86 · 114, 78, 100, 62 | Within the noise. Never committed |
| And all leaders at nice −5 | 59, 46, 61, 163 · 38, 145, 48, 56 | Watchers' servers then starve: the faults' epochs took 138 to 175 ms, and once 262. Never committed |
| In place of the hub's −10, all other servers at +10, which needs no privilege | 93, 243, 311, 480 · 358, 306, 289, 908 | Programs that are starting, and the bench, then starve the pod. Never committed |

The threads that went are gRPC's for timers and for names, the one that accepted clients, and the log's, which now exists only while there is something to write.
One executor has to stay: gRPC waits on it for clients that are slow to read. **The price** is that gRPC's timers fire up to a second late, and that the first log line
after a quiet second starts a thread.

**The hub's precedence takes `CAP_SYS_NICE`** or room under `RLIMIT_NICE`, and without them nothing changes. [The older figures](older-figures.md#1000-servers) have runs of both kinds.
The cure that needs no privilege is for the hub not to lead its cell's groups, so that its troubles delay no seal. We did not build it.

## Then the fault's epoch was the slowest again

| What we saw | Change | Before, and after |
|---|---|---|
| A fault 75 ms before a tick. The hub knew of most deaths 24 ms after the tick, but the heavy seals waited for the last few cells until 70 or 85. Some shards then took a second epoch anyway | On a packed machine, seals go as soon as the hub has passed on that a quarter are dead (b6647b1) | 138 to 194 ms, and once 276; then 125 to 184, half of them under 130 |
| A fault 5 ms before a tick. Seals were on time and watchers were not | [The hub keeps track of new speakers](bugs/seals-on-time-and-watchers-late.md) | On the EPYC, the first fault of three runs in five had taken over 240 ms |
| The same. Every speaker polled its board for the dead, every 4 ms, while 60 takeovers needed the cores | A leader waits for a pulse, or until the first of them can time out (fd9b387) | 12,200 steps in those 100 ms; then 8,000, when followers slackened too |
| The same, with the hub dead. New leaders waited for it until 120 ms | Until 100 (83a52c6) | In the simulator the usual case went from 121 ms to 103 |

**The first has a price.** After a fault 110 to 150 ms before a tick, the stragglers' shards now wait for the next epoch more often, and failover took 382 to 440 ms
in six such faults. We prefer that to a missed epoch.

**The third first failed a simulator test,** `MissNoEpochInASecondFaultEither`, at 188 ms against its 180: followers who poll less miss a dead leader later. So only
leaders slacken (5c7299a), and it passes. But that test is nearer its limit than it looks. Of 320 other seeds of its case, where three quarters of the pod and a whole cell are dead,
10 took 180 ms or more, and two of them 201 and 243. Without this change and the next it was 6, the worst 192.

## Wrong guesses

- That fewer threads would be enough. In a small trial, 501 programs of one thread held others up as long as those of eight did: they merely die sooner, and so more at once.
- That a hub's long steps were long because of its work. It was not running.
- That what helps the hub would help as well if everyone else were lowered. It was the worst thing that we tried.

## What is left

A fault just before a tick leaves the least room: followers look 47 ms after it, choose a successor by 70, and the watchers have the epoch at 110 to 170. One core that
stands still for 50 ms then costs the epoch, as it did in 1 of 24 such faults on the Xeon. Within three seconds of a mass restart the pod is slower to suspect
a leader, and the same fault was late in 3 of 12. A return may still fail a few live servers over, when they stand still for more than 65 ms. On the EPYC, in a run whose cores waited 27 s
for their host, a return cost an epoch and 67,244 needless failovers. That run was not traced.
