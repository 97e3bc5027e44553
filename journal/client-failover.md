# How a client gets past a silent server

Failover is timed at clients, and when 25 of 48 processes go silent, the client's own server is among
them more often than not. So the client is part of the headline number. Its budget is the pod's own
timeout: if it has moved by the time that the pod has noticed the fault and sealed, it costs nothing.

## Judge the server, not the call

A proposal rightly waits for its tick, up to 64 epochs, so a call's silence means nothing, and a
stopped process's kernel goes on acknowledging TCP. Anything that a server sends counts as life, and a
server that has been quiet for a quarter of the allowed silence is pinged. Under load no pings are sent.

Keepalives inside the watch would be half the messages, but a client that only proposes has no watch.
gRPC's own keepalive closes the connection first and looks for another afterwards, so every false
alarm costs a move. Neither was built into the C++ client.

Silence only starts a search. The client moves if another server answers before its own does, so a
client that was itself held up, or a machine on which everything is late, usually causes no move.

## Measurements

`make benchmarks && build/benchmarks/client_speed [--silent 47] [--standbys 0] [--silence-ms N]`
pauses the client's server and others in a pod of 48, and times the next answer; 20 rounds a row. The
pod's timeout was 56 ms, and so the client's silence 34 ms. 32-core Intel Xeon 2.6 GHz VM, Debian 12,
**busy** with other work (load average 30 and more) throughout.

| Search | 25 silent: median | worst | 47 silent: median | worst |
|---|---|---|---|---|
| **Waves of 16, 64, …, over open connections** (chosen) | 43.6 ms | 52.8 | 45.4 | 48.7 |
| The same, connecting only when needed (`--standbys 0`) | 45.6 | 56.2 | 68.8 | 97.4 |
| One more server every 4 ms (`search.cc` with waves of 1) | 43.2 | 58.8 | 190.6 | 282.2 |

With half of the pod alive any search will do. It is the lone survivor that needs both the waves and
the open connections. Opening them beforehand mattered less than I had guessed: on loopback a handshake
is cheap, and part of that row's loss is the longer pause before each wave of new connections. At most
64 are kept open, so at 1,000 servers a client finds a live one among them unless nearly all are dead.

| Silence | 25 silent: median | worst | Moves in 6 s of full load with no fault |
|---|---|---|---|
| 4 ms | 9.4 ms | 13.0 | 21 |
| 12 ms | 18.0 | 34.5 | 0 |
| **34 ms: three fifths of the pod's timeout** (chosen) | 43.6 | 52.8 | 0, in each of 6 runs |

Shorter is not better once the client is ahead of the pod, and each needless move repeats every call in
flight. Tying it to the pod's timeout, which a ping reports, lets it follow the pod to slower machines.

One client, with 64 calls in flight, carried 13,000 to 27,000 single reads a second in those runs, and
7 to 13 million a second in batches of 2,048.

## When failovers do not wait for the tick

The budget above had the wait for a tick as slack. Now the pod decides as soon as its timeout is over, and the watch must be at a live
server by then. It was not. A client doubled its wait for a second after each move, and added up to 1.5 timeouts for what it had lately
sent *or received*. So a client that had just fetched a table was 35 ms late, as after any earlier fault.

`build/benchmarks/client_speed [--exit] [--silent 47] [--crowd 48]` gives two clients a table of all 250,000 shards. One's server is among
the victims and the other's is not, so the gap between them is the client's share, whatever the pod takes. Both have had their tables for half
a second. The crowd is 48 more programs, each with the table of its own server. `benchmarks/client_speed.py` does the like for Python, with
one server's table. Times are in ms, on an idle 32-vCPU AMD EPYC VM with Debian 12 and a timeout of 56 ms: the range of three runs' medians,
and the worst round. The pod did not yet act on an exit before its timeout.

| Fault | Rounds | It has moved | worst | Gap | worst | The crowd has moved | worst |
|---|---|---|---|---|---|---|---|
| 25 of 48 silent, **before** | 18 | 85 to 96 | 100 | 34 to 39 | 52 | | |
| The same with a crowd | 12 | 90 to 92 | 95 | 10 to 22 | 38 | 73 to 110 | 133 |
| 25 silent, **now** | 18 | 31 to 34 | 38 | 0 to 3 | 5 | | |
| The same with a crowd | 12 | 34 to 36 | 38 | 1 to 4 | 10 | 39 to 70 | 71 |
| 47 silent, with a crowd | 12 | 38 to 44 | 47 | 1 to 7 | 40 | 52 to 64 | 85 |
| 25 exit | 18 | 12 to 13 | 21 | 1 to 2 | 7 | | |
| 47 exit | 12 | 21 to 27 | 32 | −1 to 1 | 2 | | |
| Python, 25 silent | 6 | | | −2 to 8 | 9 | | |
| Python, 25 exit | 6 | | | −1 to 8 | 8 | | |

There was no stampede: 25 to 27 of the crowd moved when 25 servers died, and at most 8 ended at one server. One client that read as fast as it
could made no needless move in three runs. I take the crowd's 70 ms for a client that had moved twice within a second, which doubles its wait.
After an exit, a trace on a busy machine showed the connection closing 3 to 9 ms after the first signal, and the search taking 2 to 4 more.

| Option | Result | |
|---|---|---|
| **A watch that has every group waits at most four fifths of the timeout,** and only repeated moves lengthen that | Above | Chosen |
| Cap the wait at the whole timeout, and search at the slower pace of a new client | Moved after 52 ms, and the crowd after 84: the searches fell on the pod just as it decided | No |
| Keep a second watch open at another server | With 25 of 48 dead both are gone one time in four, and it doubles what watches cost | Not built |
| A first wave of 4 pings and not 16, to spare the survivors | No sooner with 25 dead. With 47, the crowd moved after 71 ms and not 53 | No |
| Keepalives in the watch in place of pings | In calm a client cost the pod 33 thousandths of a core either way, and itself 14 and not 21. Wake-ups are the cost, not bytes | Not worth a second mechanism |
| Half as many pings | 25 and 15 thousandths, but 7 and 28 needless moves of 48 clients in 6 s, against 0 and 3 | No |

Those rows, except the first, are from the busy machine. There a client with hardly any pings cost the pod 18 thousandths, so being ready is under
half of what a watch costs. On the idle one a client cost the pod 45 and itself 31, and a Python client cost itself 105.

Two things are left. Clients stay where they have moved, so after all but one have died they are all at one server until that fails. And the crowd's
own watches slowed the pod: a client whose server lived had its table after 104 to 124 ms with them, and 72 to 75 without.

With the [one failure detector](../docs/failover.md), which acts on an exit at once, and with cheaper filters, I ran 8 rounds a row on the busy machine
(load average 13). Each cell is the median and the worst.

| Fault | It has moved | Its table is right | For one whose server lived | Gap |
|---|---|---|---|---|
| 25 silent | 33, 35 | 68, 69 | 68, 82 | 2, 9 |
| The same with a crowd | 35, 37 | 80, 131 | 81, 127 | 0, 5 |
| 25 exit | 9, 19 | 24, 30 | 24, 28 | 0, 10 |
| 47 exit | 20, 24 | 109, 128 | 109, 126 | 0, 3 |

The crowd itself had moved after 60 ms, and 78 at worst, and in one round made 55 moves where 25 were needed. I have not found why.

## A server that answers pings and nothing else

Under a cut, one side may reach some groups and the other side the rest, so no one server is right.
Moving the whole client whenever a group stalls would flap for ever, also when a group has simply lost
its majority. What made it easy: an epoch's changes are the same from every server, so any number of
streams can feed one watch, and the first to bring a group's next epoch counts. Overdue groups are
streamed from a second server *as well*, until the first has caught up. If that does not help, the
second server is changed, ever more slowly. The client moves only if the second does better for most
groups, and at most every 5 s.

"Overdue" needs the time of the tick. The genesis time would bring in the client's wall clock, and the
last arrival may itself have been late. So the tick is estimated from the promptest arrivals.

## Wrong guesses

- I first put every `UNAVAILABLE` entry to a second server. But an overloaded pod gives that answer too,
  which I saw when `majority-dies` collapsed for another reason, and asking twice doubles its load. Second
  opinions now come out of an allowance, which only time and those that help refill. I did not measure
  what share of that collapse they were.
- I kept the standbys connected by asking each channel for its state, with "try to connect". That works
  only because gRPC's default poller serves every socket of the program. With `GRPC_POLL_STRATEGY=poll`,
  the first failover of a 32-server `majority-dies` took 324, 70 and 1,475 ms on three seeds. My reading
  is that nobody carried the handshakes on. A standby that is not connected now has a ping waiting for
  it, and the same seeds took 71, 74 and 67 ms.
- A thread for each client looked like isolation. It is not: gRPC's default poller is one for the whole
  program, and many busy clients hand it round. One client carries a lot, so programs should share one.

## The tests on real pods

`tests/promises` checks every answer against a ledger of all that clients sent and were told, with
rival clients running during the faults. One mistake there cost minutes of each run before it failed
one: a test waited until their proposal had won *every* shard, including those that the rivals were
deciding at once, which rightly beat a proposal for the tick. It passed only by chance, often after 3 to 12 s.
Contested shards must now decide, and are checked by the ledger, but may go to a rival: 0.2 s.

## When the survivor decides at the timeout

With 16 standbys, two clients in three had to connect before they found the last of 48, and took 48 to 70 ms. A daemon's pings took 40 ms of CPU a second, and 19 at its servers.
These are µs of the client's thread for each of 48 connections, without TLS, on a busy machine:

| To connect and ping | To ping | To notice an exit | To ping one that has exited |
|---|---|---|---|
| 350 to 710 | 65 to 100 | 60 to 110 | 120 to 230 |

| Option | | |
|---|---|---|
| Connect to everybody at the first silence | 32 handshakes take 20 ms, and a crowd would make them just when a machine is swamped | No |
| **64 standbys, greeted one at a time, and the connected ones asked first** | An exit seemed to cost a third of a millisecond, but two thirds of that was pinging the dead. With 25 exits and no other change, a client had moved after a median of 9.5 ms, against 8.2 with 16 | Chosen |
| Addresses as `ipv4:`, to spare the resolver | Within the noise | No |
| **Pings by what is at stake** | A daemon has two links: one is idle, and the other has nowhere to go. Both now ping four times a second. A watch pings half as often as before, and its ping has as long as before to be answered | Chosen |
| Answer pings on the gRPC thread | A client would stay with a server whose loop is slow | No |

A watch also woke every 10 ms to look for overdue groups, and now sleeps until one can be. All changes together, at load averages of 30 to 50, so only the CPU figures are to be trusted:

| | Before | After |
|---|---|---|
| `client_speed --silent 47 --crowd 48`: median ms until it has moved; worst | 86; 131 | 31; 131 |
| The same: an onlooker in calm, in ms of CPU a second, its own and the pod's | 35 and 23 | 15 and 10 |
| A C++ daemon's own | 40, by a separate review | 6 |
| A Python daemon's own; an onlooker's | 192; 104 | 23; 76 |
| Python, until it has found the last of 48, in five faults | 53 to 96 | 22 to 143 |

So Python's search showed no gain. gRPC starts a thread for each of its pings, and waits for that to run. Its wait also doubled after a single move, which has been mended since, and not timed again.

**Left.** A hundred clients in one program, each with 50 watches, swamp their one poller with first listings. Every server then seems silent, and each move begins the listings again. A program should share one client.

## The rules in full

These are the rules of both libraries in 0.4.0.

- With the pod's id, as `for_dir` and `tenure --dir` take it from `pod.json`, it shuns servers of any other pod, and so does `KeepAlive`. Without, the first server to answer decides.
  Every call names that id, as the metadata `tenure-pod`, so an address that changes pods between two pings answers `UNAVAILABLE`.
- It sticks to one server, and stays connected to up to 64 `standbys`. While it has a call or a watch open, it pings its server whenever that is quiet. Otherwise, or if it keeps to one server, it pings four times a second.
- After about half of the pod's timeout without a word, it pings 16 standbys at once, and then ever more servers. So a watch is at a live server when the pod decides. It moves only if another answers first.
- Without a watch, the C++ client waits longer for a server that it keeps busy: 1 ms for each 5,000 entries a second, up to 1.5 timeouts.
- A ping may wait behind the client's own traffic on a narrow link. So each move from a silent server doubles the wait, until the calls that were repeated have ended and pings have been prompt for a second.
- One server's refusal of the token is not final: it may have missed a reload. A call is `UNAUTHENTICATED` if every server says so, or after 3 s in which the rest were silent, and the client goes on asking.
  A watch ends only if every server refuses from the start. A call that is `PERMISSION_DENIED` is tried once more, elsewhere.
- A server that has exited is left at once. Neither client goes back to a server that returns.
- It also leaves a server that says it is not ready, at most once a second, and only for one that is.
- On a move it resumes each watch and repeats each call in flight.
- A server can answer pings and yet be cut off from some groups. So both clients hedge: they send `UNAVAILABLE` entries, also those of `GetCandidates` and of a forced `SetCandidates`, to a
  second server, for as long as that helps, and move there if it helped with most. An operator's call that was unavailable, or left groups unheard, is repeated there whole.
  The second server has the rest of the call's time, unless it falls silent. If it helps with only some entries, the others go on to a third.
  A `Recover` that was refused is not: only one whose `detail` begins "no process that reaches its memories answered", or a preview's "too few of its cell's memories".
  A server whose ping names the group in `rescued_groups` leads it, and counts as ready and near. If no standby is ready and near the group, they ask all the other servers for one that is. Both also stream overdue
  groups from other servers, as many as a cut has sides: if they can, from those whose pings name them in `near_groups`. The Python client does so
  when a group has stalled for 3 s, and ever more seldom if no server is near it. If its own server brings no group at all, it moves.
  When a hedge moves it, groups go on coming from the last server until the new one brings them.
