# A block device

This is how the example was first built. [It now runs on the replica library](block-device-on-the-library.md).

**The problem.** The only example of a data path kept its blocks in RAM, could not be restarted, and knew nothing of copies that lag. So
nobody had measured what a user waits for, which is a write, and a team that copied it would have lost data. The new one had to be right
under every fault that the pod itself survives, and small enough to read in an hour. [The guide](../docs/data-path-rules.md) has the rules. These
are the choices behind them. Those without numbers were settled by argument, before any code.

## What a new primary does about the other copies

| Option | Why not, or why |
|---|---|
| Wait for each as long as for a write | When 9 of 16 die, most new primaries have a dead copy. The timeouts add up: 67 ms to hear of the failover and 52 more |
| Shrink the set to itself at once, and refill the rest | The least code. But every failover would leave one copy for as long as a refill takes, and deaths come together |
| Keep a log, and replay the last write to those that lack it | A second way to mend a copy, beside the refill that old files need anyway |
| **Keep those that answer soon with the newest version** | Chosen. Dropping a copy is always safe, so the wait can be a tenth of the timeout. Whoever differs is refilled |

With one write in flight for each volume, copies in sync differ by one write at most. That is what makes a version two numbers.

## The primary has no copy of its own

The first sketch had the primary read its own file, and so needed a case for when that is the stale one: pull from a peer, or hand the shard
over and wait for a tick. Now it reaches its own copy over a connection, like any other. A primary with an empty disk serves from its peers at
once, and its own copy is fenced by the same line as all the rest. It costs a hop over loopback. It needs `SetCandidates` to accept a list
without the caller.

## The fence is not on the disk

We had assumed that it must be. But a fence in a file is as old as the file: put back two copies' files, and a deposed primary finds them both
obedient, refills them from its stale state, and they are still candidates. What holds is an order. A primary fences a copy, **then** has the pod
confirm its tenure, and only then changes the copy, over that same connection. A restart breaks the connection, and any later primary has yet to
be named. So the fence needs no sync, and a takeover costs the disks one.

The same thought gave the rule for restarts. A copy that has run all along and is a candidate has every write. Without one, the newest of
all the candidates has, unless all are old. It is the pod's own rule for memories after a power cut, with a cheaper majority because a write
goes to all.

## Two holes that no fence closes

- **A gateway's old try.** It lies in a paused daemon's socket, and is read when that server holds the volume again, under a good token. We
  thought of sending the gateway's epoch, but that misses two connections within one tenure. A write now names the count that it follows.
  The same count lets a gateway see that a volume has gone back in time, for three lines more. Since 0.6.0 a write names [a writer number and a sequence](writer-numbers.md) instead.
- **Equal versions, unequal bytes.** A crash between a write's bytes and its version leaves that. So a copy that restarted is never kept for its
  version, only after a comparison of its bytes.

## What it measures

[The first figures](reports/block-device-fd92017.txt) were 95 to 97 ms for four seeds with silent deaths, and 140 for the fifth. In the daemons' logs a new
primary is in charge 11 to 15 ms after the pod's leaders are back at work, of which 10 are its wait for a dead copy. The rest is the pod's timeout and failover.

We expected one timeout for a primary that lives. But nine servers do not stop in the same millisecond: one copy answers a last write and the other does not,
and the primary then sits through two timeouts, in two writes. The check for idle volumes could take the first of them while a write waited
behind it, which would make about 140 ms. It now runs only on volumes that are idle. That is a guess at the fifth seed, whose next longest write, 106 ms, missed the target too. The 140 did not come back in two more runs,
the same seed also had one write 33 ms later than the rest with `failover = "tick"`, and the figures were not taken again.

## The slow runs

Five new seeds on an idle machine gave 95, 95, 99, 133 and 134 ms, so that guess was wrong or not the whole story. We then logged each step of a takeover, in six more idle runs.

| After the fault | What happens |
|---|---|
| 43 to 50 ms | The first verdicts |
| 67 to 83 ms | The last new primary hears of its volume. The pod's 250,000 shards have only two leaders, or one if a whole cell has died, and they move 140,000 at about 0.2 µs each, and then tell of them |
| 1 to 17 ms more | It reads the candidates, from that same busy leader |
| 11 ms more | It waits for a dead copy |
| 2 ms more | It has the new set decided, and writes |

That makes 95 to 101. The other three runs took 141 to 166 ms, and in each the logs show **a second takeover** at 88 to 135 ms. A local run showed why: the leader had been deposed while it was busy. A step has a budget of effort so that beats leave
on time, but a move counted as one entry and costs about eight. So all the moves fitted in a step or two, which outlasted the suspicion.

| Option | Verdict |
|---|---|
| **Count a move as eight** (cd64d70) | Chosen. No leader was deposed in six local runs afterwards, and the first groups' failovers leave while the last are being chosen |
| **Wait less for a silent copy** | With a fifth of the timeout, four seeds took 84 to 101 ms. With a twentieth they took 79 to 86, and no live copy was dropped at a load of 60. We took a tenth, to leave some slack |
| Make a move cheaper | The profile is flat: nothing has a tenth of it. One needless sort is gone |
| Wait for no copy that the pod passed over | Not built. The slowest volume is one whose *last* copy is dead, and of that the order says nothing |
| Give the demo's pod fewer shards | No. The figure is for a volume among 250,000 |

On the busy VM, at a load of 50 to 115, the result took 80, 85, 103, 124 and 127 ms for five new seeds. [On an idle one](figures-of-0.3.0.md#a-block-device) it took 89, 95, 97, 106 and 120, and we did not trace the last two. So the 100 ms are still missed. What is left is one thread that moves half of a pod's shards.

## The test

Random faults alone would be a weak test, so each rule has a staged fault, and the build makes daemons without three of the rules by replacing a line of
the source. The one without a fence once got past its staged fault, and failed only later, under fio. The likely cause was that SIGSTOP returns before a
program has stopped, so the old primary served the write that it was meant to wake up with. The test now waits for the stop, and caught that daemon at once in nine runs of nine.
Two runs of 250 random rounds, five minutes each, found nothing.
