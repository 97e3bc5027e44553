# Rounds: one vector of liveness between cells

[Failover](../docs/failover.md#who-lives-between-cells) describes what is built.

## The problem

Gossip carried a report for each server. After a death every survivor had to issue a new sign, which was news for every leader and every follower.
A fault of half the pod took 54,300 datagrams and 105 MB at 1,000 servers, and 542,000 and 1.9 GB at 4,000.

## Options

| Option | Why not, or why |
|---|---|
| Rounds to four fingers of the ring, as first planned | Not built. A model of it needed 5 to 8 rounds for the suspicions and 4 to 6 for the verdicts. At 5 ms each that is all the time that one exit among 1,000 may take |
| One hub for the pod | Not built. It would send 500 datagrams a round at 4,000 servers, and a small pod would have two hops where one will do |
| **Eight hubs** | Three hops at any size, and one up to 64 servers. A hub of 1,000 servers sends 22 datagrams a round, so rounds can be 1 ms apart when it matters |
| Followers read the rows on the board | Not built. It takes two writes and seven reads where seven datagrams do, and waits for a beat. Mail already reaches a follower that is cut off |
| The newer row simply replaces the view | A rescuer that was cut off, or a leader that was paused, would bury healthy servers when it is heard again. So a row gives each member's age, the view still merges by member, and only a judge that reads the board numbers its row by the time |
| Rows of 16 bytes | The ages, which `tenure history` needs too, and the ballots make them about 50. The vector of 1,000 servers still fits one datagram |

## Figures

`tenure sim --seeds 1 --servers N --traffic` counts the datagrams of the first second of such a fault, at a heartbeat of 52 ms. The counts for gossip are those of a separate review of 6c51a194, by the same method.

| | 1,000 servers: gossip | rounds | 4,000 servers: gossip | rounds |
|---|---|---|---|---|
| The fault: datagrams | 54,300 | 31,500 | 542,000 | 138,600 |
| Those that are no probes | | 9,800 | | 51,600 |
| The fault: MB | 105 | 13.5 | 1,903 | 182 |
| The restart: MB | 76 | 62 | Not finished | 931 |
| Calm: datagrams a second | 6,670 | 10,100 | 28,800 | 41,200 |
| Those that are no probes | | 350 | | 2,200 |

**The target of 50,000 is missed.** Nearly two thirds of the fault's datagrams are probes and their replies, as are nearly all in calm. Each leader probes the cell before its own at every beat,
and each survivor probes each overdue cell-mate. Why calm takes two probes for each cell and beat, and not one, was not traced. A shorter heartbeat multiplies them. Two designs are left to try:
only the leader probes its cell-mates, and the watched cell sends one datagram unasked in place of a probe and its reply.

## Wrong guesses

- **That followers could hear of a new route 15 ms late.** A new leader holds its seal for only a round trip, so a proposal lost its turn (`LateProposer.HasItsTurnAfterAnOutage`).
  Routes now go at the quick pace. That took the rounds of a fault at 1,000 servers from 8,300 datagrams to 11,500, together with smaller changes.
- **That probes were only probes.** Each had carried its sender's whole cell, and three things had come to rest on that: the router's choice of mail, the turns of distant rescuers, and the spread of a new pod map.
- **That a row can be applied once.** It may tell of a group before the reader's map has that group in the cell, and the route was then missing until the next refresh. Three storms with changes of the map found it.
- **That a recent read of the board means sight.** A process that is cut off still reads its own memory. When the cut healed, its rows won and moved healthy servers' shards
  (`ShippedPods.KeepTimeThroughTheirIncidents`). Sight now takes a majority of the memories.
- **That two old signs prove life.** A server that is cut off mails its rounds into its own memory. Seconds after its death they were read together, and revived it.
  An old sign now counts only if it comes from a board, a probe or the newest row of a judge with sight.
- **That all would agree on when a daemon left.** A later row dates it later, so some waited for a vouch that others thought they had given. Each round now names the latest such time.

## Limits

- A hub's cell that dies whole, or is cut off, is found by probes. That takes about 20 ms at a timeout of 56. It is hidden behind a timeout, but not behind an exit.
- What a process knows of a calm cell far away may be 9 timeouts old, and 21 for a follower. A verdict of "unreachable" is kept from a healthy cell by that cell's answer to the suspicion before it.
- A cell whose clock is wrong by more than a beat cannot vouch in time, so its servers gain no shard for a timeout after a death.
- The code is about 650 lines longer than the gossip's.
