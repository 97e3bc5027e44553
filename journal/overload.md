# Four ways in which the pod fell over and stayed down

*Partly superseded. The hub of the third collapse was replaced by [early failover and one failure detector](failure-detector.md). The other cures remain.*

Each of these was a loop in which being late made more work. None broke a promise, and the simulator found none, since
its processes take no time. All were found by running out of CPU, and reading the profile.

## 1. Late questions were dear

*Seen:* `stale-and-torn` without its faults missed every epoch, and stayed behind for 10 s after the load ended.

A question about the last epoch was a look-up, but one about the epoch before replayed a whole segment, once for each group of
each call. We had thought of those as rare reads of old history. But when one epoch is late, every proposal and watch is such a
question. Tables now keep an undo list, and one read of a segment answers all who wait for it. The old way is in a7f3dac.

## 2. The clients' lock

*Seen:* the same symptom, with the servers half idle and the bench's threads in `futex`.

We blamed gRPC's one poller and switched to its `poll` engine. Throughput came back, and failover went from 70 ms to 1,500, because
standby connections then never finished connecting. The real cause was Abseil's deadlock detector, which Debian leaves on
([bench.md](bench.md)).

## 3. Everyone asked everyone

*Seen:* 1,000 servers never settled an epoch. Of the CPU, 90% went to processes, mostly sending datagrams.

| Change | Then |
|---|---|
| A hub gathers the cells' summaries: 250 signals a beat instead of 15,500 (c47f421) | Still down |
| Beat into 2 memories instead of 8, and visit the rest in turn (a91f2b6) | Still down. `lone-survivor` on 8 cores went from 1.7 cores to 1.3 |
| Timeouts stretch while a process is late for beat after beat (19eda48) | 250 servers on 8 cores came up and stayed up, without load |
| Only speakers become hubs, the search for one widens only past *dead* cells, and sweeps have a budget (b33996f) | The storm was gone: about 100 leaders deposed a second fell to 8 or none |

The hub had made it worse. A busy hub looked silent, so its subscribers asked the next cells, whoever answered became a hub too and
swept the whole pod, and that made them look silent. We had designed the search for the case where the silence is true, and never
added up what it costs when it is false. It is now bounded whatever anyone believes.

Stretching timeouts helped less than we had hoped. The scheduler wakes a light process promptly and keeps a heavy one waiting, so the
observers were not late, and the leaders were.

## 4. Clients left the server that they had just swamped

*Seen:* with the pod at rest, the bench's watchers still never got their first epoch, and gRPC took a tenth of the machine.

A server that is given a watch of 1.3 million shards must first connect to 125 leaders. Meanwhile it misses pings, so the client
moves, and the next server starts from nothing. A client now doubles its patience with each move that soon follows another. In the same
step, servers stopped subscribing to every cell they had a call for: in a large pod they trust the last known leader while the hub
finds it alive.

## What is left

Overload by clients was a fifth such loop, and has [an entry of its own](admission.md).
