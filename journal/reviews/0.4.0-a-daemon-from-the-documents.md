# A daemon from the documents

A separate review wrote [a replicated storage daemon](../../tests/from-the-guide/daemon.py) on `Serve` from the user documents, the `.proto`, the C header and Python's `help`.
It read the source and the examples only after the daemon had run. It then tried to make two daemons act as one primary, or lose a write.

**No acknowledged write was lost, and no token was given twice,** in 961 faults and 681,540 acknowledged calls.
One bug could leave a server with no daemon, and one sentence of the guide could cost a shard its good copies. Both are mended.

## The method

The daemon is in Python, and each run takes either the C library or the Python client. It follows steps 1 to 6 of [the guide](../../docs/data-path.md), and brings copies back.
A write returns its number and the name of the write before it. So a lost write, a stale read or a second primary shows in the clients' record.
Each run also logs its events, and [the rules](../../tests/from-the-guide/rules.py) compare those with each other and with the pod's history. In the end every shard must have one holder and three copies.

`tests/from-the-guide/run build --seed N` has 5 servers, 20 shards of uneven load, a timeout of 500 ms, a ttl of 600 ms, and 24 clients, which also ask replaced runs.
Three [faults](../../tests/from-the-guide/faults.py) run at a time. Other work kept the machine busy, so a seed does not repeat a run.

| Commit | Seed | Seconds | Faults | Acknowledged | Result |
|---|---|---|---|---|---|
| 0083b982 | 1 | 20 | 39, of all kinds but cut copies | 41,439 | A server was left with no daemon |
| | 2 | 80 | 121, likewise | 79,262 | Passed |
| | 3 | 80 | 121: broken streams, drains, slow and paused daemons, new shards | 120,298 | Passed |
| | 4 | 50 | 59: cut copies, replaced runs that wake, new shards | 19,015 | Broke a rule that was wrong |
| 3a5dae11 | 5 | 120 | 163, of all kinds | 100,028 | Passed |
| | 6 | 120 | 152: mostly drains, restarts of processes and cuts | 164,850 | Passed |
| 7354ccb0 | 1 | 100 | 173, of all kinds | 78,913 | Passed |
| | 4 | 50 | 63, as before | 48,173 | Passed |
| | 7 | 40 | 70: new runs, broken streams, killed processes | 29,562 | Passed |

Two flaws were planted in the daemon, to see that the check can fail. Copies with no fence gave 115 calls that missed a write.
A primary that waits for only one copy passed at first, since no fault cut daemons from each other. With that fault added, it gave 11.

## What it found

**A first `hello` could not be repeated.** If a run's first stream broke before its first response, the library said hello again, and the process counted two runs.
A first hello that came late then ended its own daemon, after that had ended the one before. And an old daemon whose answer was lost ended a newer one.
A `nonce` now names the run (7354ccb0). Both cases showed in C and in Python before that, and neither after it. Two daemons that were given one nonce took turns, and shared no token.

**The guide said to call `tenure_out_of_sync` on every `DEAD`.** That call also covers shards which the daemon has not taken over. A new run that did so, while two other daemons were silent, cut the set `0,1,2` down to `0`.
The pod then named neither of the others, though a new run's disk may be blank. The block device never makes the call, for this reason, but only its own page said so.
The guide now gives the condition. The call is still easy to misuse, and a daemon with one shard that it cannot vouch for cannot use it for the rest.

**Sets shrink in an announced restart.** `DEAD` comes for each process that restarts, although its daemon and copies are well. That stays, since writes would otherwise wait for a daemon that is really down.
[Maintenance](../../docs/maintenance.md#restarting-every-process) now says so.

**A late `GAINED` can carry a successor's set.** A process that was held up across a failover gave token 226 with the set that token 227 had made, and `LOST` 10 ms later.
The review's rule forbade that, but no document promised it, and such a tenure cannot take over. The rule now says that it gets no `DECIDED` with that set, and acknowledges no later call.
A second reader agreed, and noted that a slow reader's `DECIDED` might rarely trip it. The guide names the case.

## Where else the documents misled or were silent

The guide now covers each of these.

| Subject | What was missing |
|---|---|
| Deleted shards | The guide never named `born`. A copy hears of no deletion, so the primary must send it |
| A takeover | What follows `REFUSED`. That answered about one change in 15 |
| `RELEASE` | "Otherwise it moves" is false if the move is called off. No event says so, and a late release brings a new token |
| Tokens | Shards share them, so a fence is for one shard |
| Two runs on a server | Nothing keeps the old one off the disk |
| `DEAD` and `ALIVE` | They can repeat |
| An empty set | A shard without candidates comes with one, and to send it back ends the run |
| A recovery | Shards wait for a proposal or an operator, and the C library cannot propose |
| [Candidates](../../docs/shards.md#keeping-the-set) | It gave only the separate calls, and did not say that `Serve` replaces them. It now points to the guide |

## Tried one by one, and sound

- A slow reader with 10,000 of 50,000 shards, through drains, failovers and a broken stream. Its tenures and sets ended up equal to the pod's.
- Releases that were late, unasked, or of a shard with no other copy.
- Twenty deletions and creations of one number in a row, and some while its primary's process was paused or cut off.
- Changes with unknown servers, shards and versions.
- A recovery, and `tenure resume`.

## Not tried

Blank or old disks under the daemon, which has no step 7. TLS, the Go example, a pod of several cells, timeouts of tens of milliseconds, and the loss of memories under load.
