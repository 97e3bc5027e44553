# On real machines, before the redesign

*Superseded by [the current figures](../docs/performance.md).*

Pods of 48 and of 1,000 servers ran on separate VMs, under load, with `durability = "disk"`, TLS, and the timeout that `init` chooses: 150 ms.
No answer broke a promise. With 25 of 48 silent the aim for speed was met. **The lone survivor and the large pod missed theirs by far.**

| Pod | Fault | Failover | Aim | Missed epochs |
|---|---|---|---|---|
| 48 servers on 48 VMs of 2 cores | 25 go silent | 173 to 188 ms | 190 ms | None |
| | 25 exit | 73 to 124 ms | | None |
| | 47 go silent | 219 to **577 ms** | 270 ms | **10, in six faults and restarts** |
| | [Bad links](#bad-links) | | One missed epoch each | None |
| 1,000 servers on 112 VMs of 6 cores | 501 go silent | **458 to 771 ms** | 250 ms | **123 of 300, many with no fault** |

Clocks, power and disks have [their own page](faults-on-machines.md). [The journal](real-machines-figures.md) has the figures of earlier commits.

The machines were AMD EPYC VMs with Debian 12, and one more of 8 cores for the bench. Their network is a tunnel that runs on their own cores, with an MTU of 60,000 and
a least round trip of 0.8 to 1.7 ms. Their disks are virtual, and sync in under 1 ms. Such VMs differ in speed by up to a factor of two, and their hosts take some of their time.
**For the small pod we chose the 48 of 53 VMs that lost least that way,** and replaced those that vanished with others. They still lost 4 to 7 of their 96 cores. Their clocks were set from the bench's before each run, and drifted up to 4 ms in it.

```sh
make dist && tenure init plan.toml --out pod       # then start each server as in deploy.md
tenure bench scenarios/steady.toml --set pod.durability=disk --pod pod/pod.json \
  --seconds 78 --json report.json --faults faults.txt   # your own record of the faults, as in bench.md
```

Each run had a new pod, with `failback_after_ms = 0`, so that no shard went home. In a pod that it did not start, the bench cannot check the rules *stored*, *majority* and *accessors* of [docs/testing.md](../docs/testing.md#the-bench).
[The raw reports](reports/48-machines) are kept, and [last-check.txt](reports/48-machines/last-check.txt) gives each one's commit, and its verdicts and takeovers.

## 48 servers on 48 machines

250,000 shards with 3 candidates each, in 6 racks, under the load of `scenarios/steady.toml`. The table above is of [one run](reports/48-machines/mass-10436c8.json), with six faults of each kind.
Its programs were those of 10436c8, with the mended client of 3c23776. Random processes got SIGSTOP or SIGKILL, 1 to 150 ms before a tick, and were started again 1.5 s later.

| Milliseconds after the fault | 25 silent | 25 exit | 47 silent |
|---|---|---|---|
| Groups have new leaders | 56 to 112 | 22 to 90 | 54 to 336 |
| Verdicts | 140 to 156 | 2 to 33 | 144 to 212 |
| Clients know every new primary | 173 to 188 | 73 to 124 | 219 to 577 |

**With 25 silent,** the takeovers are over before the verdicts. Some 30 ms then pass until the bench has all of some 100,000 moves.

**With 47 silent,** the survivor's main thread does all the work, and its second core cannot help. **On such a VM, expect to miss up to three epochs,** and sometimes one more when the others return.
[The journal](default-timeout.md#the-lone-survivor) has a profile, and what was tried.

The run also had **10,520 needless failovers.** Its logs show one server wrongly declared dead, between two faults. That server's VM stood still for 90 to 160 ms several times in later runs.

With no fault an epoch settled in 18 ms at the median. A server took 0.08 of a core.

These are all the runs of that timetable:

| Commit | 25 silent | 25 exit | 47 silent | Missed epochs | Note |
|---|---|---|---|---|---|
| 10436c8, with the client of 3c23776 | 173 to 188 | 73 to 124 | 219 to 577 | 10 | The run above |
| 4d47d2a | 169 to 187 | 66 to 111 | 261 to **1,795** | 35 | In four faults the client [never found the survivor](faults-on-machines.md#what-it-found) |
| 717bd40 | 186 to 289 | 102 to 322 | 347 to 544 | 17 | Other victims, on VMs that we had not chosen. The four worst faults of 25 waited for one VM that lost 0.8 of its 2 cores. Its report was lost |
| b779160 | 175 to 202 | 103 to 287 | 338 to 607 | 21 | On VMs that we had not chosen |

## The timeout

These are [the figures](reports/48-machines/timeouts.json), of 34e61cc and 73c1dba. Each timeout had only 90 s without faults (200 ms had 30), so a zero there says no more than
"under about 40 an hour". The longest stall that a program on each VM noticed in 26 minutes was 46 ms.

These VMs were calm, and for calm alone 60 ms would do. It does not do for the rest:

| `timeout_ms` | 30 | 45 | 60 | 100 | 150 | 200 |
|---|---|---|---|---|---|---|
| 25 silent: worst failover, in ms | 146 | 146 | 166 | 178 | 196 | 248 |
| Shards moved needlessly in a run in which 47 processes return three times | 60,382 | 39,923 | 37,362 | 14,648 | 0 | 0 |
| Shards moved needlessly under 20 ms of jitter | | | 3,964 | | 0 | |

Other VMs of this kind have stalled for 80 to 140 ms. So **`init` chooses 150 ms**. Here a failover then takes some 75 ms longer than with 60 at the median, and 30 longer at worst, since takeovers need part of that time anyway.
On a quick network it costs the whole 90 ms. [The journal](default-timeout.md) has the reasons.

## Bad links

These had the programs of the first table. Each cut lasted 3 s, and was made three times.

| Fault | Missed epochs | Shards moved | Worst settle time |
|---|---|---|---|
| One rack cut from another, or two from two, while the rest reach both | 0 | 0 | 164 ms |
| The first server of a cell cut from the memories of other servers | 0 | 0 | The same run |
| All that the first server of each cell sends is 35 ms late, for 25 to 30 s | 0 | 0 | 73 ms |
| All that any server sends is up to 20 ms late, for 22 s | 0 | **2,251** | 183 ms |

Those shards were taken from a server whose VM stood still for 161 ms. The first server of a cell usually leads, but it did so in only one of the three cuts from the memories.

Two earlier runs of the cuts were worse, and one was as good. With b779160, 6 epochs were missed. One of the two servers that still reached both sides of a cell had lost 1.2 of its 2 cores, and that cell's leaders kept deposing each other.
With 4d47d2a, 3 were missed in one cut of two racks from two, in a pod that had just lost a machine. The run of slow links that followed was abandoned for that reason.

## 1,000 servers on 112 machines

[One run](reports/112-machines/thousand.json) of fc546cd, of 60 s, with up to nine servers on each VM and the same heartbeat and timeout as at 48. The pod had 5,208,000 shards in 25 racks,
under the load of `scenarios/thousand.toml`. Four times, 501 random processes got SIGSTOP within 9 ms, and were started again 4 s later.

| Milliseconds, from the fault | | | | |
|---|---|---|---|---|
| The next tick | 5 | 75 | 40 | 150 |
| Half of the takeovers, and the last | 94, 398 | 132, 473 | 110, 383 | 93, 456 |
| Half of the verdicts, and the last | 144, 231 | 143, 312 | 148, 659 | 148, 207 |
| **Failover** | **467** | **477** | **771** | **458** |

The bench checked 34.5 million answers, and found no violation. But **this pod did not keep time even before its first fault.** It missed 123 of 300 epochs, the worst by 3 s, and had 265,584 needless failovers.
We did not choose these VMs. Their hosts took 55 of their 672 cores, and 3.4 of 6 from the worst. The servers of that VM and of one other had two thirds of the verdicts that no fault explains.

An [earlier commit](real-machines-figures.md#1000-servers-on-250-machines), on 250 VMs with four servers each, took 319 to 429 ms and missed 3 epochs.
We could not repeat the run, so **we cannot tell how much of the difference is the machines' and how much the code's.**

| For each server, with no fault | 48 servers | 1,000 servers |
|---|---|---|
| Cores, in its two programs | 0.08 | 0.10 |
| Cores, with kernels and tunnels | 0.31 | 0.20 |
| Resident memory | 26 MB | 28 MB |
| Sent | 0.75 MB/s | 1.4 MB/s |
| The pod's median settle time, over the whole run | 18 ms | 124 ms |

The large pod has a fifth of the moves for each server, and a twentieth of the reads. Its figures include the work of those wrong verdicts: the earlier run took 0.046 of a core.
