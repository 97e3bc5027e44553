# Storage daemons

## The problem

A primary is whatever serves the shard's data, and that is not Tenure's process. With only a storage daemon killed, its shards stayed where they were and
`doctor` said that all was well. The figure to meet: when 25 of 48 daemons hang or exit, failover within their `ttl_ms` and 25 ms.

## Who judges

| Option | Verdict |
|---|---|
| The process stops beating when its daemon is late | No. It would stop leading too, the two timeouts would add up, and a pod with no daemons would settle nothing |
| The process passes each call on, and leaders count the silence | No. Every leader needs every daemon's last call, which is a second failure detector with its own traffic |
| **The process judges, and says so in its sign of life** | Chosen. Three bytes in a sign, and the gossip that there is. A dead process needs no word on its daemon |

Only the last was built. Just two functions of `Desk` look at it, those that say who may be a primary and in which run. So nothing about leading or voting can depend on it.
A sign reaches the cell's leader by the board in up to two beats, which would take most of the 25 ms. So a change is also sent to the cell at once.

## Few hops

Daemons that hang together are late at different moments, since their last calls are spread over a period. The first one's shards must not go to the others.
For processes, a leader waits to hear from everyone after a verdict. That does not work here, since the *processes* do answer.

The first idea was to put the time of the last call into the sign. It needs clocks to be compared, and fresh signs from the whole pod after every verdict.
What was built is a state: a daemon is **suspect** after half of its time, and gains nothing. With four calls in a `ttl`, all victims are suspect a quarter of a `ttl` before
the first is late, so the verdict waits for nothing. One that calls more seldom is suspected only a quarter later than its last gap, or it would stir the gossip between any two calls.
`leaving` gives no such warning, and is treated as an exit is. In the simulator no shard hops twice in 12 faults of 25 daemons, and some do when suspicion is ignored.

## Whose silence it is

The thread that reads the calls is the one that serves every client. On the last process of a pod one of its turns can take longer than a `ttl`, just when a false verdict would leave no primary at all.
So silence counts only once that thread has passed the deadline, then polled all of its sockets, and found nothing. This is the detector's rule that silence counts up to the last read.
A thread that stays stuck costs the shards all the same, after the pod's patience.

## The cold start

| Option | Verdict |
|---|---|
| Hold epoch 1 back until the daemons have called | Tried. `tenure up` then waits for daemons that are started only after it returns; with a timeout of 20 s it gave up. It also does nothing for a pod that is resumed |
| Give each daemon its share as it calls, and keep the rest for the absent | Not built. The placer would need servers that attract shards and cannot hold them, and one of those in a running pod would attract every failover |
| **No primaries until all have called, or none has for 5 s** | Chosen |

Each process ends its own cold start. One that restarts in a running pod must not begin another, so signs say that it is over. They say so only a timeout later:
otherwise a leader could hear that before it hears of the last daemons, and leave them out.

The price: a resumed pod places its shards afresh, and forgets where clients had put them.

## When all have been down

At first a running pod had no such rule, since waiting seemed a 5 s outage. But a bad release of the daemon takes them all down, and the first one back was then given every shard:
2,304 of 2,304 in the simulator, where its share is 48.

| Option | Verdict |
|---|---|
| Begin the cold start again | No. A stall of 60 ms would cost 5 s if one daemon stays away. And a cold process counts every primary as dead, so one that was merely cut off could take their shards |
| Give the first all shards, and rebalance as the others come | No. It is buried just as it starts, and shards would leave a live server in a pod that has going home turned off |
| **Only shards that have no primary wait, and for each further daemon no longer than the outage lasted** | Chosen |

Each process judges that alone, and says nothing of it in its sign. It need not: a leader that is wrong takes no shard from anyone. A daemon whose process is dead is not awaited,
so a lone survivor does not wait at all. The price is that a daemon which returns alone doubles the outage, by at most 5 s, and that daemons which trickle in prolong it, as at a cold start.

## An old run

A daemon that hung may wake after its successor has started. Taken at its word, each of its calls would be a restart, and so would each of the other's. The process remembers 16 lives, and refuses all but the newest.

## Figures

`tenure bench scenarios/daemons-die.toml`, with 250,000 shards and a `ttl_ms` of 50. Each daemon is a program of its own, which is stopped or killed.

Seeds 21 to 25, for 17 s each, on a 32-core VM that other work kept at a load of 20 to 32.

| 25 daemons | Faults | Failover, ms | Over the 75 asked |
|---|---|---|---|
| Hang | 15 | 56 to 65 | None |
| Exit | 15 | 63 to 93 | 8 |

No run had a violation, a missed epoch or a needless failover. The pod treats the two alike, and in the simulator both take under 60 ms. So the guess is that ending 25 programs
holds the machine up, which separate servers would not do to each other. Each run also had 24 to 64 new ballots, as a stall would cause. An idle machine bore it out. There, with [five new seeds](reports/daemons-die.txt) at full length,
25 hangs took 57 to 66 ms and 25 exits took 64 to 70, with no change to the pod.

## What the checks got wrong

Three of the simulator's checks failed at first, and all were its own mistakes: they wanted shards to go to servers whose daemons were down. 4,000 seeds found nothing in the pod.
