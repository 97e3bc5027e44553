# Daemons' changes go through the caches, and a late page goes once

## The problem

On [separate machines](thousand-on-machines.md), a pod of 192 servers with daemons collapsed with no fault. One VM stood still for 160 ms, its four servers were found dead, and the pod then missed every epoch for 27 s.
It collapsed again when 97 processes restarted, and after a partition. A trace that counted each process's messages by kind showed four ways in which lateness made more traffic.

| Loop | What the trace showed, for the whole pod in a second |
|---|---|
| **Every daemon asks every leader.** One death shortens sets in nearly every pair of server and group. Each pair needs a dial, and a late answer brings a probe in every beat | 59,000 dials and 1.8 million datagrams, by the kernels' counts. On one machine this had ended three starts of five |
| **A late probe sends pages by mail.** A letter is written to eight memories and read by seven processes. The leader answers both the first request and the one by mail | 550 MB written as mail, where a calm pod's pages are 0.6 MB |
| **A cell that gives up on the slices' caches fetches every server's shares,** as if it were one of them | Up to 370 MB of pages from leaders, of which 23 MB reached servers |
| **A release that is 15 ms late is asked for again by 14 detours,** each of them mail | 92,000 writes of mail while shards went home |

The last three rows are of runs that already had the first mend. The trace does not part the pages of the second loop from those of the third.

## What was built

**What a server says of its own shards goes through its cell's cache and the slice's.** That is a change of sets, a drop of copies, a release or a resignation. The sender names both caches in the message, and they pass it on unread.
So they keep nothing, and the sender repeats its request as soon as it hears that one of them has died. It probes nobody meanwhile.
If a group leaves such requests unanswered for half a second while its cell reports progress, the way is more likely broken than the leader busy. The process then asks that group directly for some seconds, by all the ways round a cut. [Later runs](thousand-on-machines.md#what-fed-itself) narrowed that.

| Not chosen | Why |
|---|---|
| The cell's leader asks the groups' leaders itself | 6,000 dials in the middle of a fault, and 125 connections for each leader |
| The caches hold the requests and repeat them, as a proxy does | A slice's cache would decode 12,000 requests with half a million sets, on the thread that passes the failover's pages |
| Each cache chooses the next hop | The sender would not know that a slice's cache had died, and would wait two timeouts |
| Asking directly after any fixed wait | That is the old loop, with a delay |

The caches of the slices still have a connection for each cell. A leader still dials each process whose daemon it asks for a release.

**A page that is late is not sent many times over.**

- A page of 16 KB or more answers one request only once in a timeout, by whatever ways that request has come. The wait then doubles, up to a second. Behind a real cut, such a page can be two timeouts later than it was.
- A watch stays on its connection while responses come over it, though the leader ignores probes. A cache that has delivered within the last timeout is not taken to be cut off.
- A process that is its own last resort asks the leaders only for its cell's shares.
- In a pod with caches, a group asks two servers by detours after each seal, and not all. A leader that is cut off from many therefore lets their hand-overs wait for their deadline of a second.

The second and the fourth of these have no test of their own.

**A drop waits only for a view that would shrink one of the daemon's sets.** It used to wait a timeout in any case. With `min_copies = 2` the pod leaves a set with one live copy alone, so that wait was pure loss:
when 25 of 48 servers died, the daemons had their gains after 240 ms and were writable after 385.

## What it gained

On one machine of 32 cores we ran `thousand-writable` for 8 s, with a rack away for 2 s, in turn with 986c7950. Neither build had the scheduler. The failover is no faster, and **the return no longer collapses.**

| Seed | Writable, ms: before, after | Sets full after the return, s | Longest stall, s | Missed epochs | Stolen, s |
|---|---|---|---|---|---|
| 5421 | No report in 48 s, 680 | 3.7 after | 0.7 after | 9 after | 99, 5.9 |
| 5422 | 673, 657 | 19.8, 3.3 | 16.8, 1.6 | 20, 5 | 5.4, 2.2 |
| 5423 | 626, 546 | 18.9, 2.8 | 12.2, 1.5 | 19, 2 | 3.5, 0.2 |

The target is 360 ms. We did not trace the stalls of 1.5 s. On separate machines, [the caches of the slices were then the busiest processes](thousand-on-machines.md#the-caches-of-the-slices).

Daemons that keep no sets change none, so **the targets for half of the processes are still missed.** These are single runs of 7 s on that machine, with the scheduler, and with the victims away for 2 s. None had a violation.

| Servers, seed | Every daemon knew, ms | Target | Missed epochs | Needless failovers | Stolen, s | 986c7950, and its stolen time |
|---|---|---|---|---|---|---|
| 250, 5431 | 390 | 141 | 7 | 0 | 43 | No report in 38 s, 290 |
| 500, 5432 | 315 | 230 | 3 | 8,914, which we did not trace | 4.4 | 677 ms, 28 |
| 1,000, 5433 | 695 | 410 | 6 | 0 | 1.8 | No report in 38 s, 8.9 |

A rack's death still wakes every survivor many times, and a restart still asks for watermarks as it did.

Each row below is one run of 192 servers on 48 VMs of 4 cores, and each had other VMs. We did not time the changes apart, and the last two rows also have a draft of the scheduler for background packets. So only the end of the collapse is shown.

| Build | Missed epochs | Most mail in a second |
|---|---|---|
| d707dc37 | 197 of 350, in three collapses | Not counted |
| Changes through the caches | The bench gave no report that we have. The trace shows a collapse of 5 s at the start | 550 MB |
| And the scheduler | 13 of 310 | 364 MB, after the partition |
| And the rules for late pages, on VMs that lost up to 2.8 of their 4 cores | 26 of 310 | 55 MB, after the partition |

## Wrong guesses

- **That dials and probes were the whole collapse.** The kernels' counts showed twice as many segments sent as received, which meant bulk, and the bulk was mail.
- **That a leader would answer for a cell's shares as it does for one server's.** It dropped such a request as malformed, and two tests of cuts found that.
