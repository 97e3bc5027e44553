# Work that gives way

## The problem

A pod that was busy with a return, or short of CPU, made more work for itself.

- In `dense-rack`, a death during the return stalled writes for 1.5 s, and over 20 epochs were missed.
- Healthy storage daemons lost their shards when the machine was full: 312,467 shards in one run whose host stole 108 s.
- A full run of `dense-writable` was slower than a short one, and nobody knew why.

## What the profile showed

We ran `dense-rack` for 10 s under `perf`, on an otherwise idle VM of 32 cores. A rack dies at 3.0 s and returns at 4.5, and one more server dies at 5.9.
From 4.6 s on all six leaders were busy without a pause, and epochs were missed from 5.0, before the second death. There were five loops.

1. **Nothing limited the growth of sets.** 48 daemons offered about 1.2 million changes a second, and a leader needs about 5 µs for one. What was not answered gathered into calls of up to 4,096 sets, and a seal waited behind a turn of each of eight groups. Late leaders were deposed, so the run had 52 ballots.
2. **A drop made the whole backlog urgent.** A daemon's word that a server is dead had to wait for all its open changes in the group. It was tried again after each call, with a pass over the tenures each time.
3. **Drops raced the view.** They waited for it only until the process had any page of the group, and a return has pages all the time. So processes and leaders did the view's work a second time, in the long form.
4. **A leader unpacked its own checkpoint,** and kept the old table too. Clearing fresh pages was a tenth of the leaders' time.
5. **A daemon's first page looked every row up,** and undid the row's later moves if the leader was late. On starved cores that was over half of the leaders' time.

## What was built

| Change | What it replaces |
|---|---|
| **Growths go in calls of their own,** which a leader may turn away unjudged. It has about 2,000 in hand over all its groups. A process halves its calls after a refusal, and doubles them after a full one was taken | One call for all changes, which was never refused |
| **A fault has the leader to itself,** from the first suspicion until it has neither decided nor listed for a timeout. Growths, checkpoints and reads of old epochs wait. A leaky bucket holds that to a second, and to half of the time | A quarter of an epoch after a seal, for checkpoints alone |
| **A drop hastens only the changes that name its server,** or whose sets have it | One flag for the group |
| **A drop waits for the view while the daemon has a set that a view would shrink** | Two guesses from the times of pages, and the watch's word of views |
| **A leader goes on with its table after its own checkpoint,** and forgets the moves of old segments. Large checkpoints take turns | Unpacking, and up to three more tables for each group |
| **A daemon's first page scans one column** | A look-up for each row |
| **While a leader's seals are late, it takes 4,096 growths in an epoch.** Only a death, and no mere suspicion, is prolonged by the work that follows | Nothing |
| **A process refuses a change that a view has overtaken,** if it has never sent it | A call that the leader answered with conflicts |
| **Reads of a large group's old epochs are answered as busy** if they have found no slack for 300 ms and the leader's thread is scarce | They went ahead whatever that cost |

The simulator's auditor restores every checkpoint, and now demands that the leader's next one has the very bytes that its own table leads to.

## What it gained

**`dense-rack` still misses its target by far, and a full run still collapses.** Each row is one run on a VM of 32 cores, so only large differences count.
The steps were timed one on top of the other, and only the first by itself. The target is 206 ms. A stall of over 1,500 ms was cut short when its fault was undone.

| Build | Seed, length | Stolen, s | Each fault's write stall, ms | Missed epochs | Needless failovers | Ballots |
|---|---|---|---|---|---|---|
| cf20fb78 | 7101, 10 s | 6.5 | 494, 1,539 | 24 | 230 | 52 |
| Growths in calls of their own, the gate for faults, and drops that hasten little | 7101, 10 s | 15 | 528, 721 | 20 | 418 | 18 |
| And the wait for the view, checkpoints that are not unpacked, the daemons' grace, and a set in one row | 7101, 10 s | 2.8 | 617, **289** | 4 | 4 | 18 |
| And first pages from one column, and checkpoints in turns | 7103, 32 s | 22 | 575, 381, then four of over 1,500 | 77 | 1,948 | 231 |
| The same. Nine healthy processes were silent for 60 ms at the first fault | 7103, 18 s | 9.8 | Four of over 1,500 | 42 | 1,351 | 144 |
| And the last three rows of the table above, with homes, and with the two options that were taken out again | 7106, 18 s | 20 | 546, **260**, 1,545, 1,195 | 16 | 0 | 32 |
| The same | 7103, 32 s | 52 | 714, 1,258, then four of over 1,500 | 109 | 469 | 163 |

No run had a violation. We did not run cf20fb78 for more than 10 s. The last two rows do not show that the last three changes gain anything: they rest on the profiles.
The four needless failovers of the third row came with no wrong verdict, and we did not trace them.

With 500 servers and their daemons, one run had no wrong verdict and no needless failover, with 2.8 s stolen.

We also starved a pod of 12 with daemons for 8 s. Its programs lay in four sets, and each set was stopped for 70% of the time, at random, for 70 ms on average.

| | Wrong verdicts on daemons | On processes | Needless failovers | Caught up after the CPU was back |
|---|---|---|---|---|
| cf20fb78, twice | 94, 86 | 37, 19 | 135,023, 162,745 | Within 0.3 s |
| With the daemons' grace, once | **0** | 25 | 58,461 | Within 0.1 s |

With 90 to 95% withheld, and half of the processes dying every 3.4 s, cf20fb78 fell up to 10 s behind and took 2 to 8 s to catch up, on a crowded machine. We did not repeat that run afterwards.

### Why a full run of `dense-writable` is slower

Its stalls were 131, 124, 125, 115, 121, 278 and 407 ms, and 18 of its 24 takeovers fell in the last two faults. So the slow faults are those that hit a leader, and a longer run has more chances of one.
The heir restored eight checkpoints, at about 23 ms each, and replayed eight tails, all on one thread. [Where the time goes](where-the-time-goes.md) counts no takeover.

## What is left

- **A daemon that is behind costs its leader a page for everybody.** Daemons share a page only while they stand at the same topic. After a rack's death that hits leaders, listing was the leaders' largest work for seconds. A watch that is behind the table's last three segments also makes the leader read the log, and that is never put off. We think that this is why one run fell 15 s behind, but that run had no profile.
- **The drops still race a view that takes over 448 ms.**
- **A rack's sets take 6 s or more to grow,** with all six leaders busy. Each growth is still judged three or four times, and is echoed in the next page.
- **A process whose pulses stand still for a timeout is still condemned,** though its judges have just been stalled themselves.

## Daemons that were only late

Every wrong verdict of those runs was `daemon_late`, and none was on a process. Pulses have real-time priority, and a daemon has none.
We had each daemon print its long gaps between requests, with its time on a core and in the run queue:

| When | Gap, ms | On a core | Waiting for one |
|---|---|---|---|
| In the rack's failover | 52 to 58 | 0 to 20 | 33 to 41 |
| At the return, when a stand-in reviews all its sets | 59 to 84 | 25 to 55 | 19 to 37 |
| In the collapse | 79, 278 | 1, 69 | 10, 197 |

The ttl was 56 ms. No gap had a request that flow control held back. Reading the code showed a second cause: the alarm ran on while the process itself had the daemon's last request, and read no other.

So silence now counts only while the stream waits for the daemon. And the process takes its own lateness, and the daemon's, as a measure of the machine.
For a second after either, the ttl is longer by six times what that lateness exceeds a twelfth of a timeout, and by three timeouts at most. A daemon that hangs on a crowded machine is therefore missed later.

That costs something in a calm too. In `daemons-die`, with a ttl of 50 ms, six failovers took 63 to 90 ms, where the promise is 75. We have no run of cf20fb78 beside it.

## Options that lost

We built two, and took them out again.

| Option | Why it lost |
|---|---|
| [A leader is not deposed for the time that its groups wait for each other](alternatives/busy-leader-keeps-its-groups.patch) | The worst run had it. That run's host stole the most too, so this proves little. But deposing a full leader does spread its groups over idle cores, and we had no run that showed a gain |
| No grace for lateness below a sixth of a timeout, and ten times the rest | `daemons-die` took 64 to 84 ms, which is no real gain, and wrong verdicts came back at each return |

These lost on paper.

| Option | Why it lost |
|---|---|
| The leader holds growths in a queue | A process has one call to a group at a time, so a takeover or a drop would wait behind the held one |
| The process cancels a held call for an urgent one | The cancelled change could still be decided after its successor had been refused |
| The process paces itself by the latency of its calls | A slow disk looks like a busy leader |
| A quota of growths for each epoch | It bounds the load, but not what lies ahead of a failover |
| The kernel's pressure figures measure the machine | They miss a core that the host has stolen, and the simulator could not model them |
| The process reads the state of the daemon's thread | It needs the daemon's process id, which a container hides |

## Wrong guesses

- **We took checkpoints for the largest cause.** They were about a tenth of the leaders' time in the return, and growths were over half.
- **We expected the limit on growths to be enough.** It halved the second stall, and the leaders stayed full, because the drops raced the view.
- **Our first grace took a resting process's gaps for the daemon's lateness.** Such a process hears only of the latest of several prompt requests, so a hung daemon was missed after 150 ms in a calm. The simulator's daemons send no such requests, and only the benchmark showed it.
- **Ten seconds of `dense-rack` looked like a cure.** The full scenario kills leaders, and strikes again before the sets are full.
