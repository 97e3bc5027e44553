# Pulses

## The problem

A process proved that it lived from its main loop, by writing a beat into two memories of its cell and reading them back. Three things followed.

- **A busy loop looked dead.** So the timeout had to cover the worst wait for a core, which was 260 ms for 1,000 servers on one machine.
- **A beat cost 240 to 370 µs,** since it woke two hosts, and ran the whole step up to three times. `steady` took 2.4 cores.
- **A rescuer's majority need not include those two memories.** It then waited about a second for members that might beat where it could not read.

Those figures are from a separate review. [docs/failover.md](../docs/failover.md#who-lives-within-a-cell) has the rules that replaced all this, and [docs/fabric.md](../docs/fabric.md#pulses) the means.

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

## What it gains, and what is left

In the simulator, the loops of 24 loaded servers post 2,300 memory requests in 125 heartbeats. Their beats alone were 6,000 before. The pulses are 27,000, of which one in nine gets a reply.

Real pods, with two seeds each, on 32 cores. A third seed had 8 to 114 s stolen by the machine's host in each scenario, and missed up to 7 epochs. No run had a violation or a needless failover.

| Scenario | Without pulses | With them | Target |
|---|---|---|---|
| `survivor-short-of-memories`, ms | 1,175 and 1,152, before the other redesigns too | 91 and 99 | 75 |
| `quick`, ms | 43 and 42 | 46 and 50 | 25 |
| `crash`, ms | About the same | 38 and 63 | 20 |
| `pile-up`, ms | 64 and 64 | 74 and 71 | |
| `steady`, cores | 2.15 | 2.05 | 0.9 |
| `thousand`, ms; cores | 340 and 379; 9.5 | 928 and 1,059; 16.8, at the pace below | 150; 7 |

**So pulses mend the rescue, and save next to no CPU.** On a crowded machine, where waking is cheaper, `steady` took 1.34 cores: 0.67 in the loops, 0.31 in the hosts, 0.25 in the pulse threads and 0.11 in gRPC.
A pulse took 52 µs. Each loop still ran over 200 times a second. At a load average of over 170, the longest gap between pulses of 10 ms was 13.5 ms, in two runs of 8 and 10 s. One of them missed most of its epochs.

**A pace of 16 and 80 ms for 1,000 servers on one machine was built, and dropped:** [the patch](alternatives/timeout-of-80-ms-for-a-thousand.patch) applies to the commit that adds it. It gave the last row.
It triples the pulses and every leader's beats, which is the likely cause. But that run was not profiled, and `thousand` has not been run with pulses at the old pace.

`tenure init` still chooses 150 ms. Whole virtual machines [have stalled for up to 140 ms](default-timeout.md), and no priority helps there.

The simulator charges a pulse no CPU, and its timed plans all have the privilege. A stuck loop still counts as alive, so for up to a second its server may be given shards.
Each process still wakes each host of its cell about two and a half times a second, to renew its place and to see whether the host hangs. That is over half of a calm loop's requests, and the next thing to remove.

**Two tests fail, and neither cause has been traced.** `Rounds.TakeFewDatagramsForEachServerInAMassFault` counts 3,620 rounds, where it allows 3,100 and there were 2,962. The restart after it takes 13,305, where it took 7,436.
`Starved.LoopsThatAreLateDeposeNobodyAndAskNoMoreAboutWhoLives` counts 2,375 requests from loops that are 100 ms late, and allows 2,290. It passed before candidates stopped resting.
