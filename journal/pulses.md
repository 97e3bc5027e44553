# Pulses

## The problem

A process proved that it lived from its main loop, by writing a beat into two memories of its cell and reading them back. Three things followed.

- **A busy loop looked dead.** So the timeout had to cover the worst wait for a core, which was 260 ms for 1,000 servers on one machine.
- **A beat cost 240 to 370 µs,** since it woke two hosts, and ran the whole step up to three times. `steady` took 2.4 cores.
- **A rescuer's majority need not include those two memories.** It then waited about a second for members that might beat where it could not read.

Those figures are from a separate review. [docs/failover.md](../docs/failover.md#who-lives-within-a-cell) has the rules that replaced all this, and [src/fabric/README.md](../src/fabric/README.md#pulses) the means.

## The choices

The options that were left here were only weighed on paper.

| Question | Chosen | Left, and why |
|---|---|---|
| Where does a pulse go? | To every memory of the cell, with no reply and no doorbell. A host applies pulses only before it serves its board, or every 16 heartbeats | Two memories in turn. Three given memories can then be three pulses stale, which is longer than suspicion takes. And if each process skips the memories that it finds dead, their turns drift apart |
| Who judges? | The loop. The thread only compares one board with how it was a pulse ago, and wakes the loop if they differ | The thread. A rescuer's loop must judge other cells anyway, so there would be two judges |
| When is the beat written? | The loop composes it, and each pulse repeats its bytes | Only on a change. That needs versions, and a way to repair a write that had no reply, to save copying some 60 bytes |
| How does the thread reach a host? | By a second link | By the loop's, under a lock. A large record would hold the pulse up, and a TCP socket cannot wake its reader for some frames only |
| How does it get probes? | The kernel steers them to a second socket on the same port. A reply repeats the prober's signed nonce, so it needs no cookie | A new port would need new firewall rules. Giving it the only socket would put all rounds, and any flood, on a real-time thread |
| How is an exit seen? | A thread of the host waits on the process's robust mutex, and the host tells its accessors. Each then asks that one host | As before, every member asked every host, again and again, after any connection closed |

Mail now goes to every memory too, so that nobody chooses boards. That is four times the bytes while messages are cut.

## Wrong guesses

- **That all three slowdowns of the clock could go.** Two tests of outcomes failed without them: stalls that grow past the timeout, and a leader that stalls during a mass restart. Without the privilege, both are real.
  The clock no longer runs slow, but false alarms and restarts still stretch the wait for a verdict, and only that, by up to four times.
- **That one threshold would do for a stuck loop.** When every loop was 100 to 500 ms late, each deposed the next. A judge now bears with three times its own lateness.
- **That timeouts could run on while only the loop is late.** Every memory then seemed late to it, so it stopped trusting the thread and read for itself: four to seven times the requests.
- **That a pause of the whole process says nothing about its loop.** The first pulse after a stall of the machine called the loop stuck, and its cell changed leader.
- **That a count of beats measures time.** A follower that has nothing to do now sleeps through most beats, and so remembered an ignored probe four times as long.
- **That mail is harmless.** A process that was cut off wrote letters into its own memory and died. Once the cut healed, their signs of life revived it.
- **That priority makes a thread punctual.** In a run of `quick` with 5,176 needless failovers, `perf` showed pulse threads asleep in `epoll` for up to 28 ms on a timer of 3, and on a lock for under 3 ms. The machine's host stole 0.7 s in that run, which is the likely cause.
  So a leader now asks a suspect's loop as well, which probably runs on another core. That is shown only in the simulator: six short real runs had no needless failover with it or without.
- **That pulses made the extra rounds of a mass fault.** What changed was never found. But of 3,620 at 248 servers, 860 went to leaders that had just died, or told a leader of silence that it had found itself. Both are gone.
- **That only the board made late loops ask more.** Most of it was the search for a relay, which asked eight neighbours again at every beat.

## Figures

Each cell has three seeds, on a fresh machine with 32 cores. `steady` and `survivor-short-of-memories` ran for 6 s and `thousand` for 14, with seeds 20321 to 20323. No run had a violation or a needless failover.
The first column is from [earlier series](redesign-figures.md), on other machines, and other features came in between. So the difference is not that of pulses alone.

| Scenario | Before | With pulses | Target |
|---|---|---|---|
| `survivor-short-of-memories`, ms | 1,175/1,152/1,131 | 85/75/85 | 75 |
| `steady`, cores | 2.1/2.2/2.2 | 1.8/1.8/2.0 | 0.9 |
| `steady`, MB | 271/272/272 | 300/300/301 | |
| `thousand`, ms | 340/379/371 | 392/384/381 | 150 |
| `thousand`, missed epochs | 1/1/1 | 1/1/0 | 0 |
| `thousand`, cores | 9.6/9.4/9.2 | 8.6/8.6/8.6 | 7 |
| `thousand`, GB | 7.2 | 8.0/8.0/7.9 | 6.5 |

**Pulses mend the rescue, save a tenth of the CPU, and take a tenth more RAM. Every target is missed.**
Without the privilege, one run each of `majority-dies`, `crash` and `half-heard` on a busy machine had no missed epoch and no needless failover.

### `thousand`: a shorter timeout makes it slower

These runs last 8 s, with the fault at 3 s and the restart at 5 (seeds 20311 to 20313). The last row is run as the table above.

| Heartbeat and timeout, ms | Failover, ms | By watch | Missed | Cores |
|---|---|---|---|---|
| **52 and 260, as chosen** | 403/383/390 | 362/358/352 | 1/1/1 | 14.8/14.2/14.3 |
| 52 and 160 | 504/680/556 | 389/528/401 | 1/2/1 | 15.3/15.4/14.9 |
| 26 and 80, much as [this patch](alternatives/timeout-of-80-ms-for-a-thousand.patch) chooses | 803/757/753 | 646/611/660 | 17/9/7 | 20.6/20.2/20.3 |
| 26 and 80 for verdicts, 52 and 260 for all other waits | 614/464/548 | 565/389/475 | 2/1/2 | 17.2/16.6/16.9 |
| The same, and clients go by 260 too: [a patch](alternatives/pace-verdicts-apart-from-loops.patch) for 3705a371 | 484/486/386 | 353/378/335 | 1/1/1 | 10.4/9.8/9.6 |

Two paces end the overload in the restart, but gain no time, so they are not worth a setting. Profiles on a busy machine show why:

- **The floor is CPU.** From suspicion to the last record, the pod spends about 3 core-seconds, or 100 ms of 32 cores. No function has over a tenth of that. A long timeout hides the takeovers' share.
- Three quarters of the verdicts came by 105 ms, but the last at 146 to 203. Each group then fails over a second time, and the table of one client takes over 100 ms to fold both.
- A client leaves a server after two fifths of the timeout. At 80 ms the first deliveries to a watch came again every 75 ms, as if it kept leaving servers that were only busy.

**RAM.** A follower has 2.5 MB of heap, a host 2.3, and a leader up to 27. jemalloc's `dirty_decay_ms:0` took a run with a restart from 8.0 to 7.0 GB, but from 10.1 to 11.5 cores (one run each, on a busy machine).
`dirty_decay_ms:1000` saved nothing: it was set in the second row above. What the 0.8 GB more consist of was not traced. A second context, eight more links and an arena for the pulse thread are likely.

### `steady`: the cost is waking

On a busy machine it takes 1.26 cores, in 25,000 wakings a second. On an idle one each costs half as much again.

| Threads | Wakings a second, each | Cores |
|---|---|---|
| 6 leaders' loops | 924 | 0.45 |
| 48 hosts | 173 | 0.30 |
| 48 pulse threads | 114 | 0.21 |
| 42 followers' loops | 77 | 0.18 |
| 48 gRPC threads | 44 | 0.11 |

By their periods, liveness makes about a third of those wakings, and the clients' calls the rest. So even free liveness would leave about 1.2 cores on an idle machine.
No further design was built. Longer rests, and one question to a host in place of two, would each remove under 5% of the wakings. Reads, which wake three hosts each, are the next thing to look at.

### The other misses

No further design was built for these either.

- **`survivor-short-of-memories`.** In one run of three faults, verdicts came at 47 to 60 ms, and the last of 48 takeovers at 76, 62 and 63. So only the first rescue is slow, when no link is open yet. The floor is the timeout and about 10 ms.
- **Datagrams.** A mass fault of 4,000 simulated servers takes 134,800, where it took 138,600, and the target is 50,000. Of the 10 that a server sends in a calm second, 5 are watermarks and not probes, which answers the question in [Rounds](rounds.md). The target allows 12.5 for the second of the fault, so it cannot be met while those stay.

`tenure init` still chooses 150 ms. Whole virtual machines [have stalled for up to 140 ms](default-timeout.md), and no priority helps there.
The simulator charges a pulse no CPU, and its timed plans all have the privilege. A stuck loop still counts as alive, so for up to a second its server may be given shards.
