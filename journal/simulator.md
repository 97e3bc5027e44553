# The simulator

On real processes a scenario meets a handful of faults in 30 seconds, and a failure cannot be run again. The
protocol has no I/O and no clock of its own, so a simulator can run the same code about 50 times faster than
real time on one core, and replay any run. [The manual](../docs/testing.md#the-simulator) says what it does. Figures are from a
busy 32-core Intel Xeon 2.6 GHz VM, Debian 12.

## Checking at the memories, not only at the clients

A wrong record does harm only if it wins and a client then asks the right question. So the simulator also watches
every write and acknowledgement, counts quorums by itself, and fails at the first *proposal* that contradicts a
decision. Of the 15 planted bugs, only two are first caught by what clients were told. Two first show as stalls,
and the other 11 at the memories.

Progress needs the same care. "Every group resumes" is false once disks are lost, and "some groups may refuse"
checks nothing. So the simulator works out from the stores which groups must resume, and the rest must refuse and
then accept an operator's recovery. Most of the real bugs were found here.

## What it found

No run gave a client a wrong answer. One, among the million below, lost a copy of a decided record. And it missed a
safety bug that was found by reading: an interrupted recovery could outrank the old log. That needs a disk that
fails to mount and is later found again, a fault that we had not thought of and now deal.

The bugs are in [`bugs.md`](bugs.md). Most were about progress, in three families:

- **State that outlives its reason.** A clock correction from stale signals, and a withdrawn claim that two
  processes kept fresh for each other. One made a healthy group late for ever, the other made it unreachable.
- **Two memories damaged in different ways,** such as one flipped bit and one wipe. The promises allow a refusal
  there, but the group churned through ballots, and an operator had no remedy.
- **Recovery itself:** a reused ballot, and history dropped with its index.

The checks were wrong about as often as the protocol. They took a record in a buffer for usable history, although
nothing in it shows that it won. They judged progress while signals from the storm were still on their way. They
took the late write of a paused recovery for a needless one, and a group in the middle of a takeover for one that
refuses. And the simulated disk lost unsynced writes out of order, which a journal does not.

## A million seeds

`tenure sim --seeds 1..1000000 --coverage --most-failures 1000`, run once in ten parts: seeds up to 200,000 at commit
d5e492a, and the rest at bddccd7, which has the pod map (`--changes` was not used). It simulated **10.3 days** in 4.7
hours of one core, 38 minutes on the busy machine. **17 seeds failed.**

| Dealt | Times | Reached | Times |
|---|---|---|---|
| Faults, each of 18 kinds at least 460,000 times | 9,556,248 | Takeovers | 6,918,774 |
| Of those, aimed | 2,797,276 | Records decided | 170,640,696 |
| Transmissions lost | 26,678,950 | Reports checked at the memories | 425,345,337 |
| Late or reordered | 40,731,677 | Stale writes refused | 21,528,527 |
| Repeated | 40,101,353 | Writes torn by a crash, and by a revocation | 220,514 and 8,494 |
| Held writes that landed late | 67,775 | Changes of members | 1,357,446 |
| Memories back empty, old, corrupt or unmounted | 1,526,535 | Recoveries reported done | 866,766 |
| Runs that end with one process | 191,148 | Accessors evicted | 50,144 |
| Runs that end under a cut | 112,115 | Groups that end settling, and refusing | 2,881,527 and 320,276 |

| Seeds | What happened | State |
|---|---|---|
| 263919 | **Promise 2.** A record was decided on two of three memories while the third was wiped. Then it rotted in one's log. The other had it only in a buffer, which cannot show that it won, and wrote over it to catch up from the checkpoint. The group went on, and that entry was lost | Not skipping stops the group for good. Since 03714b9 a record names the one before, which saves such a copy when the newest record is the next one (see the end of this page). The seed now passes, but is dealt anew |
| 62990 | A needless recovery in the middle of a change of members | Mended |
| 298363, 343115, 398829, 961626 | History that was given up came back on a disk, and was not copied while the scrub was off | Mended |
| 217226 | The same, and the mend does not reach it | A real gap, [mended later](stalls.md#waiting-for-a-memory-that-may-have-the-only-copy) |
| 331737, 452672, 741645 | Two processes were left, one with its clock behind. A tie goes to the clock that is behind, so epochs settled late by its error and up to a beat more | The beat more is [mended](stalls.md#two-clocks) |
| 57632, 57887, 299386 | The check was wrong: it wanted progress under a cut from a rotten log, blamed a recovery for a disk that came back after it began, and did not count a damaged memory as wiped | Checks mended |
| 152899, 194594, 176326, 411013 | Two needless recoveries, late epochs, and an old epoch unavailable soon after two memories died | Not traced. The first three pass at bddccd7, but that deals them anew |

So about one seed in 100,000 may still fail. To replay one, use the commit that it ran on.

## Wrong guesses about dealing faults

We expected aimed faults, and leaving most kinds of fault out of each seed, to find much more than plain random
mixing. Here is how many of seeds 1 to 2,000 catch each of seven planted bugs:

| Planted bug | As built | None aimed, and as many at random | Every kind in every seed |
|---|---|---|---|
| Overwrite the only copy | 7 | 5 | 11 |
| Trust a length | 4 | 6 | 4 |
| Grant to a process | 23 | 49 | 23 |
| One set of members | 321 | 304 | 337 |
| Keep a loser | 61 | 72 | 28 |
| Unguarded takeover read | 10 | 5 | 9 |
| Skip the confirmation | 175 | 206 | 105 |

Leaving kinds out doubles the catch of two bugs, and makes little difference to the rest. Aiming shows no gain on
these: with 5 to 40 ms epochs, a random fault often lands in the middle of something anyway. It stays because it is
the only way to stop a process between two posts of one step.

We also expected quorum bugs to show sooner if a minority of memories were down throughout, so that no quorum has a
spare. For the four rarest bugs it made 13, 4, 23 and 5 catches in 2,000 seeds, against 18, 0, 31 and 10 without
(commit f48219a, removed).

Two faults did need aiming. A revocation tore only 14 writes in 20,000 seeds, until a disk could stall in the middle
of a write while its writer was paused: then 286 in 30,000. And accessors were evicted 74 times in 30,000 seeds,
until a fault killed a whole cell and then its rescuer, and more pods had cells of 8: then 158 times in 3,000.

One planted bug had to be made stronger. Merely dropping the guard from a takeover's reads survived 1,500 seeds:
the reads still followed the grant in one request, and a reader that has been deposed cannot decide (see
[the model](model.md)). Nothing orders an unguarded read, so the planted version now reads before the grant.

## Cost and replay

A seed takes about 19 ms of one core and simulates 0.9 s. The profile is flat: about 45% in the processes and 25% in
the hosts, much of it heartbeats, whose cost grows with the square of a cell. So most seeds have 3 to 5 servers.
Seeds 1 to 500 give the same counts of every event under GCC 12 and Clang 19.

A seed names a run only for one version of the code, since any change to what is sent shifts the dice. Seeds that
once failed still keep their world and their mix of faults, and stay as tests; the clock's bug and the lost
checkpoint are also kept as scripts.

## A pod aged by a day

432,000 epochs, with 1% of the shards moved in each, on 3 servers with 3 replicas. Takeovers are the worst of 20 in
the simulator, where they are counted from the first ballot; on real processes they are of 15, from the leader's
death, and include 36 ms of waiting for it.

| | New | Aged |
|---|---|---|
| **Simulated,** 300 shards (`build/tests/aged/aged_test`) | | |
| Takeover | 153 µs | 161 µs |
| Bytes read for it | 50,733 | 59,855 |
| The leader's heap | 201 kB | 258 kB |
| **Real processes,** 3,000 shards, 1 ms epochs (`benchmarks/age_real_pod.py`, last in d925a2c) | | |
| Takeover, median and worst | 41.2 and 54.8 ms | 42.0 and 57.9 ms |
| Resident memory of the processes | 52 MB | 56 MB |
| Of the hosts | 23 MB | 26 MB |

Every sampled old epoch read back right: over 1,700 in each. In the simulator none cost more than 72 kB of reads,
and on real processes the median took 2.2 ms. The day's history came to 93 MB in the simulator and 307 MB on real
processes, over all three copies. On real processes the 1% is an aim: an epoch that no caller reaches has no moves.

The simulated test also caught a later change, a cache of old tables that doubled an old leader's heap to 422 kB.

## Two more millions

Near the end we ran two fresh millions on 20 AMD EPYC VMs of 8 cores, two minutes each
(`tenure sim --seeds A..B --most-failures 1000 --coverage`). Each simulated about 247 hours.

| Seeds | Commit | Failed a safety check | Failed a check of progress |
|---|---|---|---|
| 1,000,001 to 2,000,000 | e0367da | 4 | 21 |
| 2,000,001 to 3,000,000 | 03714b9 | 0 | 19 |

The first million was worth it. No client got a wrong answer in any of its four, but:

- **1,489,445 lost a decision.** It was on two memories of three. One's copy rotted, and the other wrote over its own, which was
  still in a buffer and could not be told from a loser. We had told ourselves that the log holds all that matters. A record now
  names the entry before it, which proves the winner.
- **1,821,839** reused a ballot in a recovery whose clock stood before the pod's first tick. That is now refused.
- **1,793,530** was the check's own mistake about a damaged memory, mended in 709824c.
- **1,889,754 could not be mended, we thought** ([we were wrong](stalls.md#the-next-million)). An operator recovered a group while every clock was 60 ticks behind, and too
  few epochs were written off. `tenure recover` states that it assumes the clocks.

**The 19 that stalled** had five causes, all in the system. [stalls.md](stalls.md) traces them.

A failed seed guards little once the protocol has changed, since the dice fall differently. Bugs that matter have scripts as well.

## Six more

Each row is a million new seeds, and the first 100,000 of them again with `--changes`, on 10 AMD EPYC VMs of 8 cores in about six
minutes. After each we mended what it showed; [stalls.md](stalls.md) has every cause, and every change to a check.

| Seeds from | Commit | Failed | With changes | A wrong answer was possible |
|---|---|---|---|---|
| 3,000,001 | f79c0c2 | 2 | 51 | |
| 4,000,001 | ec07ebe | 2 | 5 | A recovery under a wrong clock wrote off too few epochs |
| 5,000,001 | 0e2e907, before its last rebase | 5 | 2 | |
| 6,000,001 | 9853ba3 | 1 | 5 | |
| 8,000,001 | f9369e4 | 4 | 0 | |
| 9,000,001 | **6f83c56** | **1** | **0** | |

The last simulated **13.1 days**, and 2.0 more with changes. It dealt 9,801,436 faults, each of the 18 kinds at least 474,000 times and
3,026,138 of them aimed. It saw 7.5 million takeovers, 230 million records decided, 860 million reports checked at the memories, 1.4 million
changes of members and 866,324 recoveries. [journal/reports/simulator.txt](reports/simulator.txt) has every count.

**Seed 9108069, the one failure of that million, was the check's.** A watcher needed an old epoch whose entry had rotted on one memory, had never reached
another, and was sound only on a third that stayed dead. A watch skips nothing, so it waited, as it must, while the group settled on time. The
check now excuses a watcher only while a member is dead, and no running memory has an entry that its next epoch needs.

The failures get rarer, but each million has found something that the one before did not. We expect the next to as well.

## The last seeds

It did, though only with `--changes`. These ran on AMD EPYC VMs of 8 cores, and [stalls.md](stalls.md#the-first-million-that-passed) has the causes. No safety check failed in any.

| Seeds from | Commit | Failed, of | With `--changes` | `--servers 48` | `--servers 104` |
|---|---|---|---|---|---|
| 10,000,001 | 1f8fc58 | 0 of 1,000,000 | 1 of 100,000 | 0 of 10,000 | 0 of 1,000 |
| 11,000,001 | 5963168 | | 3 of 350,000 | 0 of 7,000, with changes, from 11,500,001 | |
| 13,000,001 | d27e915 | 3 of 400,000 | 1 of 150,000 | 0 of 5,000 | 0 of 1,000 |
| 14,000,001 | ef58284, before its last rebase | 0 of 400,000 | 1 of 100,000 | | |
| 15,000,001 | The same | | 0 of 160,000 | | |
| 17,000,001 | **90f2414** | **0 of 300,000** | **1 of 150,000** | 0 of 4,000 | 0 of 800 |

Half of the seeds have a hub, and about a third rare beats. The last 300,000 simulated 3.9 days and dealt 2,940,838 faults. Some 70,000 more have run since, on several commits, with no failure.
[Later runs](timed-simulation.md#a-million-storms-and-3000-timed-runs) began at 19,000,001.

**Seed 17096391 (`--changes`) was the check's.** A proposer died while its map was on a minority. That map lay there until every process but one had been killed, and the survivor then found it and
decided it, rightly. The change was not carried out, though the groups went on settling. It removes the survivor itself, and a process that is leaving does not run changes: it would stop the pod's last process.
No system could have passed: the check wanted the removal finished and epochs settled, and a removed process stops. Of the two promises, settling with one process alive comes first.
Now a survivor that is leaving must pass every other check alone. Then one process that stays is started, and the whole check, with the removal, must pass again. Every other run is as it was.
