# One rule for delivery

## The problem

Nine mechanisms got a request to its leader, or kept its turn. Three of them served only a cell that answers datagrams and takes no connection: chains of visitors,
stand-ins that gave way, and invitations by datagram. They competed for each board's one spare place, had three known bugs, and still left 12 pods of 32 with unanswered calls after two cuts.
A fourth, `Proposers`, had a message, a field in every beat and 208 lines.

## Mail, the proxy, or UNAVAILABLE

A request goes by a connection, by mail through a cell-mate, or through the cell's proxy, and is referred once at most. Only the proxy takes the spare place, and it leaves as soon as it is no longer the proxy.
Where all three ways fail, the router answers `Unavailable` after one more check. Without that check, the first call after a cut had healed would be refused on old evidence.

**The cost.** A server of a third cell no longer answers for a cell if both that cell and its proxy take no connection. The ways are checked in turn, three timeouts each,
so the first such call may wait for all of its patience. To check them at once would make every asker dial nine processes whenever a leader is busy.
For the same reason checks are at least 50 ms apart, however short the timeout.

**A wrong guess** was that both libraries already found a nearer server. Behind a real firewall (`tests/clients/test_closed_ports.py`), a new Python client failed in one run of three:
the refusal now came before it had heard from the other servers, so it tried any. It now waits up to half a second for servers that it has never heard from.

## A watch behind a leader that is cut off

A watch's answer is late only 50 ms after the next tick, so a cut hid the failovers until then. [That is mended](bugs/watch-behind-cut-leaders-is-late.md).

## How long a new leader holds its seal

The plan was one fixed wait. We compared four rules in the simulator: 24 servers, a beat of 10 ms and a timeout of 56. One, 8 or 13 processes exit or go silent 2 to 50 ms before a tick, the leader among them.
A proposal waits for that tick. Its server is prompt, or stalls for 20 to 50 ms. Each cell of the table has 36 runs, and gives the moves that were on time, and the mean time from the tick to the seal.

| Rule | Exit, prompt | Silent, prompt | Exit, stalled | Silent, stalled |
|---|---|---|---|---|
| `Proposers`, at 97c8af41 | 36; 9 ms | 36; 28 ms | 36; 22 ms | 36; 30 ms |
| A fixed 15 ms | 36; 10 | 36; 20 | **17**; 10 | **25**; 20 |
| A fixed timeout | 36; 43 | 36; 59 | 36; 43 | 36; 59 |
| **While any server is in doubt** | 36; 8 | 36; 45 | 36; 26 | 36; 45 |

A short fixed wait loses moves. A long one delays every takeover, and at a timeout of 800 ms a rolling restart misses epochs (`RollingRestart.*` fails).
[The patch](alternatives/fixed-seal-hold.patch), on 70aeabd1, has both and the experiment. We chose the last rule, which is `SealHold` and needs no message.

**The cost.** A silent leader is itself in doubt, so a seal that falls due just after its takeover waits for its verdict: 17 ms more on average. Proposals at once and changes of sets wait behind that seal.

## A caller's waits

They ran on the detector's clock, which stands still while a process gets no CPU, and a second bound patched that for some calls. Now every call's patience runs on `Clock::unslowed()`,
and a call's request is repeated at least twice in a patience by that clock. Only what accuses others stays on the detector's clock: when a connection has failed, and when a status counts a cell as down.

| A process that gets 10 ms in every 400 | Before | After |
|---|---|---|
| A `Read` that cannot be answered, on real processes | 7 s | 2 s |
| A `Status`, likewise | 35 to 46 s | 8 s |
| A proposal on slow disks, in the simulator | `UNAVAILABLE` | Decided |

A call is also answered a timeout before its deadline, but not before half of its time, so that a stall loses no answers. An earlier entry feared that this would fail every slow call.
It does not apply where a tick or a slow disk is about to bring the answer. Other calls do lose that much of their time.

The router and the splitter used to pass over all open requests at every beat. They now do so when one is due or there is news. We did not measure that gain by itself.

## Where the RAM goes

This is from `/proc/PID/smaps` of every seventh program of a calm `thousand` at 08a50c19, which took 7,730 MB, and from jemalloc's profile of one cell of such a pod.

| kB, the mean | Process | Memory host |
|---|---|---|
| Heap and stacks | 3,133 | 2,347 |
| Libraries' relocated and written pages | 792 | 248 |
| Rings | 222 | 140 |
| The witness | | 238 |

- 1,350 kB of each process were 2,000 empty `std::deque`s in `Feeds`, two for each group. They went with the old feeds.
- An idle host has only 274 kB in use. Giving free pages back once it is ready takes it from 2.0 MB to 1.7.
- One arena, or smaller thread caches, gained no more than the 0.3 MB by which runs differed.

**The whole pod did not shrink.** At 6691e005, with other changes between, it took 7,905 MB, of which the heaps and stacks were 3,059 kB a process and 2,563 a host.
With `dirty_decay_ms:0`, whose cost in CPU we did not measure, it took 7,167 MB. The anonymous pages fell only from 2,970 to 2,929 kB, and from 2,529 to 2,160. So most of them are not free pages, and a host at work has not been profiled.
A process of a lone cell has 1,392 kB in use: 262 of candidates drawn ahead, 233 of layouts, 220 in three copies of the servers' addresses, and 116 for the log's queue.

## A new leader's longest step

At 70aeabd1, `EveryMethod.DoesNoMoreToALeadersSuccessor` had a step of 33 million blocks, where it allows 30. A later commit passed, but only by its timing.
Samples of that step show a leader that takes, refuses and judges a flood of one-shard proposals. We guessed at the record that holds them, and made it count their weight. That changed nothing.
The router counted a request only by its bytes, and the leader's judging only by its entries. With a fixed cost for each request in both, that flood has no step over 14 million at the same commit.
