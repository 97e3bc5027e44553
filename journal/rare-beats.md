# 1,000 servers on one machine: rare beats

*Superseded by [early failover and one failure detector](failure-detector.md).*

**Problem.** `thousand` missed 173 of 200 epochs. It was on time only while half of its processes were dead, which said
that it was short of CPU and not wrong. A profile showed no hot spot. What costs is *waking*: 70 to 110 µs of CPU for each wake-up of a
program whose caches have gone cold, and a datagram costs its sender 40 µs when it wakes another core. The machine has room for about
300,000 a second. Beats every 25 ms took most of that, and whatever else went wrong then took the rest.

Figures are from a 32-core Xeon VM that was often shared, unless they say "quiet": that is an idle 32-core EPYC VM. The command is
`tenure bench scenarios/thousand.toml`, mostly with shorter runs and earlier faults.

## The idea: only the beat at the tick matters

We had chosen five beats to a timeout out of habit. But since seals wait for a [roll call](roll-call.md), nothing depends on how
soon a death is noticed, only on how long after the *tick* it is. A process can beat just at the tick and once in between, and be dead
65 ms after it missed one. Worst failover stays one epoch plus the settle time.

That needs two paces. Everything that waits for something (retries, sweeps, a second look at the board) had been counted in beats, and
100 ms is far too coarse for it. Those are now counted in **pulses**, six to a beat, and a process that is waiting for nothing
**rests** through them. With five beats to a timeout there is one pulse to a beat, and all is as it was: small pods are unchanged.

| Option | |
|---|---|
| Beats every 25 ms | 22 cores under load, and collapsed |
| A clock that stands still between beats, so that no other code changes | Not built: one who waits would find all who rest overdue |
| Beats every 50 ms, timeout 130 | 16 cores under load against 10. Late in the one run that we made |
| **Beats every 100 ms** (1e3ea97) | 3 cores at rest, 9 to 10 under load |

Resting processes beat 3 ms after their speaker, so that one write and one read are all that they do: 21 wake-ups a second.

## Following the bottleneck

| What we saw | Cause | Change |
|---|---|---|
| At rest 3 cores; with clients 27, and 90,000 links | Each server that was given a call followed all 125 cells itself, so it was slow, so its client moved on | The hub names each cell's leader, and its word is taken until an answer is late (269f19a) |
| A new hub was silent for 90 ms | It opened 134 links for a summary too long for a datagram, and swept 125 cells in one step. Each first signal takes six datagrams, with its tickets | Summaries of up to 8,900 bytes are datagrams. New speakers call on the hub, which waits for them |
| 326 rescues of live cells at once | That hub counted each cell's silence from the *start* of the step in which it asked | At most 64 are asked at once. Speakers that turn out to be only late earn all of them more time |
| The hub did nothing but publish | It told 137 subscribers at every pulse, at 40 µs each and more | Only those who route calls get more than two summaries a beat, and it tells 24 in a step |
| 50 of 64 takeovers came 140 ms after the tick | Stopping 501 programs takes 20 ms or more, so most had *beaten* at that tick, and died before they sealed | A speaker shows life at every pulse, and promises another summary while it is sealing |
| Some still came at 150 ms | The next in line had died just after its beat too, and a resting process looks no different | While a place is open, whoever shows that it is awake goes first |
| A dead cell was rescued after 187 ms | The hub had 60 cells to look into | Each speaker watches the cell that it would rescue |
| 21,000 wake-ups of leaders a second | Proposals and watches for a tick that was far off | Such messages are left in the ring without ringing its bell |
| 20,000 wake-ups of memories a second | A read was confirmed with all five | With three first, the same three for the cell's groups |
| 800 ms of CPU in page faults at a failover | A takeover read 8 KiB of each buffer, 20 times for each group | 1.5 KiB first. That also showed that a head longer than the first read passed for torn |
| The first epoch after a fault moved few shards | News seems younger by the time that it took to arrive, so a receiver found a process 1 ms short of dead, and no later summary came | A receiver takes the sender's word (8472b8c) |

Then we asked the simulator, whose processes take no time, how long the protocol itself needs: 480 faults of half of 128 servers, spread over
20 ms near a tick. In 80 of them the epoch took 151 or 181 ms, nearly always because a rescuer deferred to members that had died just after
their beat and seemed to be resting. It no longer does, and the worst is 141 ms. We should have asked it first.

The programs themselves had to shrink too ([small-programs.md](small-programs.md)).

## How long to wait

A large pod needs 60 to 100 ms to move half of its shards, so its roll call ends early: one pulse after the dead could be known.
Whoever is missed then is moved by the next epoch. Four seeds each, quiet, two faults a run, before the last row above:

| Timeout | Runs with a missed epoch | Fault's epoch settles in | Failover | Needless failovers |
|---|---|---|---|---|
| 180 ms | 2 | 131 to 207 ms | 285 to 344 ms, and 434 and 1,055 in a run that collapsed | 4,065, in that run |
| **165 ms** | 0 | 130 to 191 ms | 272 to 431 ms | 0 |
| 150 ms | 1 | 97 to 204 ms | 277 to 421 ms | 64 |

## What did not help, and wrong guesses

- **Scheduler hints.** A slice of 300 µs (`sched_setattr`), alone or with `SCHED_BATCH`, seemed to help on the shared machine in three
  pairs of three. On the quiet one, 3 of 6 runs with it missed an epoch, and 1 of 4 without. It was never committed.
- **We blamed the machine for forty minutes.** Every fifth epoch took 200 ms. A kernel thread ran for 170 ms about once a second, and it
  ran during the stall that we looked at. Runs that avoided its core were clean, twice. It was our bug: a cell
  with *two* leaders had none in the hub's summary, so its queries waited until they were late. Whether a run had such a cell was luck.
  One line of trace at the place where a query finds no route showed it at once.
- **Tuning the slack** moved nothing but the moment at which the roll call gave up. That all three timeouts left the work to the
  second epoch should have told us sooner that the deaths were not arriving at all.

## What was left

[A head start](head-start.md) has since mended the first of these, and [the collapse](bugs/starved-pod-stays-down.md) has been traced and narrowed.

On a quiet machine two runs of three still missed one epoch, by 10 and 17 ms: the deaths reach the leaders just before the roll call ends, and moving
half of the shards then takes the rest of the epoch and a little more. Before deaths got through that soon, no epoch was missed in four runs
of four that did not collapse, but the next epoch did all the moving, and failover took up to 510 ms. Not tried: moving only a share in a late seal.

The margin is thin. The epoch of the fault and the return of 501 processes each fill the machine for a moment, and on a host that
took cores away from the VM (800 s of waiting in a 117 s run) the pod collapsed and stayed down: 178,000 ballots. A cell now grows
patient with a speaker that keeps turning out to be only late, but we have not shown that this ends such a collapse. The hub is still one
process that wakes 125 others in turn, which takes 10 ms at best and 60 under load. A tree would mend that.
